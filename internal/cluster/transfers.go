package cluster

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// transferSlots bounds one migration. Each migration scans its source, and pauses all its slots at once.
	transferSlots = 128
	// maxTransfers bounds those of one step. A listing of all shards begins again if any slot changes hands meanwhile.
	maxTransfers = 32
)

// Transfer is some slots that should migrate from one shard to another.
type Transfer struct {
	From, To ShardID
	Slots    []Slot
}

// NextTransfers is one step toward spreading the slots evenly over the active shards. It pairs the shards that have most slots to
// spare with those most in want, each at most once. Larger shards get the odd slots, so that no slot migrates needlessly.
func NextTransfers(owners *[Slots]ShardID, active []ShardID) (transfers []Transfer) {
	if len(active) == 0 {
		return nil
	}
	owned := map[ShardID][]Slot{}
	for _, id := range active {
		owned[id] = nil
	}
	for slot, id := range owners {
		owned[id] = append(owned[id], Slot(slot))
	}
	ids := slices.SortedFunc(maps.Keys(owned), func(a, b ShardID) int { return cmp.Or(len(owned[b])-len(owned[a]), cmp.Compare(a, b)) })
	surplus, rank := map[ShardID]int{}, 0
	for _, id := range ids {
		if surplus[id] = len(owned[id]); slices.Contains(active, id) {
			surplus[id] -= (Slots + len(active) - 1 - rank) / len(active)
			rank++
		}
	}
	slices.SortStableFunc(ids, func(a, b ShardID) int { return surplus[b] - surplus[a] })
	for i := range min(len(ids)/2, maxTransfers) {
		from, to := ids[i], ids[len(ids)-1-i]
		if count := min(surplus[from], -surplus[to], transferSlots); count > 0 {
			transfers = append(transfers, Transfer{from, to, owned[from][:count]})
		}
	}
	return transfers
}

// FoundedShards returns those that may take slots, in order of id.
func (s *State) FoundedShards() []ShardID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Shards)), func(id ShardID) bool { return !s.Shards[id].Founded })
}

// plannedOwners returns what Owners will be once no transfer is left.
func (s *State) plannedOwners() *[Slots]ShardID {
	owners, active := s.Owners, s.FoundedShards()
	for {
		transfers := NextTransfers(&owners, active)
		if len(transfers) == 0 {
			return &owners
		}
		for _, t := range transfers {
			for _, slot := range t.Slots {
				owners[slot] = t.To
			}
		}
	}
}

func (s *State) hasEvenShards() bool {
	slots := map[ShardID]int{}
	for id := range s.Shards {
		slots[id] = 0
	}
	for _, id := range s.Owners {
		slots[id]++
	}
	counts := slices.Collect(maps.Values(slots))
	return slices.Max(counts)-slices.Min(counts) <= 2
}
