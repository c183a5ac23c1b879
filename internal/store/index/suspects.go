package index

import (
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
)

// suspects has, for each partition, the nodes that may have lost entries which they acknowledged: this node after a start or
// damage, an owner that says the same of itself, and an owner that has died. Every entry is on a quorum. So once this node
// has compared the partition with the other owners, nothing is lost unless the suspects and the absent owners make a quorum.
// If they do, it opens a gap.
//
// A node clears itself only after that, so of two that start together at least one suspects both.
type suspects struct {
	mu sync.Mutex
	on [partitions][]cluster.Node
}

func (s *suspects) add(on partition, nodes ...cluster.Node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.on[on] = joined(s.on[on], nodes)
}

func (s *suspects) of(on partition) []cluster.Node {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.on[on]
}

func (s *suspects) clear(on partition) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.on[on] = nil
}

func hasNode(nodes []cluster.Node, id cluster.NodeID) bool {
	return slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.ID == id })
}

// joined returns the nodes of two lists, once each, and changes neither list.
func joined(nodes, more []cluster.Node) []cluster.Node {
	for _, n := range more {
		if !hasNode(nodes, n.ID) {
			nodes = append(slices.Clip(nodes), n)
		}
	}
	return nodes
}

// mayHaveLost reports whether some entry may have been only on suspects and on absent owners. Absent owners alone lose nothing.
func (p *placement) mayHaveLost(suspected, absent []cluster.Node) bool {
	return len(suspected) > 0 && p.couldBeQuorum(joined(suspected, absent))
}

// hasTrustedDisk reports whether this node has all that it acknowledged before it started. A lone node's shards would have
// gone back with an old disk.
func (s *Server) hasTrustedDisk() bool {
	state := s.peers.placer.catalog.State()
	return (state.TrustDisks || len(state.Nodes) == 1) && s.table.wasReady()
}

func (s *Server) suspectSelf() {
	self := s.peers.placer.catalog.State().Nodes[s.peers.self]
	for on := range partition(partitions) {
		s.suspects.add(on, self)
	}
}

func (s *Server) isSuspect(on partition) bool {
	return s.damaged.Load() || hasNode(s.suspects.of(on), s.peers.self)
}

// inheritFrom notes the partitions that this node did not own in an earlier placement. If it owns one now, it has taken the
// place of a node whose entries it lacks, and so counts itself among the suspects. Others count it only if they suspect
// themselves, since nothing is lost by joins alone.
func (s *Server) inheritFrom(earlier *placement) {
	if s.peers.placer.catalog.State().LastRepo == 0 {
		return // A new cluster has no entries.
	}
	for on := range partition(partitions) {
		if !earlier.owns(s.peers.self, on) {
			s.inheriting[on].Store(true)
		}
	}
}

// doubts reports whether this node has yet to decide if a partition needs a gap.
func (s *Server) doubts(on partition) bool {
	return len(s.suspects.of(on)) > 0 || s.inheriting[on].Load()
}

// needsGap reports whether some entry may be on none of the nodes that this one has heard. A former owner may have been of
// the entry's quorum, so all the others count as absent.
func (s *Server) needsGap(p *placement, on partition, unheard []cluster.Node) bool {
	suspected := s.suspects.of(on)
	if s.inheriting[on].Load() && len(suspected)+len(unheard) > 0 {
		suspected = joined(suspected, []cluster.Node{s.peers.placer.catalog.State().Nodes[s.peers.self]})
	}
	return p.mayHaveLost(suspected, unheard)
}

// suspectTheDead suspects the owners of an earlier placement that have gone without handing on what they had.
func (s *Server) suspectTheDead(earlier, p *placement) {
	dead := slices.DeleteFunc(slices.Clone(earlier.nodes), func(n cluster.Node) bool {
		return hasNode(p.nodes, n.ID) || hasNode(p.leaving, n.ID)
	})
	for _, n := range dead {
		for on := range partition(partitions) {
			if earlier.owns(n.ID, on) {
				s.suspects.add(on, n)
			}
		}
	}
}
