package mergequeue

import (
	"context"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// laggard is a catalog that hears of a revocation only when it is made to catch up.
type laggard struct {
	state   *cluster.State
	revoked bool
}

func (l *laggard) Reach(_ context.Context, revision int64) (*cluster.State, error) {
	if l.state.Revision < revision {
		l.state.Revision, l.revoked = revision, true
	}
	return l.state, nil
}

func (l *laggard) Credential(string) *auth.Credential {
	if l.revoked {
		return nil
	}
	return &auth.Credential{Created: time.Unix(0, 0)}
}

func TestAQueueThatHasNotHeardOfARevocationLandsNothingForIt(t *testing.T) {
	s := newSite(t, files{"a": "1"})
	s.lander = New(Config{Store: s.Store, Pusher: s.Pusher, Policy: &laggard{state: s.State()}})
	before := s.land(s.git.Commit(files{"b": "1"}, s.first), Rebase)
	if err := s.Store.RefDB.Enforce(t.Context(), s.State().Revision+1); err != nil {
		t.Fatal(err)
	}
	result := s.try(s.git.Commit(files{"c": "1"}, s.first), Rebase)
	if push.ReasonOf(result.Err) != push.Policy || s.Record(pushtest.Trunk).Tip != before {
		t.Errorf("the change ended in %v", result.Err)
	}
}

func TestAQueueLandsNothingForAMintedTokenThatWasRevokedAlone(t *testing.T) {
	s := newSite(t, files{"a": "1"})
	s.lander = New(Config{Store: s.Store, Pusher: s.Pusher, Policy: &laggard{state: s.State()}})
	request := s.request(s.git.Commit(files{"b": "1"}, s.first))
	request.Credential.Minted = "root.child" // This catalog has a record under every ID, and so a revocation under that one.
	if result := s.lander.Land(t.Context(), request, Terms{}, func() {}); push.ReasonOf(result.Err) != push.Policy {
		t.Errorf("the change ended in %v", result.Err)
	}
}

func (*laggard) Sync(context.Context) error { return nil }
