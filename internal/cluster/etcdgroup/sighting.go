package etcdgroup

import "cmp"

// Sighting is a committed entry that some node has heard of. No member can tell that its own disk is old, but a witness may.
type Sighting struct {
	Term, Index uint64
}

// SightingOfRecovery stands for the start of a recovery epoch.
func SightingOfRecovery(epoch uint64) Sighting { return Sighting{Term: epoch << electionBits} }

// Compare says which sighting is of the later entry.
func (s Sighting) Compare(other Sighting) int {
	return cmp.Or(cmp.Compare(s.Term, other.Term), cmp.Compare(s.Index, other.Index))
}

// Sighting returns the last entry that this member knows to be committed. That is no earlier than any which it has applied.
func (s *Server) Sighting() Sighting {
	_, last := s.e.commits.get()
	return Sighting(last)
}

// Holds reports whether an entry is among those that this member knows to be committed. That of a fork is not.
func (s *Server) Holds(entry Sighting) bool {
	terms, last := s.e.commits.get()
	return Progress{Terms: terms, Committed: last}.holds(entryID(entry))
}

// Sightings is the last place at which a node has seen each shard. It is stored, so that a power cut leaves witnesses.
type Sightings map[Group]Sighting

// ReadSightings returns none if the file is missing or damaged.
func ReadSightings(path string) Sightings {
	stored, _ := readChecked[Sightings](path)
	return stored
}

// Write replaces the file in one step.
func (s Sightings) Write(path string) error { return writeChecked(path, s) }

// Lack reports whether the voters within reach lack an entry that was seen. The best log of any sound majority has every one.
func (s Reports) Lack(seen Sighting) bool {
	if epoch := recoveryEpoch(seen.Term); seen.Index == 0 || epoch != s.membership().RecoveryEpoch {
		return s.predate(epoch)
	}
	return s.watermark().Log.compare(entryID(seen)) < 0
}
