package mergequeue

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// saveAsRelease5 drops what that release does not know of a change. If it is unnamed, release 0.4 queued it.
func (s *checkedSite) saveAsRelease5(tip object.ID, unnamed bool) {
	c := s.change(tip)
	c.Named, c.Pushers, c.Parts = false, nil, nil
	if unnamed {
		c.Versions = nil
	}
	s.must(s.queue().Admit(s.t.Context(), c))
}

func TestAChangeThatAnEarlierReleaseQueuedCanBeReplaced(t *testing.T) {
	for _, afterARound := range []bool{false, true} {
		s := newCheckedSite(t)
		old := s.enqueue(s.version("I1", files{"bug": "x"}, s.first), Rebase)
		if s.saveAsRelease5(old, true); afterARound {
			if s.settle(); len(s.change(old).Versions) != 1 {
				t.Errorf("a round has left %+v", s.change(old))
			}
		}
		s.must(s.revise(s.version("I1", files{"fix": "x"}, s.first)).Err)
		s.wantEnd(old, checks.Dropped, checks.Replaced)
		s.drain()
		s.want(2, files{"a": "a", "fix": "x"})
	}
}

func TestANewVersionIsToldToWaitWhileAnOldChangeCannotBeNamed(t *testing.T) {
	s := newCheckedSite(t)
	old, fixed := s.enqueue(s.version("I1", files{"bug": "x"}, s.first), Rebase), s.version("I1", files{"fix": "x"}, s.first)
	s.saveAsRelease5(old, true)
	putBack := s.withhold(s.change(old).Ref)
	wantRefusal(t, s.revisionOf(fixed, "")(s.through(s.Refs)), "try again shortly")
	putBack()
	s.must(s.revise(fixed).Err)
	s.wantWaiting(fixed)
}

// A backup can have both, and so can a queue that release 0.4 or 0.5 left unnamed.
func TestOfTwoVersionsThatWaitOnlyTheLaterLands(t *testing.T) {
	for _, unnamed := range []bool{false, true} {
		s := newCheckedSite(t)
		old := s.enqueue(s.version("I1", files{"bug": "x"}, s.first), Rebase)
		record := s.change(old)
		hidden := *record
		hidden.Versions = nil
		s.must(s.queue().Admit(t.Context(), &hidden))
		s.must(s.revise(s.version("I1", files{"fix": "x"}, s.first)).Err)
		shown := s.change(old)
		shown.Versions = record.Versions
		s.must(s.queue().Admit(t.Context(), shown))
		if unnamed {
			s.saveAsRelease5(old, true)
		}
		s.test()
		s.drain()
		s.wantEnd(old, checks.Dropped, checks.Replaced)
		s.want(2, files{"a": "a", "fix": "x"})
	}
}

func TestRoundsFinishASearchOfOldSquashesThatAMigrationGaveUp(t *testing.T) {
	s := newCheckedSite(t)
	lower := s.enqueue(s.saying("lower", files{"b": "b"}, s.first), Rebase)
	s.squashAsRelease3(keepsB, lower)
	s.withdraw(lower)
	s.must(s.queue().SetMayOverlook(t.Context(), true))
	putBack := s.withhold(s.change(lower).Ref)
	s.lander = s.through(s.Refs)
	for range 2 {
		if _, err := s.lander.tend(t.Context(), s.Repo.ID, pushtest.Trunk); errors.Is(err, errClosed) {
			t.Fatal("the queue has closed before its search is done")
		}
	}
	putBack()
	memory, keep := s.lander.recall(refstore.Key{Repo: s.Repo.ID, Name: pushtest.Trunk})
	memory.searched = time.Time{}
	keep()
	s.drain()
	s.wantEnd(lower, checks.Landed, "")
}

func TestAPushThatFailsAfterReplacingSomeChangesHasAnUnknownOutcome(t *testing.T) {
	s := newCheckedSite(t)
	old := s.version("I1", files{"bug": "x"}, s.first)
	var stacked []object.ID
	for i := range refstore.MaxSteps / 2 {
		stacked = append(stacked, s.enqueue(s.git.Commit(files{fmt.Sprint(i): "x"}, old), Rebase))
	}
	failing := s.through(meddled{s.Refs, func(_ refstore.Txn, apply func() (refstore.Version, error)) (refstore.Version, error) {
		if s.change(stacked[0]).Stage == checks.Dropped {
			return 0, refstore.ErrUnavailable
		}
		return apply()
	}})
	fixed := s.version("I1", files{"fix": "x"}, s.first)
	if err := s.revisionOf(fixed, "")(failing).Err; !errors.Is(err, refstore.ErrUnknown) {
		t.Errorf("the push ends in %v", err)
	}
	s.must(s.revise(fixed).Err)
	s.wantWaiting(fixed)
}
