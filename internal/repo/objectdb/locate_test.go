package objectdb_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/timeouts"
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
	s.pusher.Store.Index = index.NewMemory()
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

// awaited is a ref store that does something else in place of each wait for a consumer.
type awaited struct {
	refstore.Store
	await func() error
}

func (a awaited) AwaitConsumer(context.Context, string) error { return a.await() }

func TestALineIsIndexedThoughAnotherRepositoryHasOneOfTheSameID(t *testing.T) {
	s := newSite(t)
	id, store := s.push(topic), s.Gateway(s.Refs, s.Packs).Store
	store.Index = index.NewMemory()
	both := s.CopyRecord(topic, 0)
	if err := store.IndexRoots(t.Context(), refstore.Batch{Rescanned: []refstore.Entry{both[1], both[0]}}); err != nil {
		t.Fatal(err)
	}
	if lines, err := store.NewReader(s.Repo).IndexedLines(t.Context(), id); len(lines) != 1 {
		t.Errorf("the index names the lines %v (%v)", lines, err)
	}
}

func TestAMissIsNoProofWhileAShardIsSilent(t *testing.T) {
	s := newSite(t)
	id, silent := s.push(topic), s.Gateway(awaited{s.Refs, func() error { return refstore.ErrUnavailable }}, s.Packs)
	s.expect(silent, id, false, refstore.ErrUnavailable)
	s.expect(s.Cluster, object.ID{1}, false, nil)
	s.expect(silent, id, true, nil)
}

func TestAMissIsNoProofIfTheIndexWasLostAndItsGapClosedDuringTheWait(t *testing.T) {
	s, waits := newSite(t), 0
	id := s.push(topic)
	gateway := s.Gateway(awaited{s.Refs, func() error {
		err := s.Refs.AwaitConsumer(t.Context(), objectdb.Indexer)
		if waits++; waits == 1 {
			s.Index.Lose()
			_, err = s.Store.Reindex()
		}
		return err
	}}, s.Packs)
	s.expect(gateway, id, true, nil)
}

func TestTheIndexerFollowsAPackThatWasCompactedAway(t *testing.T) {
	s := newSite(t)
	id := s.push(topic)
	r := s.Record(topic)
	if _, err := s.Store.Compact(t.Context(), r.Line.Name, r.Line.Packs, s.Packs); err != nil {
		t.Fatal(err)
	}
	s.Packs.Delete(t.Context(), r.Locations()...)
	s.expect(s.Cluster, id, true, nil)
}

// farPacks takes as long over each read as a bucket may.
type farPacks struct{ packstore.Store }

func (s farPacks) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	time.Sleep(100 * time.Millisecond)
	return s.Store.ReadBlocks(ctx, at, first, count)
}

func TestAPageOfLinesInABucketIsIndexedBeforeItsWaitersGiveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		var page refstore.Batch
		var last object.ID
		for i := range proto.PageEntries {
			ref := fmt.Sprint(topic, i)
			last = s.push(ref)
			r := s.Record(ref)
			page.Rescanned = append(page.Rescanned, refstore.Entry{Key: r.Key, Version: r.Version, Value: r.Encode()})
		}
		store, began := s.Gateway(s.Refs, farPacks{s.Packs}).Store, time.Now()
		store.Index = index.NewMemory()
		if err := store.IndexRoots(t.Context(), page); err != nil || time.Since(began) > timeouts.ShardCall/2 {
			t.Errorf("the cursor stood still for %v (%v)", time.Since(began), err)
		}
		if lines, err := store.NewReader(s.Repo).IndexedLines(t.Context(), last); len(lines) != 1 {
			t.Errorf("the index names the lines %v (%v)", lines, err)
		}
	})
}

func TestALostPackDoesNotHoldUpTheIndexer(t *testing.T) {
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

func TestAHintExpiresAndTheIndexersEntryOutlivesOneFromAFastClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		id, refused := s.push(topic), object.ID{2}
		s.expect(s.Cluster, id, true, nil)
		time.Sleep(365 * 24 * time.Hour)
		on := s.Record(topic).Line.Name
		s.Index.Put(t.Context(), objectdb.RootHint(s.Repo.ID, id, on), objectdb.RootHint(s.Repo.ID, refused, on))
		time.Sleep(2 * time.Hour)
		s.expect(s.Cluster, id, true, nil)
		if lines, _ := s.Store.NewReader(s.Repo).IndexedLines(t.Context(), refused); len(lines) > 0 {
			t.Error("a hint has stayed")
		}
	})
}

func TestALineThatOthersHaveCrowdedOutOfTheIndexIsNotTakenForAbsent(t *testing.T) {
	for others, failure := range map[int]error{index.MaxMembers - 2: nil, index.MaxMembers: objectdb.ErrCrowdedOut} {
		s := newSite(t)
		id := s.push(topic)
		s.expect(s.Cluster, id, true, nil)
		for _, removed := range []bool{false, true} {
			entries := make([]index.Entry, others)
			for i := range entries {
				entries[i] = objectdb.RootEntry(s.Repo.ID, id, line.Name{Ref: fmt.Sprint("refs/heads/", i)}, time.Now().Add(time.Second))
				entries[i].Removed = removed
			}
			s.Index.Put(t.Context(), entries...)
		}
		s.expect(s.Cluster, id, failure == nil, failure)
	}
}

func TestALineThatARecoveryBringsBackIsIndexedAgain(t *testing.T) {
	for _, lost := range []bool{false, true} {
		s := newSite(t)
		s.expect(s.Cluster, s.push(topic), true, nil)
		r := s.Record(topic)
		removal := objectdb.RootEntry(s.Repo.ID, r.Tip, r.Line.Name, time.Now())
		removal.Removed = true
		reclaim := refstore.Txn{Steps: []refstore.Step{{Key: r.Key, Expect: r.Version, Delete: true}}}
		if _, err := s.Refs.Swap(t.Context(), reclaim); errors.Join(err, s.Index.Put(t.Context(), removal)) != nil {
			t.Fatal("the line was not reclaimed")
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

// slowGaps takes as long over the gaps of all partitions as busy nodes may. Something else happens meanwhile.
type slowGaps struct {
	index.Store
	meanwhile func()
}

func (s slowGaps) AllGaps(ctx context.Context) ([]index.Entry, error) {
	time.Sleep(2 * timeouts.IndexCall)
	s.meanwhile()
	return s.Store.AllGaps(ctx)
}

func (s *site) expectShortID(through *pushtest.Cluster, id object.ID) {
	s.t.Helper()
	short, _ := object.ParseAbbreviation(id.String()[:9])
	if ids, err := through.Store.NewReader(s.Repo).Expand(s.t.Context(), short); len(ids) != 1 || ids[0] != id {
		s.t.Errorf("the short id leads to %v (%v)", ids, err)
	}
}

func TestASearchThatWasLongOverGapsGoesOnIfAnotherNodeClosedThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		id, gateway := s.push(topic), s.Gateway(s.Refs, s.Packs)
		gateway.Store.Index = slowGaps{s.Index.Lose(), func() { _, _ = s.Store.Reindex() }}
		s.expectShortID(gateway, id)
	})
}

func TestASearchEndsThoughGapsKeepOpening(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		gateway := s.Gateway(awaited{s.Refs, func() error {
			time.Sleep(timeouts.IndexCall)
			s.Index.Lose()
			return nil
		}}, s.Packs)
		s.expect(gateway, s.push(topic), false, index.ErrIncomplete)
	})
}

// latePrefixes has no quorum for its first read of a prefix.
type latePrefixes struct {
	index.Store
	wasRead bool
}

func (s *latePrefixes) GetTagged(ctx context.Context, width index.Width, limit int, keys ...index.Key) ([]index.Entry, error) {
	if keys[0].Kind == index.KindRootPrefix && !s.wasRead {
		s.wasRead = true
		return nil, index.ErrIncomplete
	}
	return s.Store.GetTagged(ctx, width, limit, keys...)
}

func TestAShortIDOutlastsOneLateAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		id, gateway := s.push(topic), s.Gateway(s.Refs, s.Packs)
		gateway.Store.Index = &latePrefixes{Store: s.Index}
		s.expectShortID(gateway, id)
	})
}
