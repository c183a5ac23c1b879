package mergequeue

import (
	"context"
	"errors"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// checked returns a change as its gateway would offer it.
func (s *site) checked(tip object.ID) *change {
	c := &change{repo: s.Repo, ref: pushtest.Trunk, tip: tip}
	if err := s.lander.check(s.t.Context(), s.request(tip), c); err != nil {
		s.t.Fatal(err)
	}
	return c
}

func (s *site) forceBack() {
	s.Repo.Rules = nil
	s.Push(pushtest.Trunk, s.first, nil)
}

func TestAnOfferThatWasHeldUpDoesNotLandWhatHasBeenForcedOff(t *testing.T) {
	s := newSite(t, files{"a": "a"})
	tip := s.git.Commit(files{"secret": "1"}, s.first)
	held, err := decodeChange(s.checked(tip).encode(), s.State())
	if err != nil {
		t.Fatal(err)
	}
	s.land(tip, Rebase)
	s.forceBack()
	if result := s.lander.enqueue(t.Context(), held); push.ReasonOf(result.Err) != reasonLeftLine {
		t.Errorf("it ends in %+v", result)
	}
	s.want(1, files{"a": "a"})
}

func TestAChangeFollowsAForcePushOnlyWhileItsClientWaits(t *testing.T) {
	for _, leaves := range []bool{false, true} {
		s := newSite(t, files{"a": "a"})
		s.land(s.git.Commit(files{"b": "b"}, s.first), Rebase)
		c, asked := s.checked(s.git.Commit(files{"c": "c"}, s.first)), 0
		s.forceBack()
		err := s.lander.send(t.Context(), push.Request{Recheck: func(context.Context, int64) (*cluster.State, error) {
			if asked++; leaves && asked > 1 {
				return nil, context.Canceled
			}
			return s.State(), nil
		}}, c).Err
		if landed := s.Record(pushtest.Trunk).Tip == c.tip; landed == leaves || errors.Is(err, context.Canceled) != leaves {
			t.Errorf("its client leaves: %t, and it lands: %t, with %v", leaves, landed, err)
		}
	}
}
