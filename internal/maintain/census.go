package maintain

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// censusOfAll asks the shards that own some slots, several at a time, and returns the slots that they covered. A shard
// that fails holds up no other.
func censusOfAll(
	ctx context.Context, refs refstore.Store, state *cluster.State, q refstore.CensusQuery, visit func([]refstore.Holding) error,
) (covered cluster.SlotSet, failure error) {
	owners := map[cluster.ShardID]bool{}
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
		for slot := range watermarks {
			covered.Add(slot)
		}
	})
	return covered, failure
}

// slotsPerLot are paged through one after another by censusInLots.
const slotsPerLot = 128

// censusInLots is censusOfAll for a caller whom others wait for. On a busy cluster each page queues behind requests, so it
// has several under way.
func censusInLots(
	ctx context.Context, refs refstore.Store, state *cluster.State, q refstore.CensusQuery, visit func([]refstore.Holding) error,
) (covered cluster.SlotSet, failure error) {
	lots := slices.Collect(slices.Chunk(slices.Collect(q.Slots.All), slotsPerLot))
	var mu sync.Mutex
	inParallel(ctx, len(lots), lots, func(slots []cluster.Slot) {
		lot := q
		lot.Slots = cluster.SlotSet{}
		for _, slot := range slots {
			lot.Slots.Add(slot)
		}
		part, err := censusOfAll(ctx, refs, state, lot, visit)
		mu.Lock()
		defer mu.Unlock()
		for slot := range part.All {
			covered.Add(slot)
		}
		failure = cmp.Or(failure, err)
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
