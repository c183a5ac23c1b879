package catalog

import (
	"maps"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
)

// No minority of the zones may hold a group's quorum. If it did, it could acknowledge writes while it was cut off, and
// they would be lost with it. Which nodes answer, or are marked dead, therefore decides only when a member is placed, and
// never how narrowly. So a lost zone keeps its members until an operator removes its nodes. See journal/counting-zones.md.

// zoneSizes counts the nodes of each zone.
type zoneSizes map[string]int

func zonesOf(nodes []cluster.Node) zoneSizes {
	zones := zoneSizes{}
	for _, node := range nodes {
		zones[node.Zone]++
	}
	return zones
}

// keepQuorum reports whether a majority of the nodes is left after the loss of any so many zones.
func (z zoneSizes) keepQuorum(lost int) bool {
	all, left := z.without(lost)
	return left > all/2
}

// holdQuorum reports whether some so many zones have a majority of the nodes.
func (z zoneSizes) holdQuorum(zones int) bool {
	all, left := z.without(zones)
	return all-left > all/2
}

// without counts the nodes, and those outside the largest few zones.
func (z zoneSizes) without(lost int) (all, left int) {
	for i, size := range slices.Sorted(maps.Values(z)) {
		all += size
		if i < len(z)-lost {
			left += size
		}
	}
	return all, left
}

// storingNodes returns the nodes that the promise about zones rests on.
func storingNodes(state *cluster.State) []cluster.Node {
	return state.Staying(cluster.RoleRefs | cluster.RolePacks)
}

// minorityOfZones is how many zones the cluster is to outlast.
func minorityOfZones(state *cluster.State) int {
	return min(state.Replicas/2, (len(zonesOf(storingNodes(state)))-1)/2)
}

// attainableSpread is how many zones a group could outlast if every node were up, but no more than a minority.
func attainableSpread(state *cluster.State) int {
	everyone := &layout{state: state, fit: state.Staying(cluster.RoleRefs)}
	widest, lost := zonesOf(everyone.choose()), minorityOfZones(state)
	for lost > 0 && !widest.keepQuorum(lost) {
		lost--
	}
	return lost
}

// isSpread reports whether a group on these nodes outlasts as many zones as any could.
func (l *layout) isSpread(members []cluster.Node) bool { return zonesOf(members).keepQuorum(l.spread) }

// keepsSpread reports whether a move leaves its group spread, or at least no more crowded than it was.
func (l *layout) keepsSpread(m move) bool {
	rest := slices.DeleteFunc(membersOf(l.state, m.group), func(n cluster.Node) bool { return n.ID == m.from.ID })
	return sharesZone(m.to, rest) <= sharesZone(m.from, rest) || l.isSpread(append(rest, m.to))
}

// crowdsOnTheWay reports whether a move must wait for the group's earlier ones to end. No voter is removed until every successor
// votes, so two moves at once could give one zone four voters of seven.
func crowdsOnTheWay(state *cluster.State, m move, voters etcdgroup.Members) bool {
	votes := func(node cluster.Node) bool {
		return slices.ContainsFunc(voters, func(voter etcdgroup.MemberInfo) bool { return voter.Addr == node.Addr })
	}
	if !votes(m.from) {
		return false // No earlier move can end before this one.
	}
	// The successors may get their votes in any order.
	reachable := [][]cluster.Node{slices.DeleteFunc(sortedNodes(state), func(n cluster.Node) bool { return !votes(n) && n.ID != m.to.ID })}
	for _, successor := range membersOf(state, m.group) {
		if votes(successor) || successor.Dead {
			continue
		}
		for _, nodes := range reachable {
			reachable = append(reachable, append(slices.Clone(nodes), successor))
		}
	}
	return slices.ContainsFunc(reachable, func(nodes []cluster.Node) bool {
		return len(nodes) > state.Replicas+1 && zonesOf(nodes).holdQuorum(attainableSpread(state))
	})
}

// keptForItsZone reports whether a node has a member that another could take over, but only by crowding the group.
func (l *layout) keptForItsZone(node cluster.Node) bool {
	return slices.ContainsFunc(groupsOf(l.state), func(g etcdgroup.Group) bool {
		members := membersOf(l.state, g)
		i := slices.Index(members, node)
		if i < 0 {
			return false
		}
		to, found := l.best(slices.Delete(members, i, i+1))
		return found && !l.keepsSpread(move{g, node, to})
	})
}
