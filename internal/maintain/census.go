package maintain

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// censusOfAll asks the shards that own some slots, several at a time, and returns the watermarks of the slots that they covered. A shard
// that fails holds up no other.
func censusOfAll(
	ctx context.Context, refs refstore.Store, state *cluster.State, q refstore.CensusQuery, visit func([]refstore.Holding) error,
) (covered map[cluster.Slot]refstore.Fence, failure error) {
	owners, covered := map[cluster.ShardID]bool{}, map[cluster.Slot]refstore.Fence{}
	for slot := range q.Slots.All {
		owners[state.Owners[slot]] = true
	}
	delete(owners, wholeCluster) // That has the slots of a cluster that is being founded.
	var mu sync.Mutex
	inParallel(ctx, shardsScannedAtOnce, slices.Collect(maps.Keys(owners)), func(shard cluster.ShardID) {
		watermarks, err := refs.Census(ctx, shard, q, visit)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			failure = errors.Join(failure, err)
			return
		}
		maps.Copy(covered, watermarks)
	})
	return covered, failure
}

// lookUp replaces the inventory by what the nodes of some holdings have of them. It does not ask again a node that has failed.
func (w *Worker) lookUp(ctx context.Context, c *copyCheck, page []refstore.Holding) {
	inv, names := c.inventory, map[cluster.NodeID][]packstore.Name{}
	for _, h := range page {
		for _, id := range h.Resolve(c.state).Nodes {
			names[id] = append(names[id], h.Name)
		}
	}
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(names)), func(id cluster.NodeID) bool {
		heard, asked := inv.heard[id]
		return asked && !heard || !listable(c.state.Nodes[id])
	})
	inv.packs = make(map[packstore.Name]*stock, len(page))
	each(ctx, "list", ids, func(ctx context.Context, id cluster.NodeID) error {
		copies, err := w.Disks.Stat(ctx, id, slices.Compact(names[id])...)
		inv.add(id, copies, err)
		return err
	})
	c.countStayingNodes()
}
