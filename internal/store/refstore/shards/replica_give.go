package shards

import (
	"context"
)

// serveFollow sends a destination the swaps made since its copy.
func (r *replica) serveFollow(ctx context.Context, in []byte, out *response) error {
	req, err := decodeScanRequest(in)
	if err != nil {
		return err
	}
	r.pins.hold(req.since)
	return r.lookNow(ctx, lengthy, func(v view) error {
		p, err := r.changes(v, req)
		if err == nil {
			out.setPage(p)
		}
		return err
	})
}

// serveFreeze stops serving all the slots of a transfer, or none, and reports their last floors.
func (r *replica) serveFreeze(ctx context.Context, in []byte, out *response) error {
	t, err := decodeTransfer(in)
	if err != nil {
		return err
	}
	last, err := r.editTable(ctx, func(v view, e *tableEdit) error {
		if !t.possible(v.table) {
			return errSlotsGone
		}
		for slot := range t.Slots {
			e.slots[slot].tenure, e.slots[slot].peer = frozen, t.To
		}
		return nil
	})
	if err == nil {
		out.setBody(last.reply().fields)
	}
	return err
}
