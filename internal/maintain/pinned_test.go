package maintain

import (
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestALostMarkComesOffADeletedBranch(t *testing.T) {
	const topic = "refs/heads/topic"
	w := emptyWorld(t)
	w.Cluster = w.Gateway(w.Refs, packsOnNode{w.Packs})
	w.root = w.commit(trunk)
	w.grow(topic, 1)
	l := w.Record(topic).Line
	if err := w.Store.RefDB.MarkLost(t.Context(), l.Name, l.Packs[0]); err != nil {
		t.Fatal(err)
	}
	w.remove(topic)
	name := l.Packs[0].Name
	back := &inventory{slots: map[cluster.Slot]bool{name.Slot: true}, packs: map[packstore.Name]*stock{name: {sound: []cluster.NodeID{1}}}}
	owner := newShardOwner(New(Config{Catalog: w, Refs: w.Refs, ObjectDB: w.Store}), 1)
	scan, err := owner.scanAgainst(t.Context(), 1, back, owner.examineLine)
	if err != nil {
		t.Fatal(err)
	}
	each(t.Context(), "scrub", scan.suspects.items, owner.readBack)
	if r, err := w.Store.RefDB.Line(t.Context(), w.Repo.ID, l.Name); err != nil || r.Line.FirstLost() != nil {
		t.Errorf("the pack is back, but is still marked as lost (%v)", err)
	}
	if scan.lostPacks != 0 {
		t.Error("status counts a lost pack that no ref needs")
	}
}

func TestStandInsAreInTheCensusAndCanBeGivenOtherNodes(t *testing.T) {
	t.Parallel()
	inTieredWorld(t, func(w tieredWorld) {
		const topic = "refs/heads/topic"
		w.grow(topic, 1)
		ctx, standIn := w.t.Context(), w.Record(topic).Line.Packs[0].Name
		w.awaitBucket(topic)
		w.stopWorker()
		heldOn := func(node cluster.NodeID) (found []refstore.Holding) {
			q := refstore.CensusQuery{Slots: cluster.AllSlots(), Node: node}
			_, err := w.Refs.Census(ctx, 1, q, func(page []refstore.Holding) error {
				found = append(found, page...)
				return nil
			})
			if err != nil {
				w.t.Fatal(err)
			}
			return slices.DeleteFunc(found, func(h refstore.Holding) bool { return h.Name != standIn || h.Need != refstore.Needed })
		}
		held := heldOn(1)
		if len(held) != 1 {
			w.t.Fatalf("the census has the stand-in %d times", len(held))
		}
		fix := &repair{line: lineKey{w.Repo.ID, refdb.LineOf(held[0])}, pack: line.Pack{Location: held[0].Location}}
		worker := New(Config{Catalog: w.world, Refs: w.Refs, ObjectDB: w.Store})
		worker.relocate(ctx, []*repair{fix}, func(*repair) []cluster.NodeID { return []cluster.NodeID{2} })
		if fix.failure != nil || len(heldOn(1)) != 0 || len(heldOn(2)) != 1 {
			w.t.Errorf("the stand-in has not moved: %v", fix.failure)
		}
	})
}

func TestDroppedHistoryIsHiddenWhileTheBucketIsDown(t *testing.T) {
	t.Parallel()
	inTieredWorld(t, func(w tieredWorld) {
		w.stopWorker()
		w.grow(trunk, 1)
		ctx, name := w.t.Context(), w.Record(trunk).Line.Name
		w.point(trunk, w.root)
		w.bucket.refusing.Store(true)
		time.Sleep(grace)
		uncached := w.Gateway(w.Refs, packstore.Tiered{Nodes: w.nodes, Bucket: w.bucket}).Store
		retiring := &retirement{Worker: New(Config{Catalog: w.world, Refs: w.Refs, ObjectDB: uncached})}
		if _, err := retiring.round(ctx); err != nil {
			w.t.Fatal(err)
		}
		if r, err := w.Store.RefDB.Line(ctx, w.Repo.ID, name); err != nil || r.Line.Visible() != 1 {
			w.t.Errorf("the dropped commit is still shown (%v)", err)
		}
	})
}

func TestBorrowedHistoryIsNoGarbageAndCostsNoUndo(t *testing.T) {
	inTightWorld(t, func(t *testing.T, w *tightWorld) {
		const mine, large = "refs/heads/mine", "refs/heads/large"
		precious := w.grow(mine, 1)
		w.remove(mine)
		kept := w.growLarge(large, w.root)
		w.commit(large, kept)
		w.share(large)
		w.point(large, kept)
		w.fillAndWait()
		if !w.canRestore(precious) || w.worker.Forfeits() != nil {
			t.Errorf("undo was given up for history that a ref still needs: %v", w.worker.Forfeits())
		}
	})
}
