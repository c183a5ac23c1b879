package maintain

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// eventful is a store in which something happens just after each survey, and each read of the topic branch.
type eventful struct {
	*refstore.Memory
	surveyed, read func()
}

func (s eventful) ScanShard(
	ctx context.Context, shard cluster.ShardID, kind refstore.Kind, visit func(refstore.Entry) error,
) (map[cluster.Slot]refstore.Fence, error) {
	defer s.surveyed()
	return s.Memory.ScanShard(ctx, shard, kind, visit)
}

func (s eventful) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	if queries[0].Key.Name == "refs/heads/topic" {
		defer s.read()
	}
	return s.Memory.Read(ctx, queries...)
}

// refill wipes the first node, and returns its Refill.
func (f *farm) refill(refs refstore.Store) *Refill {
	n := f.nodes.Nodes[0]
	n.Wipe()
	return &Refill{Self: n.ID, Wiped: true, Catalog: f, Refs: refs, RefDB: refdb.New(refs, f.Store.Index, f), Disks: n.Packs}
}

// mergeAway merges a ref's packs behind the first node's back, and deletes the old ones at once.
func (f *farm) mergeAway(ref string) {
	ctx, r := f.t.Context(), f.Record(ref)
	f.Store.Compact(ctx, r.Line.Name, r.Line.Packs, f.nodes.Packs)
	f.nodes.Packs.Delete(ctx, r.Locations()...)
	merged := f.Record(ref).Line.Packs[0].Location
	rpctest.Eventually(f.t, "the merged pack is on every node", func() bool {
		return !slices.ContainsFunc(merged.Nodes, func(id cluster.NodeID) bool {
			return f.nodes.Packs.Verify(ctx, id, merged) != nil
		})
	})
	f.nodes.Packs.DeleteOn(ctx, 1, merged.Name)
}

func TestARefillScansOnceAndFetchesWhatReplacedAReclaimedPack(t *testing.T) {
	for _, moment := range []string{"after the scan", "after the record is read"} {
		t.Run(moment, func(t *testing.T) {
			f, surveys := newFarm(t, "abc"), 0
			merge := sync.OnceFunc(func() { f.mergeAway("refs/heads/topic") })
			refs := eventful{f.Refs, func() { surveys++ }, merge}
			if moment == "after the scan" {
				refs.surveyed = func() { surveys++; merge() }
			}
			_, err := f.refill(refs).Run(t.Context())
			if report := f.check(); err != nil || surveys != 1 || !report.OK || report.ShortPacks > 0 {
				t.Errorf("after %d scans the refill ended in %v, and fsck says %+v", surveys, err, report)
			}
		})
	}
}

func TestARefillDoesNotTakeALostPackForAReclaimedOne(t *testing.T) {
	f := newFarm(t, "abc")
	f.nodes.Packs.Delete(t.Context(), f.Record("refs/heads/topic").Line.Packs[0].Location)
	if copied, err := f.refill(f.Refs).Run(t.Context()); err == nil || copied != 3 {
		t.Errorf("the refill copied %d of the 3 packs that are left, and ended in %v", copied, err)
	}
}

// draft commits a pack for the topic branch, and returns the move that would publish it.
func (f *farm) draft() refdb.Update {
	r := f.Record("refs/heads/topic")
	d := f.Store.RefDB.NewPendingPack(f.t.Context(), f.nodes.Packs, f.Repo.ID, r.Ref())
	f.t.Cleanup(d.Close)
	d.Write([]byte("a pack"))
	if _, err := d.Commit(); err != nil {
		f.t.Fatal(err)
	}
	return refdb.Update{From: r, Tip: f.root, Line: r.Line, PendingPack: d, Positions: 1}
}

func TestAWriterThatWasFrozenThroughAWipeCannotPublishItsPack(t *testing.T) {
	f := newFarm(t, "abc")
	move := f.draft()
	move.PendingPack.Close() // It takes no hold, as if it were frozen.
	move.PendingPack = refdb.CommittedElsewhere(move.PendingPack.Location(), nil)
	refill := f.refill(f.Refs)
	rpctest.Eventually(t, "the node is refilled", func() bool { _, err := refill.Run(t.Context()); return err == nil })
	if _, err := f.Store.RefDB.Update(t.Context(), move); !errors.Is(err, refdb.ErrOutdated) {
		t.Errorf("a swap that counted on the wiped disk ended in %v", err)
	}
}

func TestARefillIsNotDoneUntilASlowWriteThatBeganBeforeTheWipeIs(t *testing.T) {
	f := newFarm(t, "abc")
	move := f.draft()
	rpctest.Eventually(t, "the draft has a hold", func() bool {
		return slices.ContainsFunc(f.records(), func(r *refdb.Record) bool { return r.Kind == refdb.WriteLease })
	})
	refill := f.refill(f.Refs)
	if _, err := refill.Run(t.Context()); err == nil {
		t.Fatal("the refill ended without the pack that is about to be published")
	}
	rpctest.Eventually(t, "the pack is published", func() bool {
		_, err := f.Store.RefDB.Update(t.Context(), move)
		return err == nil
	})
	rpctest.Eventually(t, "the node is refilled", func() bool { _, err := refill.Run(t.Context()); return err == nil })
	if err := f.nodes.Packs.Verify(t.Context(), 1, move.PendingPack.Location()); err != nil {
		t.Error(err)
	}
}

// A node that waits for a slow write scans again and again. It would never give up waiting, and be ready, if it
// took the packs of other pushes for progress.
func TestPacksWrittenSinceTheWipeAreNotProgressOfARefill(t *testing.T) {
	f := newFarm(t, "abc")
	refill := f.refill(f.Refs)
	rpctest.Eventually(t, "the node is refilled", func() bool { _, err := refill.Run(t.Context()); return err == nil })
	f.mergeAway("refs/heads/topic")
	later := f.Record("refs/heads/topic").Line.Packs[0].Location
	if copied, err := refill.Run(t.Context()); err != nil || copied != 0 {
		t.Errorf("the refill counted %d packs, and ended in %v", copied, err)
	}
	if err := f.nodes.Packs.Verify(t.Context(), 1, later); err != nil {
		t.Error(err)
	}
}
