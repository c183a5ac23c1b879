package objectdb_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/refstore"
)

const topic = "refs/heads/topic"

// site is a cluster in which pushes leave no hints.
type site struct {
	*pushtest.Cluster
	t      *testing.T
	pusher *pushtest.Cluster
	git    *pushtest.Client
	made   int
}

func newSite(t *testing.T) *site {
	s := &site{Cluster: pushtest.NewCluster(t), t: t, git: pushtest.NewClient()}
	s.pusher = s.Gateway(s.Refs, s.Packs)
	s.pusher.Store.Cache = cache.NewMemory()
	return s
}

// push starts a ref anew with two commits, and returns the one that is not its tip.
func (s *site) push(ref string) object.ID {
	s.made++
	inner := s.git.Commit(pushtest.Files{"inner": fmt.Sprint(s.made)})
	tip := s.git.Commit(pushtest.Files{"tip": "1"}, inner)
	s.pusher.Push(ref, tip, s.git.Pack(tip))
	return inner
}

func (s *site) expect(through *pushtest.Cluster, id object.ID, found bool, failure error) {
	s.t.Helper()
	if _, got, err := through.Store.NewReader(s.Repo).LocateRoot(s.t.Context(), id); got != found || !errors.Is(err, failure) {
		s.t.Errorf("found: %t, and the error is %v", got, err)
	}
}

// failing returns a gateway whose searches of the shards end as a function says.
func (s *site) failing(outcome func(refstore.RootQuery) error) *pushtest.Cluster {
	return s.Gateway(pushtest.Searched{Store: s.Refs, Before: outcome}, s.Packs)
}

func (s *site) expectShortID(through *pushtest.Cluster, id object.ID) {
	s.t.Helper()
	short, _ := object.SHA1.ParseAbbreviation(id.String()[:9])
	if ids, err := through.Store.NewReader(s.Repo).Expand(s.t.Context(), short); len(ids) != 1 || ids[0] != id {
		s.t.Errorf("the short id leads to %v (%v)", ids, err)
	}
}

func TestAMissIsNoProofWhileAShardIsSilentAndAHitIsRemembered(t *testing.T) {
	s := newSite(t)
	id, silent := s.push(topic), s.failing(func(refstore.RootQuery) error { return refstore.ErrUnavailable })
	s.expect(silent, id, false, refstore.ErrUnavailable)
	s.expect(s.Cluster, object.ID{1}, false, nil)
	s.expect(s.Cluster, id, true, nil)
	s.expect(silent, id, true, nil)
}

func TestAMissIsNoProofAmongTooManyLines(t *testing.T) {
	s := newSite(t)
	s.expect(s.failing(func(refstore.RootQuery) error { return refstore.ErrCrowded }), s.push(topic), false, objectdb.ErrCrowdedOut)
}

func TestAHintThatLeadsNowhereHidesNothingAndIsDropped(t *testing.T) {
	s := newSite(t)
	id := s.push(topic)
	s.Cache.Post(objectdb.RootHint(s.Repo.ID, id, line.Name{Ref: "refs/heads/refused"}))
	s.expect(s.Cluster, id, true, nil)
	if lines := s.Store.NewReader(s.Repo).CachedLines(t.Context(), id); len(lines) != 1 || lines[0].Ref != topic {
		t.Errorf("the cache names %v", lines)
	}
}

func TestARequestWaitsForATableThatIsBeingBuiltButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		built := time.Now().Add(50 * time.Second)
		id, gateway := s.push(topic), s.failing(func(refstore.RootQuery) error {
			if time.Now().Before(built) {
				return refstore.ErrBuilding
			}
			return nil
		})
		reader := gateway.Store.NewReader(s.Repo)
		for range 20 {
			if _, _, err := reader.LocateRoot(t.Context(), id); !errors.Is(err, refstore.ErrUnavailable) {
				t.Fatalf("the search ended with %v", err)
			}
		}
		s.expectShortID(gateway, id)
	})
}

func TestTheTableFollowsAPackThatWasCompactedAway(t *testing.T) {
	s := newSite(t)
	id := s.push(topic)
	r := s.Record(topic)
	if _, err := s.Store.Compact(t.Context(), r.Line.Name, r.Line.Packs, s.Packs); err != nil {
		t.Fatal(err)
	}
	s.Packs.Delete(t.Context(), r.Locations()...)
	s.expect(s.Cluster, id, true, nil)
}

func TestALostPackDoesNotHoldUpTheTable(t *testing.T) {
	s := newSite(t)
	s.push("refs/heads/lost")
	s.Packs.Delete(t.Context(), s.Record("refs/heads/lost").Locations()...)
	s.expect(s.Cluster, s.push(topic), true, nil)
}

func TestWhatAnyTrunkHasHadIsLocated(t *testing.T) {
	s := newSite(t)
	forced, renamed := s.push(pushtest.Trunk), s.push(pushtest.Trunk)
	s.expect(s.Cluster, object.ID{1}, false, nil)
	s.Repo.RetireTrunk()
	s.Repo.Trunk = topic
	for _, id := range []object.ID{forced, renamed, s.push(topic)} {
		s.expect(s.Cluster, id, true, nil)
	}
}

func TestALineThatARecoveryBringsBackIsFoundAgain(t *testing.T) {
	for _, lost := range []bool{false, true} {
		s := newSite(t)
		s.expect(s.Cluster, s.push(topic), true, nil)
		r := s.Record(topic)
		reclaim := refstore.Txn{Steps: []refstore.Step{{Key: r.Key, Expect: r.Version, Delete: true}}}
		if _, err := s.Refs.Swap(t.Context(), reclaim); err != nil {
			t.Fatal(err)
		}
		s.expect(s.Cluster, r.Tip, false, nil)
		if lost {
			s.Packs.Delete(t.Context(), r.Locations()...)
		}
		s.Recover(refstore.Entry{Key: r.Key, Value: r.Encode()})
		if _, found, err := s.Gateway(s.Refs, s.Packs).Store.NewReader(s.Repo).LocateRoot(t.Context(), r.Tip); !found && err == nil {
			t.Errorf("its tip is taken for absent; its pack is lost: %t", lost)
		}
	}
}
