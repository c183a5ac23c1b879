package gateway

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/timeouts"
)

// Each shard has one window, which is a fair queue for a share of the node's permits. A request asks several shards: its ref's, its
// caller's homes, trunk's. It waits in one window only, that of the latest of those, or else its ref's. So all who wait for a late
// shard are in its window, whatever they ask of it, and they hold no place that anyone else needs.
//
// The first request of a command passes that window too, and is shed there if it stands.

// While no shard is late, the listings that name no ref share the window anyShard, and most first requests pass noWindow.
const (
	anyShard cluster.ShardID = 0
	noWindow                 = ^anyShard
)

// window is where a request waits.
type window struct {
	shard cluster.ShardID
	// isOptional says that the request does without the shard if that is down.
	isOptional bool
	// isForeseen says that the first request of its command passed the same one.
	isForeseen bool
}

// windowFor returns that of the latest shard that a request needs, or else its own.
func (g *Gateway) windowFor(state *cluster.State, own cluster.ShardID, foresee func() advertise.Needs) window {
	var late []cluster.ShardID
	if g.LateShards != nil {
		late = g.LateShards()
	}
	if len(late) == 0 {
		return window{shard: own}
	}
	needs := foresee()
	for _, shard := range late {
		isUsual := slices.ContainsFunc(needs.Usual, func(slot cluster.Slot) bool { return state.Owners[slot] == shard })
		switch {
		case shard == own, needs.Requires:
			return window{shard: shard, isForeseen: isUsual}
		case (isUsual || needs.Wants) && !g.isDown(shard):
			return window{shard: shard, isForeseen: isUsual, isOptional: true}
		}
	}
	return window{shard: own}
}

// shardOf returns that of a ref, or anyShard if the name is empty.
func (p *permits) shardOf(ref string) cluster.ShardID {
	if ref == "" {
		return anyShard
	}
	return p.gateway.Catalog.State().Owners[p.key(ref).Slot()]
}

// enterShard is enterNode for a request that needs shards. It calls foresee only while some shard is late.
func (p *permits) enterShard(ctx context.Context, own cluster.ShardID, foresee func() advertise.Needs) error {
	for state := p.gateway.Catalog.State(); len(state.Shards) > 1; {
		w := p.gateway.windowFor(state, own, foresee)
		if w.shard == noWindow {
			break
		}
		err := p.enterWindow(ctx, w)
		if err == nil {
			break
		}
		if canDoWithout := w.isOptional && ctx.Err() == nil && p.gateway.isDown(w.shard); !canDoWithout {
			return err
		}
	}
	return p.enterNode(ctx)
}

func (p *permits) enterWindow(ctx context.Context, w window) error {
	stage, patience := p.call.stage(), timeouts.ShardCall
	if p.call.op == opListRefs && !w.isForeseen {
		stage = admit.Unforeseen
	}
	if leave := p.gateway.admission.shards.TryEnter(w.shard, p.call.caller(), stage); leave != nil { // That spares a context.
		p.onEnd(leave)
		return nil
	}
	if w.isOptional {
		patience = timeouts.Failover
	}
	if w.shard != anyShard {
		var stop context.CancelFunc
		ctx, stop = p.gateway.whileUp(ctx, patience, w.shard)
		defer stop()
	}
	return enter(ctx, p, p.gateway.admission.shards, w.shard, stage)
}

func (g *Gateway) isDown(shard cluster.ShardID) bool { return g.ShardDown != nil && g.ShardDown(shard) }

// whileUp returns a context for a wait behind others who need some shards. After a while, it ends if one of those is down.
func (g *Gateway) whileUp(ctx context.Context, least time.Duration, shards ...cluster.ShardID) (context.Context, context.CancelFunc) {
	return timeouts.WithLimit(ctx, least, func() time.Duration {
		if slices.ContainsFunc(shards, g.isDown) {
			return 0
		}
		return time.Hour
	})
}
