package cluster

import (
	"encoding/binary"
	"math/bits"
)

// SlotSet is a set of slots.
type SlotSet [Slots / 64]uint64

// AllSlots returns the set of every slot.
func AllSlots() (all SlotSet) {
	for i := range all {
		all[i] = ^uint64(0)
	}
	return all
}

// All yields the slots of the set, in order.
func (s *SlotSet) All(yield func(Slot) bool) {
	for slot := range Slot(Slots) {
		if s.Has(slot) && !yield(slot) {
			return
		}
	}
}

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

// AddAll adds other to the set, and returns the slots that were new to it.
func (s *SlotSet) AddAll(other *SlotSet) (added SlotSet) {
	for i := range s {
		added[i] = other[i] &^ s[i]
		s[i] |= other[i]
	}
	return added
}

// Without returns the slots of the set that another lacks.
func (s *SlotSet) Without(other SlotSet) SlotSet { return other.AddAll(s) }

// And returns the slots that are in both sets.
func (s *SlotSet) And(other SlotSet) SlotSet { return s.Without(s.Without(other)) }

// SlotBits is the encoding of a SlotSet: a bit for each slot, the lowest first.
type SlotBits [Slots / 8]byte

// Bits encodes the set.
func (s *SlotSet) Bits() (encoded SlotBits) {
	for i, word := range s {
		binary.LittleEndian.PutUint64(encoded[8*i:], word)
	}
	return encoded
}

// Set is the inverse of Bits.
func (b *SlotBits) Set() (s SlotSet) {
	for i := range s {
		s[i] = binary.LittleEndian.Uint64(b[8*i:])
	}
	return s
}
