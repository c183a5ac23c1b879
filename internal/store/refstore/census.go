package refstore

import (
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
)

// The census is the store's index of the packs that its values name. Keys sort by name, so a scan for some slots, or for
// one node's packs, reads a whole shard. The census sorts by slot, as a pack node's disk does, and reads no value.

// A Holder returns the holdings of an entry. It is a pure function, and the same on every node.
type Holder func(Entry) []Holding

// Holding is one pack, or one extent, that an entry keeps on the pack nodes.
type Holding struct {
	packstore.Location
	Need Need
	// Owner tells apart the entries that hold one pack. Package refdb gives it meaning.
	Owner []byte
}

// Need says how an entry depends on a pack.
type Need byte

// The needs.
const (
	// Needed packs should be on all their nodes.
	Needed Need = iota
	// Forsaken packs are still listed, but are not worth a repair.
	Forsaken
	// Unsettled stands for packs of its name's epoch that may be on any nodes, as those of a write under way are.
	Unsettled
)

// CensusQuery chooses holdings.
type CensusQuery struct {
	Slots cluster.SlotSet
	// Node, if set, leaves out those that cannot be on that node. Of those that name their shard, it has only the slots in Kept.
	Node cluster.NodeID
	Kept cluster.SlotSet
	// Since leaves out the packs of earlier epochs.
	Since cluster.Epoch
}

// Chooses reports whether the query asks for a holding.
func (q *CensusQuery) Chooses(h Holding) bool {
	isListed := slices.Contains(h.Nodes, q.Node) || h.OnShard() && q.Kept.Has(h.Name.Slot)
	mayBeThere := q.Node == 0 || h.Need == Unsettled || isListed
	return mayBeThere && h.Name.Epoch >= q.Since && q.Slots.Has(h.Name.Slot)
}
