package shards

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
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

// isOnlyLate reports whether a part has failed though its shard is up. The caller is to try again, and not to do without it.
func (c *Client) isOnlyLate(p *readPart) bool {
	return errors.Is(p.err, refstore.ErrUnavailable) && !errors.Is(p.err, errDown) && !c.Down(p.shard)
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
	for id := range c.Catalog.State().Shards {
		if c.Shard(id).Unreachable() {
			return true
		}
	}
	return false
}
