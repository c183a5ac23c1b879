package maintain

import (
	"maps"
	"math/rand/v2"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
)

// strangersPerScan is how many nodes a scan asks that it has no reason to.
const strangersPerScan = 16

// round chooses the pack nodes that a scan asks what they hold. Its cost follows where a shard's packs
// are, and not the size of the cluster (I7).
type round struct {
	// holders had some of the shard's packs at the last scan, or should have had.
	holders map[cluster.NodeID]bool
	// last is the stranger that was asked last. Strangers can have only orphans, so they take turns.
	last cluster.NodeID
}

func (r *round) next(state *cluster.State) (ids []cluster.NodeID) {
	var strangers []cluster.NodeID
	for id, n := range state.Nodes {
		switch {
		case !listable(n):
		case r.holders[id]:
			ids = append(ids, id)
		default:
			strangers = append(strangers, id)
		}
	}
	if len(strangers) == 0 {
		return ids
	}
	// Maintenance owners begin at different places, so that they do not all ask one node at once.
	if r.last == 0 {
		r.last = strangers[rand.N(len(strangers))]
	}
	slices.Sort(strangers)
	first, _ := slices.BinarySearch(strangers, r.last+1)
	for i := range min(len(strangers), strangersPerScan) {
		r.last = strangers[(first+i)%len(strangers)]
		ids = append(ids, r.last)
	}
	return ids
}

func listable(n cluster.Node) bool { return n.Roles.Has(cluster.RolePacks) && !n.Dead }

// mayAnswer reports whether a node has been neither removed nor given up as dead, as far as this worker knows.
func (c *copyCheck) mayAnswer(id cluster.NodeID) bool {
	return listable(c.state.Nodes[id]) || c.state.Unheard(id)
}

// askedAbout reports whether the inventory can speak of all a pack's nodes. If not, the pack waits for the next.
func (c *copyCheck) askedAbout(at packstore.Location) bool {
	return !slices.ContainsFunc(at.Resolve(c.state).Nodes, func(id cluster.NodeID) bool {
		_, asked := c.inventory.heard[id]
		return !asked && c.mayAnswer(id)
	})
}

// noteHolders adds the nodes that lines list, and those that have any pack of these slots.
func (scan *shardScan) noteHolders(holders map[cluster.NodeID]bool) {
	maps.Copy(holders, scan.holders)
	for _, s := range scan.inventory.packs {
		for _, id := range slices.Concat(s.sound, s.damaged) {
			holders[id] = true
		}
	}
}
