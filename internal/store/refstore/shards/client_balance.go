package shards

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// moveSlots bounds one move. Each move scans its source, and pauses all its slots at once.
	moveSlots = 128
	// balanceInterval is how often Balance asks whether a move has ended.
	balanceInterval = 25 * time.Millisecond
)

// Balance takes one step toward spreading the slots evenly over the active shards, and emptying the
// others. It reports whether slots were on the move, and returns their true owners once they rest.
//
// The shards carry out a move by themselves, and Balance keeps no state. So its caller may crash at
// any time, and two may run at once.
func (c *Client) Balance(
	ctx context.Context, active []cluster.ShardID,
) (owners [cluster.Slots]cluster.ShardID, moved bool, err error) {
	all, waited, err := c.settle(ctx)
	if err != nil {
		return owners, false, err
	}
	if t := nextTransfer(all, active); len(t.Slots) > 0 && !waited {
		if err := c.shard(t.To).call(ctx, methodReceive, t.encode(), ignored); err != nil {
			return owners, false, err
		}
		if all, _, err = c.settle(ctx); err != nil {
			return owners, false, err
		}
		waited = true
	}
	for id, t := range all {
		for slot, s := range t.slots {
			if s.tenure == owned {
				owners[slot] = id
			}
		}
	}
	return owners, waited, nil
}

// settle returns every shard's table, once no move is under way and each slot has one owner.
func (c *Client) settle(ctx context.Context) (all tables, waited bool, err error) {
	for ownerless := time.Duration(0); ; waited = true {
		ids := slices.Collect(maps.Keys(c.catalog.State().Shards))
		reports := make([]report, len(ids))
		group, groupCtx := errgroup.WithContext(ctx)
		for i, id := range ids {
			group.Go(func() (err error) { reports[i], err = c.shard(id).report(groupCtx); return err })
		}
		if err := group.Wait(); err != nil {
			return nil, waited, err
		}
		all = tables{}
		var covered slotSet
		claims, receiving := 0, false
		for i, r := range reports {
			covered.claim(&r.table.owned)
			all[ids[i]], claims, receiving = r.table, claims+r.table.owned.len(), receiving || r.receiving
		}
		if !receiving && claims == cluster.Slots && covered.len() == cluster.Slots {
			return all, waited, nil
		}
		// The reports are of different moments, so one round proves nothing.
		ownerless += balanceInterval
		if receiving {
			ownerless = 0
		} else if ownerless > timeout {
			return nil, waited, errors.New("some slots belong to no shard that this node knows")
		}
		if !wait.For(ctx, balanceInterval*time.Duration(1+len(ids)/8)) {
			return nil, waited, ctx.Err()
		}
	}
}

// nextTransfer picks slots to go from the shard with most to spare to the one most in want. Larger
// shards get the odd slots, so that no slot moves needlessly.
func nextTransfer(all tables, active []cluster.ShardID) transfer {
	ids := slices.SortedFunc(maps.Keys(all), func(a, b cluster.ShardID) int {
		return cmp.Or(all[b].owned.len()-all[a].owned.len(), cmp.Compare(a, b))
	})
	takers := slices.DeleteFunc(slices.Clone(ids), func(id cluster.ShardID) bool { return !slices.Contains(active, id) })
	if len(takers) == 0 {
		return transfer{}
	}
	surplus := func(id cluster.ShardID) int {
		rank, fair := slices.Index(takers, id), 0
		if rank >= 0 {
			fair = (cluster.Slots + len(takers) - 1 - rank) / len(takers)
		}
		return all[id].owned.len() - fair
	}
	bySurplus := func(a, b cluster.ShardID) int { return surplus(a) - surplus(b) }
	t := transfer{From: slices.MaxFunc(ids, bySurplus), To: slices.MinFunc(ids, bySurplus), Slots: map[cluster.Slot]uint32{}}
	count := min(surplus(t.From), -surplus(t.To), moveSlots)
	for slot, s := range all[t.From].slots {
		if s.tenure == owned && len(t.Slots) < count {
			t.Slots[cluster.Slot(slot)] = s.generation
		}
	}
	return t
}
