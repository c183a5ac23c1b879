package shards

import (
	"context"
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/batch"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// maxFeedWaiters bounds the callers that wait for one consumer (I7).
const maxFeedWaiters = 4096

type feedWaiter chan error

func (feedWaiter) Weight() int { return 1 }

// AwaitConsumer implements refstore.Feed. The callers that come during one round of calls share the next.
func (c *Client) AwaitConsumer(ctx context.Context, name string) error {
	errBehind := fmt.Errorf("%w: the %s has yet to catch up with some shard", refstore.ErrUnavailable, name)
	round := func(waiters []feedWaiter) {
		err := c.askAbout(context.Background(), proto.MethodAwaitFeed, name)
		if errors.Is(err, errBetweenOwners) {
			err = errBehind
		}
		for _, w := range waiters {
			w <- err
		}
	}
	rounds, _ := c.feedRounds.LoadOrStore(name, &batch.Batcher[feedWaiter]{
		MaxInFlight: 1, MaxWaiting: maxFeedWaiters, MaxWeight: maxFeedWaiters, Start: batch.InBackground(round),
	})
	w := make(feedWaiter, 1)
	if !rounds.(*batch.Batcher[feedWaiter]).Add(w) {
		return errBehind
	}
	select {
	case err := <-w:
		return err
	case <-ctx.Done():
		return conn.Unanswered(ctx)
	}
}

// Rescan implements refstore.Feed. A rescan that is due goes with a slot when it migrates.
func (c *Client) Rescan(ctx context.Context, name string) error {
	return c.askAbout(ctx, proto.MethodRescan, name)
}

func (c *Client) askAbout(ctx context.Context, m proto.Method, consumer string) error {
	_, err := c.askAll(ctx, m, message.Encode((&proto.FeedRequest{Consumer: consumer}).Fields))
	return err
}
