package shards

import (
	"encoding/binary"
	"math/bits"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wire"
)

// tenure is how a shard stands to one slot. A move takes its source from owned through frozen and
// stale to elsewhere, and its destination through arriving to owned. The destination owns the slot
// only after the source has frozen it, and only a recovery thaws a slot, so there are never two owners.
type tenure byte

const (
	// elsewhere: the shard holds nothing of the slot.
	elsewhere tenure = iota
	// arriving: it holds part of a copy.
	arriving
	// owned: it alone reads and writes the slot.
	owned
	// frozen: it holds the slot's last state, which only the peer may take, until all the peer's members have.
	frozen
	// stale: it holds leftovers, to be purged.
	stale
)

// slotState is one row of a table.
type slotState struct {
	tenure tenure
	// generation rises when the slot moves, or its shard is recovered.
	generation uint32
	// peer is whom to ask for a slot that is not owned, or zero if the shard has no idea.
	peer      cluster.ShardID
	watermark refstore.Fence
}

func (s slotState) write(w *wire.Writer) {
	w.Byte(byte(s.tenure))
	w.Uint(uint64(s.generation))
	w.Uint(uint64(s.peer))
	writeFence(w, s.watermark)
}

func readSlotState(r *wire.Reader) slotState {
	return slotState{tenure(r.Byte()), uint32(r.Uint()), cluster.ShardID(r.Uint()), readFence(r)}
}

func writeFence(w *wire.Writer, f refstore.Fence) {
	w.Uint(uint64(f.Packs))
	w.Uint(uint64(f.Lines))
	w.Uint(uint64(f.Names))
	w.Uint(uint64(f.Clock))
	w.Uint(uint64(f.Tags))
	w.Int(f.Policy)
}

func readFence(r *wire.Reader) refstore.Fence {
	epoch := func() cluster.Epoch { return cluster.Epoch(r.Uint()) }
	return refstore.Fence{Packs: epoch(), Lines: epoch(), Names: epoch(), Clock: epoch(), Tags: epoch(), Policy: r.Int()}
}

// fields is a row as it is sent. The functions above are for a row as it is stored.
func (s *slotState) fields(c *message.Codec) {
	message.Int(c, 1, &s.tenure)
	message.Int(c, 2, &s.generation)
	message.Int(c, 3, &s.peer)
	message.Nested(c, 4, &s.watermark, fenceFields)
}

// same reports whether two rows differ in their floors at most.
func (s slotState) same(other slotState) bool {
	other.watermark = s.watermark
	return s == other
}

// table is a shard's word on every slot. It is one etcd key, so a whole batch of reads or swaps
// checks ownership and floors with one comparison. It is immutable once decoded.
type table struct {
	slots [cluster.Slots]slotState
	// era counts the times that an operator has recovered the shard from a minority.
	era uint64

	// rev is the revision that wrote it, and the rest is derived from slots.
	rev     int64
	owned   slotSet
	highest refstore.Fence
	// moved is a revision since which no slot has come or gone.
	moved int64
}

func (t *table) encode() []byte {
	var w wire.Writer
	for _, s := range &t.slots {
		s.write(&w)
	}
	if t.era > 0 {
		w.Uint(t.era)
	}
	return w
}

// sameSlots reports whether two tables own the same generations of the same slots.
func (t *table) sameSlots(other *table) bool {
	for slot, s := range &t.slots {
		if s.tenure == owned && s.generation != other.slots[slot].generation {
			return false
		}
	}
	return t.owned == other.owned
}

func decodeTable(b []byte) (*table, error) {
	r, t := wire.NewReader(b), new(table)
	for slot := range &t.slots {
		s := readSlotState(r)
		t.slots[slot], t.highest = s, t.highest.Max(s.watermark)
	}
	t.owned = t.with(owned)
	t.era, _ = binary.Uvarint(r.Rest())
	return t, r.Err()
}

// with returns the slots that have the given tenure.
func (t *table) with(want tenure) slotSet {
	var set slotSet
	for slot, s := range &t.slots {
		if s.tenure == want {
			set.add(cluster.Slot(slot))
		}
	}
	return set
}

// slotSet is a set of slots.
type slotSet [cluster.Slots / 8]byte

func (s *slotSet) add(slot cluster.Slot)      { s[slot/8] |= 1 << (slot % 8) }
func (s *slotSet) has(slot cluster.Slot) bool { return s[slot/8]&(1<<(slot%8)) != 0 }

func (s *slotSet) fields(c *message.Codec) { message.Fixed(c, 1, s[:]) }

func (s *slotSet) len() int {
	n := 0
	for _, b := range s {
		n += bits.OnesCount8(b)
	}
	return n
}

// claim adds other to the set, and returns the slots that were new to it.
func (s *slotSet) claim(other *slotSet) slotSet {
	var added slotSet
	for i := range s {
		added[i] = other[i] &^ s[i]
		s[i] |= other[i]
	}
	return added
}
