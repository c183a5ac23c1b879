package maintain

import (
	"context"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// readOnly is an index that cannot be written.
type readOnly struct{ index.Store }

func (readOnly) Put(context.Context, ...index.Entry) error { return index.ErrUnavailable }

func (w *world) storeWith(entries index.Store) *objectdb.Store {
	return objectdb.NewStore(refdb.New(w.Refs, entries, w), w.Packs, entries, 1<<20)
}

// compactTrunk compacts all of trunk's packs, and returns one that it replaced.
func (w *world) compactTrunk(entries index.Store) packstore.Location {
	w.t.Helper()
	l := w.Record(trunk).Line
	if _, err := w.storeWith(entries).Compact(w.t.Context(), l.Name, l.Packs, w.Packs); err != nil {
		w.t.Fatal(err)
	}
	return l.Packs[0].Location
}

// reclaims expires pins with no scan, as in a cluster so large that those are far apart.
func (w *world) reclaims(at packstore.Location, entries index.Store) bool {
	w.t.Helper()
	worker := New(Config{Catalog: w, Refs: w.Refs, ObjectDB: w.storeWith(entries)})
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

func TestACopyOfTrunkFromAFastClockDoesNotOutliveItsPacks(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		early := refdb.SharedEntry(w.Record(trunk))
		early.Stamp = early.Stamp.Add(3 * time.Hour)
		w.Index.Put(t.Context(), early)
		w.grow(trunk, 2)
		replaced := w.compactTrunk(w.Index)
		time.Sleep(grace)
		if !w.reclaims(replaced, w.Index) {
			t.Error("a replaced pack is kept past its grace")
		}
		w.branchWithoutTrunksShard()
	})
}

func TestPacksWaitAWhileForACopyThatCannotBeRenewed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.grow(trunk, 2)
		replaced := w.compactTrunk(readOnly{w.Index})
		time.Sleep(grace)
		w.reclaims(replaced, readOnly{w.Index})
		w.branchWithoutTrunksShard()
		time.Sleep(copyTimeout)
		if !w.reclaims(replaced, readOnly{w.Index}) {
			t.Error("a replaced pack is kept for as long as the index is down")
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
		replaced := w.compactTrunk(w.Index)
		time.Sleep(grace)
		if !w.reclaims(replaced, w.Index) {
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
				if _, err := w.storeWith(readOnly{w.Index}).Compact(t.Context(), l.Name, l.Packs[kept:], w.Packs); err != nil {
					t.Fatal(err)
				}
				time.Sleep(grace)
				replaced := l.Packs[1].Location
				if !w.reclaims(replaced, w.Index) {
					t.Error("a replaced pack is kept past its grace")
				}
				close(refs.thaw)
				time.Sleep(time.Second)
				copies, err := w.Store.RefDB.SharedLines(t.Context(), w.Repo.ID)
				if len(copies) != 2 {
					t.Fatalf("the index has %d copies (%v)", len(copies), err)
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
