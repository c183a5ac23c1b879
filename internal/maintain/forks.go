package maintain

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
)

// A shard that was resumed on an old disk has forked from a missing member, whose history an operator may yet choose to keep.
// So whatever that member's records may name stays until it has been heard, or its node removed.

func (w *Worker) mayHaveForked(ctx context.Context, shard cluster.ShardID, holders ...cluster.NodeID) bool {
	return w.MayHaveForked != nil && w.MayHaveForked(ctx, shard, holders)
}

// spareForked leaves out those of a shard's pins that have a pack from before a fork. Later ones go, or a dead node would fill the disks.
func (w *Worker) spareForked(ctx context.Context, shard cluster.ShardID, pins []*refdb.Record) []*refdb.Record {
	if len(pins) == 0 {
		return nil
	}
	if !w.mayHaveForked(ctx, shard) {
		w.forkedBy.Delete(shard)
		return pins
	}
	epoch, _ := w.forkedBy.LoadOrStore(shard, w.Catalog.State().Epoch)
	isOlder := func(at packstore.Location) bool { return at.Name.Epoch <= epoch.(cluster.Epoch) }
	return slices.DeleteFunc(pins, func(pin *refdb.Record) bool { return slices.ContainsFunc(pin.Locations(), isOlder) })
}

// anyMayHaveForked is for shared lines, on which a record of any shard may rest, and for deleted repositories, which another
// history of the catalog may have brought back.
func (w *Worker) anyMayHaveForked(ctx context.Context) bool {
	return w.AnyMayHaveForked != nil && w.AnyMayHaveForked(ctx)
}
