package replica

import (
	"fmt"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// inquireRequest names the recovered shard that asks, and the watermarks that its recovery calls for.
type inquireRequest struct {
	recovered cluster.ShardID
	raise     proto.RaiseRequest
}

func (r *inquireRequest) fields(c *message.Codec) {
	message.Int(c, 1, &r.recovered)
	message.Embed(c, 2, r.raise.Fields)
}

// recoveryLeap is more generations than the lost ends of some shards' logs could have given a slot.
const recoveryLeap = 64

// slotTables is every shard's table at one moment.
//
// A recovery sets a shard back to any earlier point of its log, so it may own slots that it has since
// given away, or lack ones that it has since taken. Generations put the rows of a slot in order, and the
// slot goes to the latest copy. This depends on the tables alone, so two recoveries agree.
type slotTables map[cluster.ShardID]*proto.Table

// claim has a shard own some slots, with whatever it holds of them.
type claim struct {
	// rows holds the slots, each as the shard must still have it.
	rows map[cluster.Slot]proto.SlotRow
	// as is what they become. Its generation is above any that gateways may hold versions of, and its
	// watermark is the highest that any shard remembers (I5).
	as proto.SlotRow
}

// reassignment says who owns each slot after a shard's recovery, and what each shard must claim for that.
type reassignment struct {
	owners [cluster.Slots]cluster.ShardID
	claims map[cluster.ShardID]claim
	// lost counts the slots of which no shard has a complete copy.
	lost int
}

func (ts slotTables) afterRecovery(recovered cluster.ShardID) reassignment {
	var latest [cluster.Slots]uint32
	as := proto.SlotRow{State: proto.Owned}
	for _, t := range ts {
		for slot, s := range t.Slots {
			latest[slot], as.Watermark = max(latest[slot], s.Generation), as.Watermark.Max(s.Watermark)
		}
	}
	as.Generation = slices.Max(latest[:]) + recoveryLeap

	result, ids := reassignment{claims: map[cluster.ShardID]claim{}}, slices.Sorted(maps.Keys(ts))
	for slot := range cluster.Slot(cluster.Slots) {
		owner := slices.MaxFunc(ids, func(a, b cluster.ShardID) int {
			return slices.Compare(standing(ts[a].Slots[slot]), standing(ts[b].Slots[slot]))
		})
		s := ts[owner].Slots[slot]
		result.owners[slot] = owner
		// A frozen slot is on its way, unless it has already been taken once, or may have been.
		onItsWay := s.State == proto.Frozen && s.Peer != recovered && s.Generation == latest[slot]
		if owner != recovered && (s.State == proto.Owned || onItsWay) {
			continue
		}
		if s.State != proto.Owned && s.State != proto.Frozen {
			result.lost++
		}
		if result.claims[owner].rows == nil {
			result.claims[owner] = claim{rows: map[cluster.Slot]proto.SlotRow{}, as: as}
		}
		result.claims[owner].rows[slot] = s
	}
	return result
}

// standing orders the rows of one slot: complete copies before the rest, and then the latest.
func standing(s proto.SlotRow) []uint32 {
	switch s.State {
	case proto.Owned, proto.Frozen:
		return []uint32{1, s.Generation}
	case proto.Arriving:
		return []uint32{0, s.Generation, 1}
	default:
		return []uint32{0, s.Generation}
	}
}

// same reports whether no slot has changed hands between two moments.
func (ts slotTables) same(other slotTables) bool {
	return maps.EqualFunc(ts, other, func(a, b *proto.Table) bool {
		return slices.EqualFunc(a.Slots[:], b.Slots[:], proto.SlotRow.Same)
	})
}

// complete fails if a table names a shard that has none here.
func (ts slotTables) complete() error {
	for _, t := range ts {
		for _, s := range t.Slots {
			if s.Peer != 0 && ts[s.Peer] == nil {
				return fmt.Errorf("this node has not heard of shard %d", s.Peer)
			}
		}
	}
	return nil
}

// apply fails unless the shard is as the claim found it. A migration may be writing to the slots, so it ends.
func (c claim) apply(e *tableEdit) error {
	for slot, s := range c.rows {
		if !e.slots[slot].Same(s) {
			return errOvertaken
		}
	}
	e.dropMigration()
	for slot := range c.rows {
		watermark := e.slots[slot].Watermark.Max(c.as.Watermark)
		e.slots[slot] = proto.SlotRow{State: proto.Owned, Generation: c.as.Generation, Watermark: watermark}
	}
	return nil
}

// claimRequest is a claim, with its rows in a list.
type claimRequest struct {
	as   proto.SlotRow
	rows []claimedRow
}

type claimedRow struct {
	slot cluster.Slot
	row  proto.SlotRow
}

func (r *claimRequest) fields(c *message.Codec) {
	message.Embed(c, 1, r.as.Fields)
	message.List(c, 2, &r.rows, func(row *claimedRow, c *message.Codec) {
		message.Int(c, 1, &row.slot)
		message.Embed(c, 2, row.row.Fields)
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
	c := claim{as: req.as, rows: map[cluster.Slot]proto.SlotRow{}}
	for _, row := range req.rows {
		c.rows[row.slot%cluster.Slots] = row.row
	}
	return c, err
}
