package cluster

// RedundancyCheck is the proof, finished or under way, that every pack is placed as the present topology
// requires. A pack has enough copies in enough zones when it is written (I2), but only by the nodes
// that its writer knew. So a change of topology that asks for more, or takes a node away, begins a new check, in three steps:
//
//  1. The controller waits until every node knows of the change, and then advances the epoch. Packs of
//     that epoch and later are placed under the new topology.
//  2. It raises the pack watermarks to that epoch, and publishes it as Fence. An earlier pack can now
//     come to be named only if a write lease names it already (I5).
//  3. Each shard's maintenance owner repairs the earlier packs. It strikes a slot off Pending when one census
//     of the shard finds no such lease there, and every such pack on enough nodes in enough zones.
//
// A move of members or slots takes the same steps, to drop the former keepers (keepers.go). Health does not wait for that, since
// they still count.
//
// The zero RedundancyCheck is finished, as befits a cluster that has no packs.
type RedundancyCheck struct {
	// Since tells one check from another. It is the revision from which this one began.
	Since int64
	// Fence is zero until step 2 is over.
	Fence   Epoch
	Pending SlotSet
	// Former has, for each node, the slots that it keeps though it is no member of their shard.
	Former map[NodeID]SlotSet `json:",omitempty"`
}

// Awaited returns the slots that have yet to pass the last step, for either reason.
func (c *RedundancyCheck) Awaited() SlotSet {
	slots := c.Moving()
	slots.AddAll(&c.Pending)
	return slots
}

// Done reports whether the proof is complete.
func (c RedundancyCheck) Done() bool { return c.Pending == SlotSet{} }

// BeginRedundancyCheck discards what has been shown. It is for a State that is being edited.
func (s *State) BeginRedundancyCheck() {
	if len(s.Shards) == 0 {
		return
	}
	s.Redundancy.Since, s.Redundancy.Fence, s.Redundancy.Pending = s.Revision, 0, AllSlots()
}

// Attestation is a maintenance owner's word that some slots have passed the last step of one check.
type Attestation struct {
	Since int64
	// Slots have enough copies, and Moved have all theirs on their members.
	Slots, Moved SlotSet
}

// StrikeOff takes an Attestation, unless that is for another check.
func (c *RedundancyCheck) StrikeOff(word Attestation) {
	if word.Since == c.Since {
		c.Pending = c.Pending.Without(word.Slots)
		c.dropFormer(word.Moved)
	}
}

// UnsettlesPacksOf reports whether a pack that was well placed in an earlier State may not be in this one. A node that joins
// does that only if it lets packs have more copies or zones, and one that has been drained never does.
func (s *State) UnsettlesPacksOf(earlier *State) bool {
	for id, was := range earlier.Nodes {
		is, stays := s.Nodes[id]
		drained := was.Leaving && !stays
		if !drained && is.place() != was.place() {
			return true
		}
	}
	return s.MinZones() > earlier.MinZones() || s.Copies() > earlier.Copies()
}

// place is all that counts of a node in placing a pack.
func (n Node) place() Node {
	return Node{Zone: n.Zone, Roles: n.Roles, Leaving: n.Leaving, Dead: n.Dead}
}

// Copies is how many each pack can have.
func (s *State) Copies() int { return min(s.Replicas, max(1, len(s.PackNodes()))) }

// CheckProgress is what the maintenance owners last saw of the packs that a RedundancyCheck is about.
type CheckProgress struct {
	Packs int64 `json:"packs"`
	// Short packs have yet to be shown to have enough copies.
	Short int64 `json:"short_packs"`
}

// RebuildProgress is how far a node that has started has got with its own packs.
type RebuildProgress struct {
	SlotsDone int64 `json:"slots_done"`
	Slots     int64 `json:"slots"`
	Fetched   int64 `json:"fetched_packs"`
}
