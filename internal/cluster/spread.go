package cluster

import (
	"cmp"
	"maps"
	"slices"
)

// PackNodes returns the nodes that take new packs, in order of id.
func (s *State) PackNodes() []Node { return s.Working(RolePacks) }

// Works reports whether a node takes new work in a role.
func (n Node) Works(role Roles) bool { return n.Roles&role != 0 && !n.Leaving && !n.Dead }

// Working returns the nodes that take new work in a role, in order of id.
func (s *State) Working(role Roles) []Node {
	return slices.DeleteFunc(s.Staying(role), func(n Node) bool { return n.Dead })
}

// Staying returns the nodes of a role that no operator has removed, in order of id. Every rule on zones counts these, dead or
// not. A node that seems dead may only be cut off, and a minority that left it out would take itself for a majority.
func (s *State) Staying(role Roles) []Node {
	var nodes []Node
	for _, n := range s.Nodes {
		if n.Roles&role != 0 && !n.Leaving {
			nodes = append(nodes, n)
		}
	}
	slices.SortFunc(nodes, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
	return nodes
}

// ShardsInUse returns the shards, in order of id, but for any that has been added and is yet to be founded. That one has no
// slots, and may never answer.
func (s *State) ShardsInUse() []ShardID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Shards)), func(id ShardID) bool {
		return !s.Shards[id].Founded && !slices.Contains(s.Owners[:], id)
	})
}

// MinZones is how many zones a pack must be in, to outlast any minority of them (I2).
func (s *State) MinZones() int {
	zones := map[string]bool{}
	for _, n := range s.Staying(RolePacks) {
		zones[n.Zone] = true
	}
	return min(s.Replicas/2+1, (len(zones)+1)/2)
}

// CountZones counts the zones that some nodes are in.
func CountZones(nodes []Node) int { return zonesOf(nodes, func(n Node) string { return n.Zone }) }

// Zones is CountZones for nodes that are known by id.
func (s *State) Zones(ids []NodeID) int {
	return zonesOf(ids, func(id NodeID) string { return s.Nodes[id].Zone })
}

func zonesOf[T any](nodes []T, zone func(T) string) (count int) {
	for i, n := range nodes {
		if !slices.ContainsFunc(nodes[:i], func(earlier T) bool { return zone(earlier) == zone(n) }) {
			count++
		}
	}
	return count
}

// Rendezvous returns at most limit of the nodes, in an order that the seed decides (rendezvous hashing),
// with zones taking turns. A node that comes or goes changes few rankings.
func Rendezvous(nodes []Node, seed uint64, limit int) []Node {
	type entry struct {
		node, turn int
		score      uint64
	}
	byScore := func(a, b entry) int { return cmp.Compare(a.score, b.score) }
	// Only the first few of each zone can be in the result, which spares a large cluster a sort.
	zones := map[string][]entry{}
	for i := range nodes {
		e, best := entry{node: i, score: mix(mix(seed) + uint64(nodes[i].ID))}, zones[nodes[i].Zone]
		if len(best) < limit || limit > 0 && e.score < best[limit-1].score {
			at, _ := slices.BinarySearchFunc(best, e, byScore)
			zones[nodes[i].Zone] = slices.Insert(best[:min(len(best), limit-1)], at, e)
		}
	}
	var entries []entry
	for _, best := range zones {
		for turn, e := range best {
			entries = append(entries, entry{e.node, turn, e.score})
		}
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Or(cmp.Compare(a.turn, b.turn), byScore(a, b)) })

	ranked := make([]Node, min(limit, len(nodes)))
	for i := range ranked {
		ranked[i] = nodes[entries[i].node]
	}
	return ranked
}

// mix is the SplitMix64 scrambler. Nodes of two releases must rank alike, so it must never change.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
