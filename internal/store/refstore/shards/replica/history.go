package replica

import (
	"bytes"
	"context"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// maxHistoryBytes bounds an answer (I7).
const maxHistoryBytes = 8 << 20

// serveHistory answers with every state that a key has been given since some place in the log. It fails with ErrCompacted
// if that log is gone, or is not the whole story because the slot has moved or the shard has been recovered.
func (r *replica) serveHistory(_ context.Context, in []byte, out *proto.Response) error {
	var req proto.HistoryRequest
	if err := message.Decode(in, req.Fields); err != nil {
		return err
	}
	return r.withSnapshot(lengthy, 0, func(v snapshot) error {
		since, slot := req.Since.Rev, req.Key.Slot()
		sameLog := req.Since.RecoveryEpoch == v.table.RecoveryEpoch && since <= v.rev
		if !sameLog || since == 0 {
			return proto.ErrCompacted
		}
		then, err := r.tableAt(v.at(since))
		if err != nil {
			return err
		}
		if !v.table.Owned.Has(slot) || !v.table.Slots[slot].Same(then.Slots[slot]) {
			return proto.ErrCompacted
		}
		page, key, size := new(proto.Page), proto.EncodeKey(req.Key), 0
		for since < v.rev && err == nil {
			since, err = r.readLog(v, since, func(c change) error {
				if !bytes.Equal(c.key, key) {
					return nil
				}
				if size += len(c.value); size > maxHistoryBytes {
					return proto.ErrCompacted
				}
				e, err := c.entry(0)
				page.Entries = append(page.Entries, e)
				return err
			})
		}
		out.SetPage(page)
		return err
	})
}
