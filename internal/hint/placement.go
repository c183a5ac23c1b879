package hint

import (
	"slices"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster"
)

// shelf is the unit in which sets are placed on nodes, and compared between them.
type shelf uint16

const shelves = 4096

// placement says where each shelf belongs, for as long as the pack nodes stay the same.
type placement struct {
	nodes    []cluster.Node
	replicas int
	rankings [shelves]atomic.Pointer[[]cluster.Node]
}

// ranking returns a shelf's owners, and after them the nodes that stand in for those.
func (p *placement) ranking(s shelf) []cluster.Node {
	if ranking := p.rankings[s].Load(); ranking != nil {
		return *ranking
	}
	ranking := cluster.Rank(p.nodes, uint64(s), 3*p.replicas)
	p.rankings[s].Store(&ranking)
	return ranking
}

func (p *placement) owners(s shelf) []cluster.Node {
	ranking := p.ranking(s)
	return ranking[:min(len(ranking), p.replicas)]
}

func (p *placement) owns(id cluster.NodeID, s shelf) bool {
	return slices.ContainsFunc(p.owners(s), func(n cluster.Node) bool { return n.ID == id })
}

func (p *placement) quorum() int { return max(1, min(p.replicas/2+1, len(p.nodes))) }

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
	state, last := p.catalog.State(), p.last.Load()
	if last != nil && last.state == state {
		return last.placement
	}
	next, nodes := &placed{state: state}, state.PackNodes()
	if last != nil && last.placement.replicas == state.Replicas && slices.Equal(last.placement.nodes, nodes) {
		next.placement = last.placement
	} else {
		next.placement = &placement{nodes: nodes, replicas: state.Replicas}
	}
	p.last.Store(next)
	return next.placement
}
