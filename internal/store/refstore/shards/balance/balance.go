package balance

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// balanceInterval is how often Step asks whether a migration has ended.
const balanceInterval = 25 * time.Millisecond

// Step takes one step toward spreading the slots evenly over the active shards, and emptying the
// others. It reports whether slots were migrating, and returns their true owners once they rest.
//
// The shards carry out a migration by themselves, and Step keeps no state. So its caller may crash at
// any time, and two may run at once.
func Step(
	ctx context.Context, pool *conn.Pool, active []cluster.ShardID,
) (owners [cluster.Slots]cluster.ShardID, moved bool, err error) {
	all, waited, err := awaitStable(ctx, pool)
	if err != nil {
		return owners, false, err
	}
	if transfers := nextTransfers(all, active); len(transfers) > 0 && !waited {
		var calls errgroup.Group
		for _, t := range transfers {
			calls.Go(func() error { return pool.Shard(t.To).Call(ctx, proto.MethodReceive, t.Encode(), proto.Ignored) })
		}
		if err := calls.Wait(); err != nil {
			return owners, false, err
		}
		if all, _, err = awaitStable(ctx, pool); err != nil {
			return owners, false, err
		}
		waited = true
	}
	return ownersIn(all), waited, nil
}

// awaitStable returns every shard's table, once no migration is under way and each slot has one owner.
func awaitStable(ctx context.Context, pool *conn.Pool) (all map[cluster.ShardID]*proto.Table, waited bool, err error) {
	for ownerless := time.Duration(0); ; waited = true {
		ids := pool.Catalog.State().ShardsInUse()
		reports := make([]proto.Report, len(ids))
		group, groupCtx := errgroup.WithContext(ctx)
		for i, id := range ids {
			group.Go(func() (err error) { reports[i], err = pool.Shard(id).Report(groupCtx); return err })
		}
		if err := group.Wait(); err != nil {
			return nil, waited, err
		}
		all = map[cluster.ShardID]*proto.Table{}
		var covered cluster.SlotSet
		claims, receiving := 0, false
		for i, r := range reports {
			covered.AddAll(&r.Table.Owned)
			all[ids[i]], claims, receiving = r.Table, claims+r.Table.Owned.Len(), receiving || r.Receiving
		}
		eachHasOneOwner := claims == cluster.Slots && covered.Len() == cluster.Slots
		if !receiving && eachHasOneOwner {
			return all, waited, nil
		}
		// The reports are of different moments, so one round proves nothing.
		ownerless += balanceInterval
		if receiving {
			ownerless = 0
		} else if ownerless > timeouts.ShardCall {
			return nil, waited, errors.New("some slots belong to no shard that this node knows")
		}
		if !wait.For(ctx, balanceInterval*time.Duration(1+len(ids)/8)) {
			return nil, waited, ctx.Err()
		}
	}
}

func ownersIn(all map[cluster.ShardID]*proto.Table) (owners [cluster.Slots]cluster.ShardID) {
	for id, t := range all {
		for slot, s := range t.Slots {
			if s.State == proto.Owned {
				owners[slot] = id
			}
		}
	}
	return owners
}

// nextTransfers is cluster.NextTransfers for those of the active shards that have reported.
func nextTransfers(all map[cluster.ShardID]*proto.Table, active []cluster.ShardID) (transfers []proto.Transfer) {
	takers := slices.DeleteFunc(slices.Clone(active), func(id cluster.ShardID) bool { return all[id] == nil })
	for _, next := range cluster.NextTransfers(new(ownersIn(all)), takers) {
		t := proto.Transfer{From: next.From, To: next.To, Slots: map[cluster.Slot]uint32{}}
		for _, slot := range next.Slots {
			t.Slots[slot] = all[t.From].Slots[slot].Generation
		}
		transfers = append(transfers, t)
	}
	return transfers
}
