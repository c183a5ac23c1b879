package shards

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/timeouts"
)

// AwaitConsumer implements refstore.Feed. The callers that come during one round of calls share the next.
func (c *Client) AwaitConsumer(ctx context.Context, name string) error {
	rounds, _ := c.feedRounds.LoadOrStore(name, new(batch.Shared[any]))
	_, err := rounds.(*batch.Shared[any]).Next(func() (any, error) { return nil, c.awaitEveryShard(name) }).Wait(ctx)
	if err != nil && ctx.Err() != nil {
		return conn.Unanswered(ctx)
	}
	return err
}

func errBehind(consumer string) error {
	return fmt.Errorf("%w: the %s has yet to catch up with some shard", refstore.ErrUnavailable, consumer)
}

func (c *Client) awaitEveryShard(consumer string) error {
	_, err := c.askEach(context.Background(), func(ctx context.Context, s *shard) (*proto.Page, error) { return s.await(ctx, consumer) })
	if errors.Is(err, errBetweenOwners) {
		return errBehind(consumer)
	}
	return err
}

// await waits for a consumer to take what the shard has now, for as long as it is at work or its cursor advances.
func (s *shard) await(ctx context.Context, consumer string) (*proto.Page, error) {
	req := proto.FeedRequest{Consumer: consumer}
	var cursor []byte
	for advanced := time.Now(); time.Since(advanced) < timeouts.Stretched(timeouts.ShardCall); {
		page, err := s.Page(ctx, proto.MethodAwaitFeed, message.Encode(req.Fields))
		if err != nil || !page.Behind {
			return page, err
		}
		moved := cursor != nil && !bytes.Equal(page.Next, cursor)
		if moved || len(page.Next) == 0 {
			advanced = time.Now()
		}
		req.AsOf, cursor = page.Rev, page.Next
	}
	return nil, errBehind(consumer)
}
