package nodes

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
)

// layout is where one node's packs go, worked out once for each State.
type layout struct {
	state *cluster.State
	// near are the nodes that take turns to get packs, and far the few fallbacks for when those fail.
	// Keeping to some nodes keeps connections few and busy, however large the cluster.
	near, far []cluster.Node
	// self is this node, if it takes packs.
	self *cluster.Node
	// quorum nodes, in minZones zones, must confirm a pack.
	quorum, minZones int
	// byShard holds the layout for the small packs of each shard that this node is a member of.
	byShard map[cluster.ShardID]*layout
}

// forSmall keeps a small pack with its record, on the members of its shard. Those are the nodes that
// will read it, and they talk to each other all the time, so that their messages share packets.
func (l *layout) forSmall(slot cluster.Slot) *layout {
	return cmp.Or(l.byShard[l.state.Owners[slot]], l)
}

func (l *layout) addShards(self cluster.NodeID, all []cluster.Node) {
	// A pack node that owns no branch would get no work that way.
	if slices.ContainsFunc(all, func(n cluster.Node) bool { return !n.Roles.Has(cluster.RoleGateway) }) {
		return
	}
	l.byShard = map[cluster.ShardID]*layout{}
	for id, shard := range l.state.Shards {
		if slices.Contains(shard.Members, self) {
			stranger := func(n cluster.Node) bool { return !slices.Contains(shard.Members, n.ID) }
			members := *l
			members.near, members.far = slices.DeleteFunc(slices.Clone(all), stranger), slices.Concat(l.near, l.far)
			l.byShard[id] = &members
		}
	}
}

func (c *Client) currentLayout() *layout {
	state := c.catalog.State()
	if l := c.layout.Load(); l != nil && l.state == state {
		return l
	}
	all, writers := state.PackNodes(), 0
	for _, n := range state.Nodes {
		if n.Roles&cluster.RoleGateway != 0 {
			writers++
		}
	}
	// Between them, the gateways must give work to every pack node.
	width := 4 * state.Replicas * max(1, len(all)/max(1, writers))
	ranked := cluster.Rendezvous(all, uint64(c.self), 2*width)
	width = min(width, len(ranked))

	l := &layout{state: state, near: ranked[:width], far: ranked[width:], quorum: state.Replicas/2 + 1}
	l.minZones = state.MinZones()
	if i := slices.IndexFunc(all, func(n cluster.Node) bool { return n.ID == c.self }); i >= 0 {
		l.self = &all[i]
	}
	l.addShards(c.self, all)
	c.layout.Store(l)
	return l
}

// durable reports whether a pack on these nodes survives a minority of its nodes, or of all zones.
func (l *layout) durable(confirmed []cluster.Node) bool {
	return len(confirmed) >= l.quorum && cluster.CountZones(confirmed) >= l.minZones
}

// next returns the best node to add to those taken: a healthy one, in the zone that has fewest of
// the holders. Among equals this node comes first, and then any other.
//
// Sure are the holders that are counted on. While they are in too few zones, a node that would add one comes before
// all that would not, even if it is slow: no number of those could make the pack durable. A slow
// node also comes before a zone in which two tries have brought nothing, since all of that zone may have just failed.
func (c *Client) next(l *layout, taken, holders, sure []cluster.Node) (best cluster.Node, ok bool) {
	const unwell, doubtful, useless = 1 << 10, 1 << 11, 1 << 12
	bestCost, narrow := math.MaxInt, cluster.CountZones(sure) < l.minZones
	consider := func(n cluster.Node) {
		if bestCost == 0 || slices.ContainsFunc(taken, func(m cluster.Node) bool { return m.ID == n.ID }) {
			return
		}
		cost := countIn(n.Zone, holders)
		if countIn(n.Zone, taken)-countIn(n.Zone, sure) >= 2 {
			cost += doubtful
		}
		if narrow && countIn(n.Zone, sure) > 0 {
			cost += useless
		}
		if cost < bestCost && !c.willing(n) {
			cost += unwell
			if narrow && c.unable(n) {
				cost |= useless
			}
		}
		if cost < bestCost {
			best, bestCost, ok = n, cost, true
		}
	}
	if l.self != nil {
		consider(*l.self)
	}
	start := rand.IntN(max(1, len(l.near)))
	for i := range l.near {
		consider(l.near[(start+i)%len(l.near)])
	}
	for _, n := range l.far {
		consider(n)
	}
	return best, ok
}

func countIn(zone string, nodes []cluster.Node) (count int) {
	for _, n := range nodes {
		if n.Zone == zone {
			count++
		}
	}
	return count
}

// willing reports whether a node is a good choice for a copy.
func (c *Client) willing(n cluster.Node) bool { return !c.calls.Slow(n.Addr) && !c.unable(n) }

// unable reports whether a node is not worth trying even for want of another, as a slow one is.
func (c *Client) unable(n cluster.Node) bool {
	return !c.calls.Alive(n.Addr) || c.load(n.ID).full()
}

// extend adds the best nodes to some holders, until there are size of them or no more.
func (c *Client) extend(l *layout, holders []cluster.Node, size int) []cluster.Node {
	holders = slices.Grow(holders, max(0, size-len(holders)))
	for len(holders) < size {
		n, ok := c.next(l, holders, holders, holders)
		if !ok {
			break
		}
		holders = append(holders, n)
	}
	return holders
}

// Spares returns healthy nodes that could take another copy of a pack, beside some of its holders.
// Each is the best one to add after those before it.
func (c *Client) Spares(ctx context.Context, at packstore.Location, holders []cluster.NodeID) []cluster.NodeID {
	l := *c.currentLayout()
	if Movable(at) {
		l = *c.forLarge(ctx, &l, c.recentUsage)
	}
	l.self = nil // A worker's own node is no better a place than any other.
	var held []cluster.Node
	for _, id := range holders {
		if n, ok := l.state.Nodes[id]; ok {
			held = append(held, n)
		}
	}
	spares := c.extend(&l, held, len(held)+l.state.Replicas)[len(held):]
	return ids(slices.DeleteFunc(spares, c.unable))
}

func ids(nodes []cluster.Node) []cluster.NodeID {
	ids := make([]cluster.NodeID, len(nodes))
	for i, n := range nodes {
		ids[i] = n.ID
	}
	return ids
}
