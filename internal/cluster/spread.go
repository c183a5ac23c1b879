package cluster

import (
	"cmp"
	"slices"
)

// PackNodes returns the nodes that take new packs and hints, in order of id.
func (s *State) PackNodes() []Node { return s.Working(RolePacks) }

// Working returns the nodes that take new work in a role, in order of id.
func (s *State) Working(role Roles) []Node {
	var nodes []Node
	for _, n := range s.Nodes {
		if n.Roles&role != 0 && !n.Leaving && !n.Dead {
			nodes = append(nodes, n)
		}
	}
	slices.SortFunc(nodes, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
	return nodes
}

// Rank returns at most limit of the nodes, in an order that the seed decides (rendezvous hashing),
// with zones taking turns. A node that comes or goes changes few rankings.
func Rank(nodes []Node, seed uint64, limit int) []Node {
	type entry struct {
		node, turn int
		score      uint64
	}
	entries := make([]entry, len(nodes))
	for i, n := range nodes {
		entries[i] = entry{node: i, score: mix(mix(seed) + uint64(n.ID))}
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.score, b.score) })
	turns := map[string]int{}
	for i, e := range entries {
		entries[i].turn = turns[nodes[e.node].Zone]
		turns[nodes[e.node].Zone]++
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.turn, b.turn) })

	ranked := make([]Node, min(limit, len(nodes)))
	for i := range ranked {
		ranked[i] = nodes[entries[i].node]
	}
	return ranked
}

// mix is the SplitMix64 scrambler. Hints are placed by it, so it must never change.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
