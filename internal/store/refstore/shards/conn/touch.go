package conn

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/timeouts"
)

// touchSpan is how out of date PolicyWatermark may be for a request that has called Touch.
const touchSpan = 5 * time.Second

// touches is when a node last made sure that it could hear from a shard.
type touches struct {
	// last is when the latest call that was answered began.
	last   atomic.Pointer[time.Time]
	flight singleflight.Group
	timing rpc.Timing
}

// Touch fails unless some shard has answered this node within touchSpan. A request that is served from caches asks no
// shard, so without this a node that is cut off would never learn that it may have missed a revocation.
// A busy node asks ahead of time, and so keeps no request waiting.
func (p *Pool) Touch(ctx context.Context) error {
	for began := time.Now(); ; {
		age := touchSpan
		if last := p.touches.last.Load(); last != nil {
			age = began.Sub(*last)
		}
		if age < touchSpan/2 {
			return nil
		}
		asked := p.touches.flight.DoChan("", func() (any, error) { return nil, panics.Guard(p.askAnyShard) })
		if age < touchSpan {
			return nil
		}
		select {
		case result := <-asked:
			if result.Err != nil {
				return result.Err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// askAnyShard needs just one answer, since every shard enforces a change of policy before that is acknowledged.
func (p *Pool) askAnyShard() error {
	ctx, cancel := timeouts.WithStretched(context.Background(), timeouts.ShardCall)
	defer cancel()
	began, ids := time.Now(), slices.Collect(maps.Keys(p.Catalog.State().Shards))
	if len(ids) == 0 {
		return refstore.ErrUnavailable
	}
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	_, err := rpc.Hedge(ctx, &p.touches.timing, len(ids), func(ctx context.Context, i int) (any, error) {
		return nil, p.Shard(ids[i]).Call(ctx, proto.MethodTouch, nil, func(*message.Codec) {})
	})
	if err == nil {
		p.touches.last.Store(&began)
	}
	return err
}
