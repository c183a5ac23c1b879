package shards

import (
	"context"
	"errors"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// checkpoint is a refstore.Checkpoint: how far each shard's log has been read, and for which slots.
type checkpoint map[cluster.ShardID]shardCheckpoint

type shardCheckpoint struct {
	rev           int64
	recoveryEpoch uint64
	slots         cluster.SlotSet
}

// Changes implements refstore.Store. An aggregator's checkpoint is good only with that aggregator.
func (c *Client) Changes(
	ctx context.Context, r refstore.Range, since refstore.Checkpoint,
) ([]refstore.Entry, refstore.Checkpoint, error) {
	place, aggregated := since.(logPlace)
	switch page, err := c.askAboutRange(ctx, methodAllChanges, rangeRequest{Range: r, since: place}); {
	case err == nil && (page.Delta || since == nil):
		return page.Entries, logPlace{page.Digest, page.Rev}, nil
	case err != nil && !errors.Is(err, errAskShards):
		return nil, nil, err
	case err == nil || aggregated:
		return nil, nil, refstore.ErrTooOld
	}
	from, _ := since.(checkpoint)
	changes, reached, err := c.changesAtShards(ctx, r, from)
	if err != nil {
		return nil, nil, err
	}
	return changes, reached, nil
}

// changesAtShards has each shard pick the range's changes out of its log, so the swaps of other keys are never sent. No log
// accounts for a slot that has moved, so a migration is ErrTooOld.
func (c *Client) changesAtShards(ctx context.Context, r refstore.Range, from checkpoint) ([]refstore.Entry, checkpoint, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	all := firstPage(r)
	r.Partial = false
	results, err := c.gather(ctx, r, func(s *shard, answers chan<- partialResult) {
		req, last := all, from[s.ID]
		req.Since, req.RecoveryEpoch, req.Slots = last.rev, last.recoveryEpoch, last.slots
		s.askForPart(ctx, proto.MethodChanges, req.Encode(), answers)
	})
	if err != nil {
		return nil, nil, err
	}
	var changes []refstore.Entry
	now := make(checkpoint, len(results))
	for _, part := range results {
		if part.slots == (cluster.SlotSet{}) {
			continue
		}
		if from != nil && (!part.page.Delta || part.slots != part.page.Slots) {
			return nil, nil, refstore.ErrTooOld
		}
		now[part.shard.ID] = shardCheckpoint{part.page.Rev, part.page.RecoveryEpoch, part.slots}
		changes = append(changes, part.page.Entries...)
	}
	return changes, now, nil
}
