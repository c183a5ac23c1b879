package shards

import (
	"context"
	"iter"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/panics"
)

// FindRoots implements refstore.Store. A caller that has found what it sought stops, and so waits for no other shard.
func (c *Client) FindRoots(ctx context.Context, q refstore.RootQuery) iter.Seq2[refstore.FoundRoots, error] {
	return func(yield func(refstore.FoundRoots, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages, ended := make(chan *proto.Page), make(chan error, 1)
		go func() { ended <- panics.Guard(func() error { return c.gatherRoots(ctx, q, pages) }) }()
		crowded := false
		for {
			select {
			case page := <-pages:
				crowded = crowded || page.Crowded
				if !yield(page.Roots, nil) {
					return
				}
			case err := <-ended:
				if err == nil && crowded {
					err = refstore.ErrCrowded
				}
				if err != nil {
					yield(refstore.FoundRoots{}, err)
				}
				return
			}
		}
	}
}

// gatherRoots counts a shard's answer only once it has handed that on.
func (c *Client) gatherRoots(ctx context.Context, q refstore.RootQuery, pages chan<- *proto.Page) error {
	slots, body := refstore.Range{Repo: q.Repo, Partial: q.Partial}, message.Encode((&proto.RootRequest{RootQuery: q}).Fields)
	if q.Of != "" {
		slots.Prefix = q.Of + "\x00"
	}
	_, err := c.gather(ctx, slots, func(s *shard, answers chan<- partialResult) {
		s.answerPart(answers, func() (*proto.Page, error) {
			page, err := s.Page(ctx, proto.MethodRoots, body)
			if err != nil {
				return nil, err
			}
			select {
			case pages <- page:
			case <-ctx.Done():
			}
			if page.Behind {
				return nil, refstore.ErrBuilding
			}
			return page, ctx.Err()
		})
	})
	return err
}

// RebuildTables implements refstore.Store.
func (c *Client) RebuildTables(ctx context.Context, slot cluster.Slot) error {
	return c.shardOf(slot).Call(ctx, proto.MethodRebuildTables, nil, proto.Ignored)
}
