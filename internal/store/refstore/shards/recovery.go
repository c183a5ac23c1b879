package shards

import (
	"fmt"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
)

// recoveryLeap is more generations than the lost ends of some shards' logs could have given a slot.
const recoveryLeap = 64

// tables is every shard's table at one moment.
//
// A recovery sets a shard back to any earlier point of its log, so it may own slots that it has since
// given away, or lack ones that it has since taken. Generations put the rows of a slot in order, and the
// slot goes to the latest copy. This depends on the tables alone, so two recoveries agree.
type tables map[cluster.ShardID]*table

// claim has a shard own some slots, with whatever it holds of them.
type claim struct {
	// rows holds the slots, each as the shard must still have it.
	rows map[cluster.Slot]slotState
	// as is what they become. Its generation is above any that gateways may hold versions of, and its
	// floor is the highest that any shard remembers (I5).
	as slotState
}

// settlement is what the tables call for after a shard's recovery.
type settlement struct {
	heirs  [cluster.Slots]cluster.ShardID
	claims map[cluster.ShardID]claim
	// lost counts the slots of which no shard has a whole copy.
	lost int
}

func (ts tables) afterRecovery(recovered cluster.ShardID) settlement {
	var latest [cluster.Slots]uint32
	as := slotState{tenure: owned}
	for _, t := range ts {
		for slot, s := range t.slots {
			latest[slot], as.watermark = max(latest[slot], s.generation), as.watermark.Max(s.watermark)
		}
	}
	as.generation = slices.Max(latest[:]) + recoveryLeap

	result, ids := settlement{claims: map[cluster.ShardID]claim{}}, slices.Sorted(maps.Keys(ts))
	for slot := range cluster.Slot(cluster.Slots) {
		heir := slices.MaxFunc(ids, func(a, b cluster.ShardID) int {
			return slices.Compare(ts[a].slots[slot].standing(), ts[b].slots[slot].standing())
		})
		s := ts[heir].slots[slot]
		result.heirs[slot] = heir
		// A frozen slot is on its way, unless it has already been taken once, or may have been.
		onItsWay := s.tenure == frozen && s.peer != recovered && s.generation == latest[slot]
		if heir != recovered && (s.tenure == owned || onItsWay) {
			continue
		}
		if s.tenure != owned && s.tenure != frozen {
			result.lost++
		}
		if result.claims[heir].rows == nil {
			result.claims[heir] = claim{rows: map[cluster.Slot]slotState{}, as: as}
		}
		result.claims[heir].rows[slot] = s
	}
	return result
}

// standing orders the rows of one slot: whole copies before the rest, and then the latest.
func (s slotState) standing() []uint32 {
	switch s.tenure {
	case owned, frozen:
		return []uint32{1, s.generation}
	case arriving:
		return []uint32{0, s.generation, 1}
	default:
		return []uint32{0, s.generation}
	}
}

// same reports whether no slot has changed hands between two moments.
func (ts tables) same(other tables) bool {
	return maps.EqualFunc(ts, other, func(a, b *table) bool {
		return slices.EqualFunc(a.slots[:], b.slots[:], slotState.same)
	})
}

// whole fails if a table names a shard that has none here.
func (ts tables) whole() error {
	for _, t := range ts {
		for _, s := range t.slots {
			if s.peer != 0 && ts[s.peer] == nil {
				return fmt.Errorf("this node has not heard of shard %d", s.peer)
			}
		}
	}
	return nil
}

// apply fails unless the shard is as the claim found it. A move may be writing to the slots, so it ends.
func (c claim) apply(e *tableEdit) error {
	for slot, s := range c.rows {
		if !e.slots[slot].same(s) {
			return errOvertaken
		}
	}
	e.dropMove()
	for slot := range c.rows {
		watermark := e.slots[slot].watermark.Max(c.as.watermark)
		e.slots[slot] = slotState{tenure: owned, generation: c.as.generation, watermark: watermark}
	}
	return nil
}

// claimRequest is a claim, with its rows in a list.
type claimRequest struct {
	as   slotState
	rows []claimedRow
}

type claimedRow struct {
	slot  cluster.Slot
	state slotState
}

func (r *claimRequest) fields(c *message.Codec) {
	message.Embed(c, 1, r.as.fields)
	message.List(c, 2, &r.rows, func(row *claimedRow, c *message.Codec) {
		message.Int(c, 1, &row.slot)
		message.Embed(c, 2, row.state.fields)
	})
}

func (c claim) encode() []byte {
	req := claimRequest{as: c.as}
	for slot, s := range c.rows {
		req.rows = append(req.rows, claimedRow{slot, s})
	}
	return message.Encode(req.fields)
}

func decodeClaim(body []byte) (claim, error) {
	var req claimRequest
	err := message.Decode(body, req.fields)
	c := claim{as: req.as, rows: map[cluster.Slot]slotState{}}
	for _, row := range req.rows {
		c.rows[row.slot%cluster.Slots] = row.state
	}
	return c, err
}
