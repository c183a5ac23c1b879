package maintain

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// copiesFail is a ref store in which no standby copy can be written.
type copiesFail struct{ refstore.Store }

func (s copiesFail) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if txn.Steps[0].Key.Kind == refstore.KindCopy {
		return refstore.Absent, refstore.ErrUnavailable
	}
	return s.Store.Swap(ctx, txn)
}

// copies returns the keys whose records have standby copies.
func (w *world) copies() (names []string) {
	for note, err := range w.Store.RefDB.Page(w.t.Context(), w.Repo.ID, refstore.KindCopy, "", 0) {
		if err != nil {
			w.t.Fatal(err)
		}
		of, _ := w.Store.RefDB.Original(note)
		names = append(names, of.Name)
	}
	return names
}

// compactTrunk compacts all of trunk's packs, and returns one that it replaced.
func (w *world) compactTrunk(refs refstore.Store) packstore.Location {
	w.t.Helper()
	l := w.Record(trunk).Line
	if _, err := w.Gateway(refs, w.Packs).Store.Compact(w.t.Context(), l.Name, l.Packs, w.Packs); err != nil {
		w.t.Fatal(err)
	}
	return l.Packs[0].Location
}

// reclaims expires pins with no scan, as in a cluster so large that those are far apart.
func (w *world) reclaims(at packstore.Location, refs refstore.Store) bool {
	w.t.Helper()
	worker := New(Config{Catalog: w, Refs: w.Refs, ObjectDB: w.Gateway(refs, w.Packs).Store})
	if _, err := newShardOwner(worker, 1).expirePins(w.t.Context()); err != nil {
		w.t.Fatal(err)
	}
	_, err := w.Packs.ReadBlocks(w.t.Context(), at, 0, 1)
	return err != nil
}

func (w *world) branchWithoutTrunksShard() {
	w.t.Helper()
	tip := w.client.Commit(pushtest.Files{"new": "file"}, w.root)
	w.Gateway(shardDown{w.Refs, trunk}, w.Packs).Push("refs/heads/topic", tip, w.client.Pack(tip, w.root))
}

func TestACopyOfTrunkThatMissedACompactionDoesNotOutliveItsPacks(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.grow(trunk, 2)
		replaced := w.compactTrunk(copiesFail{w.Refs})
		time.Sleep(grace)
		if !w.reclaims(replaced, w.Refs) {
			t.Error("a replaced pack is kept past its grace")
		}
		w.branchWithoutTrunksShard()
	})
}

func TestPacksWaitAWhileForACopyThatCannotBeRenewed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.grow(trunk, 2)
		replaced := w.compactTrunk(copiesFail{w.Refs})
		time.Sleep(grace)
		w.reclaims(replaced, copiesFail{w.Refs})
		w.branchWithoutTrunksShard()
		time.Sleep(copyTimeout)
		if !w.reclaims(replaced, copiesFail{w.Refs}) {
			t.Error("a replaced pack is kept for as long as its copy's shard is down")
		}
	})
}

// frozenAfterSwap is the ref store of a gateway that is paused just as its swap has been applied.
type frozenAfterSwap struct {
	*refstore.Memory
	thaw chan struct{}
}

func (s frozenAfterSwap) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	version, err := s.Memory.Swap(ctx, txn)
	<-s.thaw
	return version, err
}

func TestAWriterThatWasPausedAfterItsSwapPutsNoOldCopyOfTrunkBack(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		refs, second := frozenAfterSwap{w.Refs, make(chan struct{})}, w.client.Commit(pushtest.Files{"second": "file"}, w.root)
		go w.Gateway(refs, w.Packs).Try(trunk, second, w.client.Pack(second, w.root))
		time.Sleep(100 * time.Millisecond)
		w.tips[trunk] = second
		w.grow(trunk, 2)
		replaced := w.compactTrunk(w.Refs)
		time.Sleep(grace)
		if !w.reclaims(replaced, w.Refs) {
			t.Error("a replaced pack is kept past its grace")
		}
		close(refs.thaw)
		time.Sleep(time.Second)
		w.branchWithoutTrunksShard()
	})
}

func TestNoLateCopyNamesDeletedPacksThoughTheCompactorsCopyWasLost(t *testing.T) {
	const develop = "refs/heads/develop"
	for name, kept := range map[string]int{"AllIsCompacted": 0, "OnlyTheLateWritersPackIs": 1} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.grow(develop, 1)
				w.share(develop)
				time.Sleep(time.Second)
				refs, second := frozenAfterSwap{w.Refs, make(chan struct{})}, w.client.Commit(pushtest.Files{"second": "file"}, w.tips[develop])
				go w.Gateway(refs, w.Packs).Try(develop, second, w.client.Pack(second, w.tips[develop]))
				time.Sleep(100 * time.Millisecond)
				l := w.Record(develop).Line
				if _, err := w.Gateway(copiesFail{w.Refs}, w.Packs).Store.Compact(t.Context(), l.Name, l.Packs[kept:], w.Packs); err != nil {
					t.Fatal(err)
				}
				time.Sleep(grace)
				replaced := l.Packs[1].Location
				if !w.reclaims(replaced, w.Refs) {
					t.Error("a replaced pack is kept past its grace")
				}
				close(refs.thaw)
				time.Sleep(time.Second)
				current, standbys := w.Gateway(shardDown{w.Refs, develop}, w.Packs).Store.RefDB.RecentSharedLines(t.Context(), w.Repo.ID)
				copies := append(current, standbys...)
				if len(copies) != 2 {
					t.Fatalf("there are %d copies", len(copies))
				}
				for _, r := range copies {
					if slices.ContainsFunc(r.Line.Packs, func(k line.Pack) bool { return k.Name == replaced.Name }) {
						t.Errorf("the copy of %s names a deleted pack", r.Ref())
					}
				}
			})
		})
	}
}

// twoSets deals the slots to six shards in turn. Three nodes have those of the even slots, and three others the rest.
type twoSets struct{ *world }

func (c twoSets) State() *cluster.State {
	state := c.world.State()
	state.Shards = map[cluster.ShardID]cluster.Shard{}
	for slot := range state.Owners {
		id, first := cluster.ShardID(1+slot%6), cluster.NodeID(1+3*(slot%2))
		state.Owners[slot], state.Shards[id] = id, cluster.Shard{Members: []cluster.NodeID{first, first + 1, first + 2}}
	}
	return state
}

func TestACopyMovesToOtherNodesThanItsRecordsAndGoesWithIt(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		for i := range 20 {
			w.grow(fmt.Sprintf("refs/heads/%d/topic", i), 1)
		}
		db := refdb.New(w.Refs, w.Cache, twoSets{w})
		worker := New(Config{Catalog: w, Refs: w.Refs, ObjectDB: w.Gateway(w.Refs, w.Packs).Store})
		worker.ObjectDB.RefDB = db
		(&retirement{Worker: worker}).round(t.Context())
		for note := range db.Page(t.Context(), w.Repo.ID, refstore.KindCopy, "", 0) {
			if of, _ := db.Original(note); of.Slot()%2 == note.Key.Slot()%2 {
				t.Errorf("the copy of %s is on that record's own nodes", of.Name)
			}
		}
		if copies := w.copies(); len(copies) != 21 {
			t.Errorf("trunk and 20 directories have the copies %q", copies)
		}
		for i := range 20 {
			w.remove(fmt.Sprintf("refs/heads/%d/topic", i))
		}
		w.startWorker(&process{})
		time.Sleep(ages)
		if copies := w.copies(); !slices.Equal(copies, []string{trunk}) {
			t.Errorf("the copies %q are left", copies)
		}
	})
}

// rivalComesFirst is a ref store in which someone else has just made each swap.
type rivalComesFirst struct{ refstore.Store }

func (s rivalComesFirst) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if version, err := s.Store.Swap(ctx, txn); err != nil {
		return version, err
	}
	return s.Store.Swap(ctx, txn)
}

func TestARenewalOfCopiesDoesNotFailBecauseAnotherRemovedOneFirst(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.grow(trunk, 1)
		r := w.Record(trunk)
		_, err := w.Refs.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: r.Key, Expect: r.Version, Delete: true}}})
		if err != nil || !slices.Contains(w.copies(), trunk) {
			t.Fatalf("no copy has outlived its record: %v", err)
		}
		db := w.Gateway(rivalComesFirst{w.Refs}, w.Packs).Store.RefDB
		if err := db.RenewCopies(t.Context(), []refstore.Key{r.Key}, refstore.Fence{}); err != nil || slices.Contains(w.copies(), trunk) {
			t.Errorf("it ended with %v, and left %q", err, w.copies())
		}
	})
}
