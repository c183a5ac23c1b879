package shards

import (
	"context"
	"encoding/json"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/rpc"
	"coppice.dev/coppice/internal/wire"
)

// errSlotsGone means that a move can never succeed, because one of its slots has gone another way.
var errSlotsGone = rpc.NewError("the slots have moved elsewhere")

// transfer names a batch of slots, each with its generation at the source. A generation has one
// owner, once, so a late message about a transfer can affect no other.
type transfer struct {
	From, To cluster.ShardID
	Slots    map[cluster.Slot]uint32
}

func (t transfer) encode() []byte {
	b, _ := json.Marshal(t) // numbers cannot fail to encode
	return b
}

func readTransfer(in *wire.Reader) (t transfer, err error) {
	err = json.Unmarshal(in.Rest(), &t)
	for slot := range t.Slots {
		if slot >= cluster.Slots {
			return t, wire.ErrMalformed
		}
	}
	return t, err
}

func (t transfer) set() slotSet {
	var set slotSet
	for slot := range t.Slots {
		set.add(slot)
	}
	return set
}

// possible reports whether the source's table lets the transfer go on. Once false, it stays so.
func (t transfer) possible(source *table) bool {
	for slot, generation := range t.Slots {
		s := source.slots[slot]
		if s.generation != generation || s.tenure != owned && (s.tenure != frozen || s.peer != t.To) {
			return false
		}
	}
	return true
}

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

// serveRelease hears that the destination owns the slots, so that the copy here may go.
func (r *replica) serveRelease(ctx context.Context, in *wire.Reader, _ *wire.Writer) error {
	t, err := readTransfer(in)
	if err != nil {
		return err
	}
	defer r.wakeChores()
	_, err = r.editTable(ctx, func(_ view, e *tableEdit) error {
		for slot, generation := range t.Slots {
			if s := &e.slots[slot]; s.tenure == frozen && s.generation == generation && s.peer == t.To {
				s.tenure = stale
			}
		}
		return nil
	})
	return err
}
