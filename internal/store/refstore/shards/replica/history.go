package replica

import (
	"bytes"
	"context"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// maxHistoryBytes bounds an answer (I7).
const maxHistoryBytes = 8 << 20

// serveHistory answers with every state that a key has been given since some place in the log. It fails with ErrCompacted
// if that log is gone, or is not the whole story because the shard has been recovered, or the slot has moved unfollowed.
func (r *replica) serveHistory(_ context.Context, in []byte, out *proto.Response) error {
	var req proto.HistoryRequest
	if err := message.Decode(in, req.Fields); err != nil {
		return err
	}
	return r.withSnapshot(lengthy, 0, func(v snapshot) error {
		var reply proto.HistoryReply
		var err error
		since, key, size := req.Since.Rev, proto.EncodeKey(req.Key), 0
		if req.Arrival.State == proto.Arriving {
			since, err = r.lastArriving(v, req.Key.Slot(), req.Arrival)
		} else {
			reply.Left, err = r.departure(v, req)
		}
		for since < v.rev && err == nil {
			since, err = r.readLog(v, since, func(c change) error {
				if c.task || !bytes.Equal(c.key, key) {
					return nil
				}
				if size += len(c.value); size > maxHistoryBytes {
					return proto.ErrCompacted
				}
				e, err := c.entry(0)
				reply.Entries = append(reply.Entries, e)
				return err
			})
		}
		if err == nil {
			out.SetBody(reply.Fields)
		}
		return err
	})
}

// departure returns the row of a slot that has left since a request's place, or none if it has stayed.
func (r *replica) departure(v snapshot, req proto.HistoryRequest) (none proto.SlotRow, _ error) {
	sameLog := req.Since.RecoveryEpoch == v.table.RecoveryEpoch && req.Since.Rev <= v.rev
	if !sameLog || req.Since.Rev == 0 {
		return none, proto.ErrCompacted
	}
	earlier, err := r.tableAt(v.at(req.Since.Rev))
	if err != nil {
		return none, err
	}
	then, now := earlier.Slots[req.Key.Slot()], v.table.Slots[req.Key.Slot()]
	isAway := now.State != proto.Owned && now.State != proto.Arriving && now.Peer != 0
	wasHere := then.State == proto.Owned || then.State == proto.Frozen
	leftOnce := wasHere && isAway && now.Generation == then.Generation
	switch {
	case now.State == proto.Owned && now.Same(then):
		return none, nil
	case leftOnce && req.Follows:
		return now, nil
	}
	return none, proto.ErrCompacted
}

// lastArriving returns the last revision before a slot came by some migration, provided that it has not moved again. A shard
// that has ever been recovered may have owned the slot, and forgotten that.
func (r *replica) lastArriving(v snapshot, slot cluster.Slot, arrival proto.SlotRow) (rev int64, err error) {
	table, arrived := v.table, proto.SlotRow{State: proto.Owned, Generation: arrival.Generation + 1}
	for rev = v.rev; table.Slots[slot].Same(arrived); {
		rev = table.Rev - 1
		if table, err = r.tableAt(v.at(rev)); err != nil {
			return 0, err
		}
	}
	if r.recoveryEpoch() != 0 || !table.Slots[slot].Same(arrival) {
		return 0, proto.ErrCompacted
	}
	return rev, nil
}
