package maintain

import (
	"context"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes"
)

// listedNode is the catalog and the disks of a tieredWorld whose one pack node answers a scan.
type listedNode struct {
	tieredWorld
	noDisks
}

func (n listedNode) State() *cluster.State {
	state := n.world.State()
	state.Replicas, state.Nodes[1] = 1, cluster.Node{ID: 1, Roles: cluster.RolePacks}
	return state
}

func (n listedNode) List(_ context.Context, _ cluster.NodeID, slots []cluster.Slot, _ packstore.Name, _ int) (held []nodes.Copy, _ error) {
	for _, name := range n.nodes.Names() {
		if slices.Contains(slots, name.Slot) {
			held = append(held, nodes.Copy{Name: name})
		}
	}
	return held, nil
}

// scanAndRecheck has a new owner scan the shard, and not the bucket.
func (w tieredWorld) scanAndRecheck() {
	w.Refs.Advance()
	node := listedNode{w, noDisks{packs: w.nodes}}
	worker := New(Config{Catalog: node, Refs: w.Refs, ObjectDB: w.Store, Disks: node, Bucket: w.bucket})
	owner := newShardOwner(worker, 1)
	if _, err := owner.scanShard(w.t.Context(), newRepairer(worker, 1)); err != nil {
		w.t.Fatal(err)
	}
	owner.recheck(w.t.Context())
}

func TestAPackThatIsBackInTheBucketIsFoundAfterTheNextShardScan(t *testing.T) {
	t.Parallel()
	inTieredWorld(t, func(w tieredWorld) {
		w.stopWorker()
		l := w.Record(trunk).Line
		if err := w.Store.RefDB.MarkLost(w.t.Context(), l.Name, l.Packs[0]); err != nil {
			t.Fatal(err)
		}
		if w.scanAndRecheck(); w.Record(trunk).Line.FirstLost() != nil {
			t.Error("the pack is still marked as lost")
		}
	})
}

func TestAStandInWithNoCopyIsNotAwaitedOnceItsSuccessorIsSound(t *testing.T) {
	t.Parallel()
	inTieredWorld(t, func(w tieredWorld) {
		const ref = "refs/heads/topic"
		w.stopWorker()
		w.grow(ref, 1)
		r := w.Record(ref)
		if _, err := w.Store.Compact(w.t.Context(), r.Line.Name, r.Line.Packs, w.bucket); err != nil {
			t.Fatal(err)
		}
		for _, hasCopy := range []bool{true, false} {
			w.scanAndRecheck()
			awaited := slices.ContainsFunc(w.records(), func(r *refdb.Record) bool { return r.Line == nil && len(r.Needed()) > 0 })
			if awaited != hasCopy {
				t.Errorf("the stand-in has a copy: %t; it is awaited: %t", hasCopy, awaited)
			}
			w.nodes.Delete(w.t.Context(), r.Locations()...)
		}
	})
}
