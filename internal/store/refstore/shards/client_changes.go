package shards

import (
	"context"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
)

// checkpoint is a refstore.Checkpoint: how far each shard's log has been read, and for which slots.
type checkpoint map[cluster.ShardID]shardCheckpoint

type shardCheckpoint struct {
	rev   int64
	era   uint64
	slots slotSet
}

// Changes implements refstore.Store. Each shard picks the range's changes out of its log, so the swaps
// of other keys are never sent. No log accounts for a slot that has moved, so a move is ErrTooOld.
func (c *Client) Changes(
	ctx context.Context, r refstore.Range, since refstore.Checkpoint,
) ([]refstore.Entry, refstore.Checkpoint, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	from, _ := since.(checkpoint)
	all := firstPage(r)
	r.Partial = false
	shares, err := c.cover(ctx, r, func(s *shard, answers chan<- share) {
		req, last := all, from[s.id]
		req.since, req.era, req.slots = last.rev, last.era, last.slots
		go s.share(ctx, methodChanges, req.encode(), answers)
	})
	if err != nil {
		return nil, nil, err
	}
	var changes []refstore.Entry
	now := make(checkpoint, len(shares))
	for _, share := range shares {
		if share.slots == (slotSet{}) {
			continue
		}
		if from != nil && (!share.page.delta || share.slots != share.page.slots) {
			return nil, nil, refstore.ErrTooOld
		}
		now[share.shard.id] = shardCheckpoint{share.page.rev, share.page.era, share.slots}
		changes = append(changes, share.page.entries...)
	}
	return changes, now, nil
}
