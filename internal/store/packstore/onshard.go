package packstore

import (
	"slices"

	"coppice.dev/coppice/internal/cluster"
)

// TheShard is no node. Among a Location's Nodes, it stands for the keepers that the catalog lists for the pack's slot. It is
// there alone, but for the time that repair takes to give such a pack nodes of its own.
const TheShard cluster.NodeID = 0

// OnShard reports whether a pack or an extent names its shard.
func (at Location) OnShard() bool { return slices.Contains(at.Nodes, TheShard) }

// Resolve returns the Location with nodes in place of TheShard. It is for finding the pack, and differs from the record's.
func (at Location) Resolve(state *cluster.State) Location {
	if slices.ContainsFunc(at.Extents, Location.OnShard) {
		at.Extents = slices.Clone(at.Extents)
		for i, x := range at.Extents {
			at.Extents[i] = x.Resolve(state)
		}
	}
	if !at.OnShard() {
		return at
	}
	own := at.Nodes
	at.Nodes = state.Keepers(at.Name.Slot)
	return at.With(own)
}

// With returns the Location with some more nodes.
func (at Location) With(more []cluster.NodeID) Location {
	for _, id := range more {
		if id != TheShard && !slices.Contains(at.Nodes, id) {
			at.Nodes = append(slices.Clip(at.Nodes), id)
		}
	}
	return at
}
