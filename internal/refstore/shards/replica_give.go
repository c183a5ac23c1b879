package shards

import (
	"context"

	"coppice.dev/coppice/internal/wire"
)

// serveFollow sends a destination the swaps made since its copy.
func (r *replica) serveFollow(ctx context.Context, in *wire.Reader, out *wire.Writer) error {
	req := readScanRequest(in)
	if err := in.Done(); err != nil {
		return err
	}
	r.pins.hold(req.since)
	return r.lookNow(ctx, lengthy, func(v view) error {
		p, err := r.changes(v, req)
		if err == nil {
			p.write(out)
		}
		return err
	})
}

// serveFreeze stops serving all the slots of a transfer, or none, and reports their last floors.
func (r *replica) serveFreeze(ctx context.Context, in *wire.Reader, out *wire.Writer) error {
	t, err := readTransfer(in)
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
		last.write(out)
	}
	return err
}
