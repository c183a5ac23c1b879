package shards

import (
	"context"
	"errors"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// maxSightingAge bounds how much of a shard's log a call of History has to read.
const maxSightingAge = 20 * time.Second

// Earlier implements refstore.Store. Every reply says how far its shard had got, so a busy node has no need to ask.
func (c *Client) Earlier(ctx context.Context, key refstore.Key) (refstore.Checkpoint, error) {
	s := c.shardOf(key.Slot())
	if last := s.LastSeen(); last != nil && time.Since(last.At) < maxSightingAge {
		return last, nil
	}
	err := s.Call(ctx, proto.MethodRead, proto.EncodeQueries(nil), proto.Ignored)
	return s.LastSeen(), err
}

// History implements refstore.Store. It follows the key through one migration.
func (c *Client) History(ctx context.Context, key refstore.Key, since refstore.Checkpoint) ([]refstore.Entry, error) {
	seen := since.(*conn.Sighting)
	req := proto.HistoryRequest{Key: key, Since: seen.Place, Follows: true}
	first, err := c.shard(seen.Shard).history(ctx, req)
	if err != nil || first.Left.Peer == 0 {
		return first.Entries, err
	}
	arrival := proto.SlotRow{State: proto.Arriving, Generation: first.Left.Generation, Peer: seen.Shard}
	rest, err := c.shard(first.Left.Peer).history(ctx, proto.HistoryRequest{Key: key, Arrival: arrival})
	return append(first.Entries, rest.Entries...), err
}

func (s *shard) history(ctx context.Context, req proto.HistoryRequest) (reply proto.HistoryReply, err error) {
	err = s.Call(ctx, proto.MethodHistory, message.Encode(req.Fields), reply.Fields)
	if errors.Is(err, proto.ErrCompacted) {
		err = refstore.ErrTooOld
	}
	return reply, err
}

func (c *Client) shardOf(slot cluster.Slot) *shard { return c.shard(c.currentRoutes().owners[slot]) }

// Leader returns the address of the member that leads a slot's shard, or "" if this node knows of none.
func (c *Client) Leader(slot cluster.Slot) string { return c.shardOf(slot).Leader() }

// UntilReplaced returns a context for work that has been left to that member. It ends when a swap would be given up.
func (c *Client) UntilReplaced(ctx context.Context, slot cluster.Slot, addr string) (context.Context, context.CancelFunc) {
	s := c.shardOf(slot)
	awaited := s.Await()
	ctx, stop := s.UntilReplaced(ctx, addr, proto.MethodSwap)
	return ctx, func() { stop(); awaited.End() }
}

// Doubt has this node check who leads a slot's shard.
func (c *Client) Doubt(slot cluster.Slot) { c.shardOf(slot).SeekLeader() }
