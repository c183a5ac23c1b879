package cluster

import (
	"maps"
	"slices"
)

// The record of a small pack lists no nodes. It says that the pack is on its shard, and the catalog lists the *keepers* of each
// slot: the members of its shard, and the former ones that may have packs which those lack. So a move changes no record:
//
//	                                          members    former
//	at first                                  A B C
//	a member moves, and a check begins        D B C      A
//	D is shown to have the earlier packs      D B C
//
// It is the same when a slot moves to another shard. test/model/keepers.pml checks this.

// MembersOf returns the members of the shard that owns a slot. The caller must not change them.
func (s *State) MembersOf(slot Slot) []NodeID { return slices.Clip(s.Shards[s.Owners[slot]].Members) }

// Keepers returns those of a slot, the members first. The caller must not change them.
func (s *State) Keepers(slot Slot) []NodeID {
	keepers := s.MembersOf(slot)
	members := len(keepers)
	for id, slots := range s.Redundancy.Former {
		if slots.Has(slot) {
			keepers = append(keepers, id)
		}
	}
	slices.Sort(keepers[members:])
	return keepers
}

// KeptBy returns the slots of which a node is a keeper.
func (s *State) KeptBy(id NodeID) SlotSet {
	slots := s.Redundancy.Former[id]
	for slot := range Slot(Slots) {
		if slices.Contains(s.MembersOf(slot), id) {
			slots.Add(slot)
		}
	}
	return slots
}

// KeepFormerMembers lists the members that slots had in an earlier State, and have no longer. It is for a State that is being edited.
func (s *State) KeepFormerMembers(earlier *State) {
	former, moved := map[NodeID]SlotSet{}, false
	for slot := range Slot(Slots) {
		members := s.MembersOf(slot)
		was := earlier.MembersOf(slot)
		moved = moved || len(was) > 0 && !slices.Equal(was, members)
		for _, id := range slices.Concat(was, s.Keepers(slot)) {
			if !slices.Contains(members, id) {
				slots := former[id]
				slots.Add(slot)
				former[id] = slots
			}
		}
	}
	if moved {
		s.Redundancy.Since, s.Redundancy.Fence, s.Redundancy.Former = s.Revision, 0, former
	}
}

// Moving returns the slots that have former keepers.
func (c *RedundancyCheck) Moving() (moving SlotSet) {
	for _, slots := range c.Former {
		moving.AddAll(&slots)
	}
	return moving
}

func (c *RedundancyCheck) dropFormer(moved SlotSet) {
	for id, slots := range c.Former {
		c.Former[id] = slots.Without(moved)
	}
	maps.DeleteFunc(c.Former, func(_ NodeID, slots SlotSet) bool { return slots == SlotSet{} })
}
