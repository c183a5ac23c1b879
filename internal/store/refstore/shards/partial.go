package shards

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// recheckEvery is how often a Partial call that is waiting asks whether its shard is down, and how often other gateways are asked
// for a shard that they do not reach either.
const recheckEvery = 50 * time.Millisecond

var errDown = fmt.Errorf("%w: it is down", refstore.ErrUnavailable)

// awaitsOnlyDown reports whether no more results are worth waiting for.
func (c *Client) awaitsOnlyDown(results []refstore.Result) bool {
	return !slices.ContainsFunc(results, func(r refstore.Result) bool {
		isAwaited := errors.Is(r.Err, errUnanswered) || errors.Is(r.Err, errBetweenOwners)
		return isAwaited && !c.shardOf(r.Key.Slot()).Unreachable()
	})
}

// markIfLate adds admit.ErrOverloaded to the error of a call that has failed though its shard is up. The caller is then not to do
// without the shard.
func (s *shard) markIfLate(err error) error {
	ranOut := errors.Is(err, refstore.ErrUnavailable) || errors.Is(err, refstore.ErrUnknown)
	if !ranOut || errors.Is(err, errDown) || errors.Is(err, admit.ErrOverloaded) || s.client.Down(s.ID) {
		return err
	}
	return fmt.Errorf("%w: %w", admit.ErrOverloaded, err)
}

// markIfNoneDown is markIfLate for a call to every shard, whose caller's own time may have run out.
func (c *Client) markIfNoneDown(err error) error {
	if !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, admit.ErrOverloaded) || c.hasShardDown() {
		return err
	}
	return fmt.Errorf("%w: %w", admit.ErrOverloaded, err)
}

// unless returns a context for a call that is most often quick. If it is not, the context ends once something is found to be so.
func unless(ctx context.Context, isSo func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	watch := panics.AfterFunc(timeouts.Failover, func() {
		for !isSo() && wait.For(ctx, timeouts.Failover/2) {
		}
		cancel()
	})
	return ctx, func() { watch.Stop(); cancel() }
}

// cancelOnceDown watches the shard of a slot until ctx ends, or the timer is stopped.
func (c *Client) cancelOnceDown(ctx context.Context, slot cluster.Slot, cancel func()) *time.Timer {
	return panics.AfterFunc(recheckEvery, func() {
		defer cancel()
		for !c.shardOf(slot).Unreachable() {
			if !wait.For(ctx, recheckEvery) {
				return
			}
		}
	})
}

// askPeers replaces the failed results of the shards that only this node cannot reach.
func (c *Client) askPeers(ctx context.Context, queries []refstore.Query, results []refstore.Result) {
	failed := map[*shard][]int{}
	for i, r := range results {
		if r.Err != nil {
			s := c.shardOf(queries[i].Key.Slot())
			failed[s] = append(failed[s], i)
		}
	}
	var asking panics.WaitGroup
	for s, places := range failed {
		last := s.peersFailed.Load()
		if hasJustFailed := last != nil && time.Since(*last) < recheckEvery; hasJustFailed || !s.Unreachable() {
			continue
		}
		asking.Go(func() {
			brief, cancel := context.WithTimeout(ctx, timeouts.Optional)
			defer cancel()
			asked := make([]refstore.Query, len(places))
			for i, at := range places {
				asked[i] = queries[at]
			}
			for i, r := range c.readByPeer(brief, asked) {
				if r.Err == nil {
					results[places[i]] = r
				} else if ctx.Err() == nil {
					s.peersFailed.Store(new(time.Now()))
				}
			}
		})
	}
	asking.Wait()
}

func (c *Client) lacksAShard() bool {
	return c.anyShard(func(id cluster.ShardID) bool { return c.Shard(id).Unreachable() })
}

func (c *Client) hasShardDown() bool { return c.anyShard(c.Down) }

func (c *Client) anyShard(is func(cluster.ShardID) bool) bool {
	for id := range c.Catalog.State().Shards {
		if is(id) {
			return true
		}
	}
	return false
}
