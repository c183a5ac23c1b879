package index

import (
	"cmp"
	"slices"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster"
)

// partition is the unit in which sets are placed on nodes, and compared between them.
type partition uint16

const partitions = 4096

func allPartitions() (all []partition) {
	for i := range partition(partitions) {
		all = append(all, i)
	}
	return all
}

// placement says where each partition belongs, for as long as the pack nodes stay the same.
type placement struct {
	// nodes are in the order that they joined. leaving ones own nothing, and may still hold anything.
	nodes, leaving     []cluster.Node
	replicas, minZones int
	rankings           [partitions]atomic.Pointer[[]cluster.Node]
}

func newPlacement(state *cluster.State) *placement {
	p := &placement{nodes: state.PackNodes(), replicas: state.Replicas, minZones: state.MinZones()}
	for _, n := range state.Nodes {
		isDraining := n.Leaving && !n.Dead
		if n.Roles.Has(cluster.RolePacks) && isDraining {
			p.leaving = append(p.leaving, n)
		}
	}
	slices.SortFunc(p.leaving, func(a, b cluster.Node) int { return cmp.Compare(a.ID, b.ID) })
	return p
}

func (p *placement) equal(other *placement) bool {
	sameQuorums := p.replicas == other.replicas && p.minZones == other.minZones
	return sameQuorums && slices.Equal(p.nodes, other.nodes) && slices.Equal(p.leaving, other.leaving)
}

// ranking returns a partition's owners, and after them its fallback replicas.
func (p *placement) ranking(s partition) []cluster.Node {
	if ranking := p.rankings[s].Load(); ranking != nil {
		return *ranking
	}
	ranking := cluster.Rendezvous(p.nodes, uint64(s), 3*p.replicas)
	p.rankings[s].Store(&ranking)
	return ranking
}

func (p *placement) owners(s partition) []cluster.Node {
	ranking := p.ranking(s)
	return ranking[:min(len(ranking), p.replicas)]
}

func (p *placement) owns(id cluster.NodeID, s partition) bool {
	return slices.ContainsFunc(p.owners(s), func(n cluster.Node) bool { return n.ID == id })
}

// roster is a digest of the owners of some partitions. Nodes learn of a change at different times, and quorums of two
// rosters need not meet. So an answer counts only if it was given under the asker's own roster.
func (p *placement) roster(of ...partition) (digest uint64) {
	const prime = 1099511628211
	for _, s := range of {
		for _, owner := range p.owners(s) {
			digest = (digest + uint64(owner.ID)) * prime
		}
	}
	return digest
}

// holders returns the nodes that may have entries of a partition: its owners, its fallback replicas, the nodes that
// owned it before later ones joined, and those that are leaving.
func (p *placement) holders(s partition) []cluster.Node {
	holders := slices.Concat(p.ranking(s), p.leaving)
	var owners []cluster.Node
	for _, joined := range p.nodes {
		owners = cluster.Rendezvous(append(owners, joined), uint64(s), p.replicas)
		if slices.Contains(owners, joined) && !slices.Contains(holders, joined) {
			holders = append(holders, joined)
		}
	}
	return holders
}

func (p *placement) quorum() int { return max(1, min(p.replicas/2+1, len(p.nodes))) }

// couldBeQuorum reports whether some nodes may be all that a write reached.
func (p *placement) couldBeQuorum(nodes []cluster.Node) bool {
	return len(nodes) >= p.quorum() && cluster.CountZones(nodes) >= p.minZones
}

// placer keeps a placement in step with the catalog.
type placer struct {
	catalog cluster.Source
	last    atomic.Pointer[placed]
}

type placed struct {
	state     *cluster.State
	placement *placement
}

func (p *placer) current() *placement {
	last := p.last.Load()
	state := p.catalog.State()
	if last != nil && last.state == state {
		return last.placement
	}
	next := &placed{state, newPlacement(state)}
	if last != nil && last.placement.equal(next.placement) {
		next.placement = last.placement
	}
	if !p.last.CompareAndSwap(last, next) {
		return p.current() // Placements are told apart by address, so all callers must get the same.
	}
	return next.placement
}
