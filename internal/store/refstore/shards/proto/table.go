package proto

import (
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wire"
)

// SlotState is what a shard holds of one slot. A migration changes it at both ends:
//
//	source:        Owned -----> Frozen -----> Stale -> Elsewhere
//	destination:   Arriving ---------> Owned
//
// The destination owns the slot only after the source has frozen it, and only a recovery thaws a slot, so a slot
// never has two owners.
type SlotState byte

// The states of a slot.
const (
	// Elsewhere: the shard holds nothing of the slot.
	Elsewhere SlotState = iota
	// Arriving: it holds part of a copy.
	Arriving
	// Owned: it alone reads and writes the slot.
	Owned
	// Frozen: it holds the slot's last state, which only the peer may take, until all the peer's members have.
	Frozen
	// Stale: it holds leftovers, to be purged.
	Stale
)

// SlotRow is one row of a table.
type SlotRow struct {
	State SlotState
	// Generation rises when the slot migrates, or its shard is recovered.
	Generation uint32
	// Peer is whom to ask for a slot that is not owned, or zero if the shard has no idea.
	Peer      cluster.ShardID
	Watermark refstore.Fence
}

func (s SlotRow) write(w *wire.Writer) {
	w.Byte(byte(s.State))
	w.Uint(uint64(s.Generation))
	w.Uint(uint64(s.Peer))
	writeFence(w, s.Watermark)
}

func readSlotRow(r *wire.Reader) SlotRow {
	return SlotRow{SlotState(r.Byte()), uint32(r.Uint()), cluster.ShardID(r.Uint()), readFence(r)}
}

func writeFence(w *wire.Writer, f refstore.Fence) {
	w.Uint(uint64(f.Packs))
	w.Uint(uint64(f.Lines))
	w.Uint(uint64(f.Names))
	w.Uint(uint64(f.Clock))
	w.Uint(uint64(f.Tags))
	w.Uint(uint64(f.Rows))
	w.Int(f.Policy)
}

func readFence(r *wire.Reader) refstore.Fence {
	epoch := func() cluster.Epoch { return cluster.Epoch(r.Uint()) }
	f := refstore.Fence{Packs: epoch(), Lines: epoch(), Names: epoch(), Clock: epoch(), Tags: epoch(), Rows: epoch()}
	f.Policy = r.Int()
	return f
}

// Fields is a row as it is sent. The functions above are for a row as it is stored.
func (s *SlotRow) Fields(c *message.Codec) {
	message.Int(c, 1, &s.State)
	message.Int(c, 2, &s.Generation)
	message.Int(c, 3, &s.Peer)
	message.Nested(c, 4, &s.Watermark, fenceFields)
}

// Same reports whether two rows differ in their watermarks at most.
func (s SlotRow) Same(other SlotRow) bool {
	other.Watermark = s.Watermark
	return s == other
}

// Table is the slot table: a shard's record of every slot. It is the authority on ownership, and the catalog only
// says which shard to ask first. It is one etcd key, so a whole batch of reads or swaps checks ownership and
// watermarks with one comparison. It is immutable once decoded.
type Table struct {
	Slots [cluster.Slots]SlotRow
	// RecoveryEpoch rises each time that an operator recovers the shard from a minority.
	RecoveryEpoch uint64
	// NewestPeer is the highest Peer that a row has ever had.
	NewestPeer cluster.ShardID

	// Rev is the revision that wrote it, and the rest is derived from Slots.
	Rev     int64
	Owned   cluster.SlotSet
	Highest refstore.Fence
	// StableSince is a revision since which no slot has come or gone.
	StableSince int64
}

// Encode returns the table as it is stored.
func (t *Table) Encode() []byte {
	var w wire.Writer
	for _, s := range &t.Slots {
		s.write(&w)
	}
	w.Uint(t.RecoveryEpoch)
	w.Uint(uint64(t.NewestPeer))
	return w
}

// SameSlots reports whether two tables own the same generations of the same slots.
func (t *Table) SameSlots(other *Table) bool {
	for slot, s := range &t.Slots {
		if s.State == Owned && s.Generation != other.Slots[slot].Generation {
			return false
		}
	}
	return t.Owned == other.Owned
}

// DecodeTable undoes Encode, and fills in Owned and Highest.
func DecodeTable(b []byte) (*Table, error) {
	r, t := wire.NewReader(b), new(Table)
	for slot := range &t.Slots {
		s := readSlotRow(r)
		t.Slots[slot], t.Highest = s, t.Highest.Max(s.Watermark)
	}
	t.Owned = t.With(Owned)
	t.RecoveryEpoch, t.NewestPeer = r.Uint(), cluster.ShardID(r.Uint())
	return t, r.Err()
}

// With returns the slots that have the given state.
func (t *Table) With(want SlotState) cluster.SlotSet {
	var set cluster.SlotSet
	for slot, s := range &t.Slots {
		if s.State == want {
			set.Add(cluster.Slot(slot))
		}
	}
	return set
}

// SlotSetFields is the schema of a message that is a set of slots.
func SlotSetFields(s *cluster.SlotSet) message.Fields {
	return func(c *message.Codec) { slotsField(c, 1, s) }
}

func slotsField(c *message.Codec, n message.Number, s *cluster.SlotSet) {
	encoded := s.Bits()
	message.Fixed(c, n, encoded[:])
	if decoded := encoded.Set(); decoded != *s { // Others may be reading a set that is only encoded.
		*s = decoded
	}
}
