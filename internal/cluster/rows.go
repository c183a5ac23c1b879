package cluster

import (
	"maps"
	"slices"
)

// Rows says where package owners keeps each owner's rows. Writers keep every layout, and readers believe one.
type Rows struct {
	// Layouts is oldest first. It has more than one only while the rows move.
	Layouts []RowLayout `json:",omitempty"`
	// Read is the ID of the layout that readers may believe, or zero.
	Read Epoch `json:",omitempty"`
	// Unbuilt are the repositories that a restore has filled, and that have no rows yet.
	Unbuilt []RepoID `json:",omitempty"`
}

// RowLayout is the slots' failure domains as they once were. It places the copies of a row in different ones.
type RowLayout struct {
	// ID is an epoch, so it never recurs.
	ID Epoch
	// Domains numbers each slot's, from 0 up to Count. A cluster with one domain keeps no rows, and its layout has none.
	Domains []uint16 `json:",omitempty"`
	Count   int      `json:",omitempty"`
	// Void says that a recovery may have taken the rows or the refs back in time.
	Void bool `json:",omitempty"`
	// OneSpare says of a layout with two domains that no node of release 0.5 has used it.
	OneSpare bool `json:",omitempty"`
}

// HasSpare reports whether a spare may stand in for a home. With two domains, release 0.5 has a spare in each, and so reads or
// writes in either domain alone. Only one that uses both homes is sure to meet it.
func (l *RowLayout) HasSpare() bool { return l.Count > 2 || l.OneSpare }

// SetOldestRelease changes OldestRelease, and all that rests on it.
func (s *State) SetOldestRelease(release int) {
	s.OldestRelease = release
	for i := range s.Rows.Layouts {
		s.Rows.Layouts[i].OneSpare = s.Rows.Layouts[i].OneSpare && release > 0
	}
}

// Layout returns the one that has an ID, or nil.
func (r *Rows) Layout(id Epoch) *RowLayout {
	if at := slices.IndexFunc(r.Layouts, func(l RowLayout) bool { return l.ID == id }); at >= 0 {
		return &r.Layouts[at]
	}
	return nil
}

// Readable returns the layout from which a repository's rows may be read, or nil.
func (r *Rows) Readable(repo RepoID) *RowLayout {
	if l := r.Layout(r.Read); l != nil && l.Count > 0 && !slices.Contains(r.Unbuilt, repo) {
		return l
	}
	return nil
}

// Newest returns the layout that the rows are in, or are moving to. It is zero if there has been none.
func (r *Rows) Newest() RowLayout {
	if len(r.Layouts) == 0 {
		return RowLayout{}
	}
	return r.Layouts[len(r.Layouts)-1]
}

// Void stops every reader until a new layout has been built. Writers go on, since some readers may not have heard.
func (r *Rows) Void() {
	r.Read = 0
	for i := range r.Layouts {
		r.Layouts[i].Void = r.Layouts[i].Count > 0
	}
}

// DueRowLayout returns a layout without its ID, if the rows should move to that. They wait for slots that are moving, if they can.
func (s *State) DueRowLayout() (_ RowLayout, isDue bool) {
	wanted, newest := s.RowLayout(), s.Rows.Newest()
	fits := slices.Equal(wanted.Domains, newest.Domains) && wanted.OneSpare == newest.OneSpare
	return wanted, newest.Void || !fits && s.hasEvenShards()
}

// RowsAreBuilt reports whether the rows are where they should be.
func (s *State) RowsAreBuilt() bool {
	_, isDue := s.DueRowLayout()
	isRead := s.Rows.Read == s.Rows.Newest().ID && len(s.Rows.Unbuilt) == 0
	return !isDue && (isRead || s.Rows.Newest().Count == 0)
}

// RowLayout returns the failure domains as they are now. A shard is in the domain of the first with which it shares a majority, since
// the two can go down together.
func (s *State) RowLayout() RowLayout {
	layout, domainOf, founders := RowLayout{Domains: make([]uint16, Slots)}, map[ShardID]int{}, map[NodeID][]int{}
	for slot, shard := range s.Owners {
		if _, known := domainOf[shard]; !known {
			members := s.Shards[shard].Members
			domainOf[shard] = sharedDomain(members, founders, layout.Count)
			if domainOf[shard] == layout.Count {
				for _, member := range members {
					founders[member] = append(founders[member], layout.Count)
				}
				layout.Count++
			}
		}
		layout.Domains[slot] = uint16(domainOf[shard])
	}
	if layout.Count < 2 {
		return RowLayout{}
	}
	layout.OneSpare = layout.Count == 2 && s.OldestRelease > 0
	return layout
}

// sharedDomain returns the first domain whose first shard has most of some members, or else next.
func sharedDomain(members []NodeID, founders map[NodeID][]int, next int) int {
	shared := map[int]int{}
	for _, member := range members {
		for _, domain := range founders[member] {
			if shared[domain]++; shared[domain] > len(members)/2 {
				next = min(next, domain)
			}
		}
	}
	return next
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
