package cluster

import "slices"

// placesPerName is two homes and a spare. With so many domains, no outage of one stops any user name.
const placesPerName = 3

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
	if s.hasEvenShards() {
		return wanted, newest.Void || !wanted.isLike(newest)
	}
	if planned, isAhead := s.layoutAhead(wanted); isAhead {
		return planned, newest.Void || !planned.isLike(newest)
	}
	return wanted, newest.Void
}

func (l *RowLayout) isLike(other RowLayout) bool {
	return slices.Equal(l.Domains, other.Domains) && l.OneSpare == other.OneSpare
}

// layoutAhead returns the layout that the slots are moving to, if they are in too few domains and will be in more. With that, each
// place is either where it was or where it will stay, so a new set of nodes that goes down takes one of a user name's at most.
func (s *State) layoutAhead(now RowLayout) (_ RowLayout, isAhead bool) {
	if now.Count >= placesPerName {
		return RowLayout{}, false
	}
	planned := s.layoutOf(s.plannedOwners())
	return planned, planned.Count > now.Count
}

// SlotsAwaitRows reports whether the rows have yet to go where the slots are about to.
func (s *State) SlotsAwaitRows() bool {
	_, isAhead := s.layoutAhead(s.RowLayout())
	return isAhead && !s.RowsAreBuilt()
}

// RowsAreBuilt reports whether the rows are where they should be.
func (s *State) RowsAreBuilt() bool {
	_, isDue := s.DueRowLayout()
	isRead := s.Rows.Read == s.Rows.Newest().ID && len(s.Rows.Unbuilt) == 0
	return !isDue && (isRead || s.Rows.Newest().Count == 0)
}

// RowLayout returns the failure domains as they are now.
func (s *State) RowLayout() RowLayout { return s.layoutOf(&s.Owners) }

func (s *State) layoutOf(owners *[Slots]ShardID) RowLayout {
	var shards [][]NodeID
	position := map[ShardID]int{}
	for _, id := range owners {
		if _, known := position[id]; !known {
			position[id], shards = len(shards), append(shards, s.Shards[id].Members)
		}
	}
	domains, count := domainsOf(shards)
	if count < 2 {
		return RowLayout{}
	}
	layout := RowLayout{Domains: make([]uint16, Slots), Count: count, OneSpare: count == 2 && s.OldestRelease > 0}
	for slot, id := range owners {
		layout.Domains[slot] = uint16(domains[position[id]])
	}
	return layout
}

// domainsOf numbers the domain of each of some shards, in order of first appearance. Two shards that share a majority can go down
// together, so they are in one. But a chain of such pairs joins domains only while enough are left: with fewer, one dead shard
// stops more user names than the chain does.
func domainsOf(shards [][]NodeID) (domains []int, count int) {
	var founders []int
	earlier := earlierTwins(shards)
	for i, twins := range earlier {
		if at := slices.IndexFunc(twins, func(twin int) bool { return slices.Contains(founders, twin) }); at >= 0 {
			domains = append(domains, domains[twins[at]])
		} else {
			domains, founders = append(domains, len(founders)), append(founders, i)
		}
	}
	count = len(founders)
	for i, twins := range earlier {
		for _, twin := range twins {
			kept, joined := min(domains[i], domains[twin]), max(domains[i], domains[twin])
			if kept == joined || count <= placesPerName {
				continue
			}
			count--
			for j, domain := range domains {
				if domain == joined {
					domains[j] = kept
				} else if domain > joined {
					domains[j]--
				}
			}
		}
	}
	return domains, count
}

// earlierTwins returns, for each of some shards, those before it that have most of its members, in order.
func earlierTwins(shards [][]NodeID) [][]int {
	twins, held := make([][]int, len(shards)), map[NodeID][]int{}
	for i, members := range shards {
		shared := map[int]int{}
		for _, member := range members {
			for _, other := range held[member] {
				if shared[other]++; shared[other] == len(members)/2+1 {
					twins[i] = append(twins[i], other)
				}
			}
			held[member] = append(held[member], i)
		}
		slices.Sort(twins[i])
	}
	return twins
}
