package shards

import (
	"context"
	"fmt"
	"maps"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// Census implements refstore.Store.
func (c *Client) Census(
	ctx context.Context, id cluster.ShardID, q refstore.CensusQuery, visit func([]refstore.Holding) error,
) (map[cluster.Slot]refstore.Fence, error) {
	s := c.shard(id)
	before, err := s.Report(ctx)
	if err != nil {
		return nil, err
	}
	watermarks, req := map[cluster.Slot]refstore.Fence{}, proto.CensusRequest{CensusQuery: q}
	req.Slots = cluster.SlotSet{}
	for slot := range q.Slots.All {
		if before.Table.Owned.Has(slot) {
			watermarks[slot] = before.Table.Slots[slot].Watermark
			req.Slots.Add(slot)
		}
	}
	for more := len(watermarks) > 0; more; {
		page, err := s.Page(ctx, proto.MethodCensus, message.Encode(req.Fields))
		if err != nil {
			return nil, fmt.Errorf("taking the census of shard %d: %w", id, err)
		}
		maps.DeleteFunc(watermarks, func(slot cluster.Slot, _ refstore.Fence) bool { return !page.Slots.Has(slot) })
		holdings := make([]refstore.Holding, len(page.Census))
		for i, row := range page.Census {
			if holdings[i], err = proto.DecodeHolding(row, nil); err != nil {
				return nil, err
			}
		}
		if err := visit(holdings); err != nil {
			return nil, err
		}
		req.Start, more = page.Next, page.More()
	}
	return watermarks, nil
}
