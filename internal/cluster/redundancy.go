package cluster

import (
	"maps"
	"math/bits"
)

// RedundancyCheck is the proof, finished or under way, that every pack is placed as the present topology
// requires. A pack has enough copies in enough zones when it is written (I2), but only by the nodes
// that its writer knew. So each change of topology begins a new check, in three steps:
//
//  1. The controller waits until every node knows of the change, and then advances the epoch. Packs of
//     that epoch and later are placed under the new topology.
//  2. It raises the pack watermarks to that epoch, and publishes it as Fence. An earlier pack can now
//     come to be named only if a write lease names it already (I5).
//  3. Each shard's maintenance owner repairs the earlier packs. It strikes a slot off Pending when one scan
//     of the shard finds no such lease there, and every such pack on enough nodes in enough zones.
//
// The zero RedundancyCheck is finished, as befits a cluster that has no packs.
type RedundancyCheck struct {
	// Since tells one check from another. It is the revision from which this one began.
	Since int64
	// Fence is zero until step 2 is over.
	Fence   Epoch
	Pending SlotSet
}

// Done reports whether the proof is complete.
func (c RedundancyCheck) Done() bool { return c.Pending == SlotSet{} }

// BeginRedundancyCheck discards what has been shown. It is for a State that is being edited.
func (s *State) BeginRedundancyCheck() {
	if len(s.Shards) == 0 {
		return
	}
	s.Redundancy = RedundancyCheck{Since: s.Revision}
	for slot := range Slot(Slots) {
		s.Redundancy.Pending.Add(slot)
	}
}

// SameTopology reports whether two States have the same nodes, as far as placing a pack is concerned.
func (s *State) SameTopology(other *State) bool {
	return maps.EqualFunc(s.Nodes, other.Nodes, func(a, b Node) bool {
		return a.Zone == b.Zone && a.Roles == b.Roles && a.Leaving == b.Leaving && a.Dead == b.Dead
	})
}

// CheckProgress is what the maintenance owners last saw of the packs that a RedundancyCheck is about.
type CheckProgress struct {
	Packs int64 `json:"packs"`
	// Short packs have yet to be shown to have enough copies.
	Short int64 `json:"short_packs"`
}

// SlotSet is a set of slots.
type SlotSet [Slots / 64]uint64

// Add puts a slot in the set.
func (s *SlotSet) Add(slot Slot) { s[slot/64] |= 1 << (slot % 64) }

// Remove takes a slot out of the set.
func (s *SlotSet) Remove(slot Slot) { s[slot/64] &^= 1 << (slot % 64) }

// Has reports whether a slot is in the set.
func (s *SlotSet) Has(slot Slot) bool { return s[slot/64]&(1<<(slot%64)) != 0 }

// Len counts the slots in the set.
func (s *SlotSet) Len() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}
