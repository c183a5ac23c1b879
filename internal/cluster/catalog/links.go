package catalog

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// maxSuspectLinks is how many of the links that gateways complain of are tried for one status (I7).
const maxSuspectLinks = 16

// probeEvery is how often a gateway calls the next storing node, whether or not it has work for it.
const probeEvery = 500 * time.Millisecond

// A link is the way from one node to another. A group works while its leader's links do, so nothing shows
// that another is cut until the leader has gone.
type link struct{ from, to cluster.Node }

func (l link) String() string { return l.from.Name + " cannot call " + l.to.Name }

// cutLinks asks the nodes that serve to call those that share a group with them, and those that their pongs name as
// unreached. This node calls those that it has heard only through others. It returns the links that are cut.
func (a *Agent) cutLinks(
	ctx context.Context, way routes, state *cluster.State, groups []etcdgroup.Group, nodes []NodeStatus, pongs []*pong,
) []link {
	serves := serving(nodes)
	var links []link
	for _, g := range groups {
		members := slices.DeleteFunc(membersOf(state, g), func(n cluster.Node) bool { return !serves[n.ID] })
		for _, from := range members {
			for _, to := range members {
				if from != to && !slices.Contains(links, link{from, to}) {
					links = append(links, link{from, to})
				}
			}
		}
	}
	most := len(links) + maxSuspectLinks
	suspect := func(l link) {
		if len(links) < most && !slices.Contains(links, l) {
			links = append(links, l)
		}
	}
	self, hasJoined := nodeNamed(state, a.cfg.Self.Name)
	for _, node := range nodes {
		if hasJoined && way.indirect[node.Addr] {
			suspect(link{self, state.Nodes[node.ID]})
		}
	}
	for i, node := range nodes {
		if !serves[node.ID] {
			continue
		}
		for _, to := range pongs[i].Unreached {
			if serves[to] {
				suspect(link{state.Nodes[node.ID], state.Nodes[to]})
			}
		}
	}
	return failingTwice(ctx, way, links)
}

// probeLinks has a gateway call each storing node in turn, so that it finds a cut in a link that it has not needed yet.
func (a *Agent) probeLinks(ctx context.Context) {
	var turn []cluster.Node
	for wait.For(ctx, probeEvery) {
		if self, _ := a.Self(); len(turn) == 0 && self.Roles.Has(cluster.RoleGateway) {
			turn = storingNodes(a.State())
			own := int(self.ID) % max(len(turn), 1) // Gateways that started together must not all call the same node.
			turn = slices.Concat(turn[own:], turn[:own])
		}
		if len(turn) == 0 {
			continue
		}
		if node := turn[0]; a.ping(ctx, node) == nil {
			a.failedProbes.Store(node.ID, true)
		} else {
			a.failedProbes.Delete(node.ID)
		}
		turn = turn[1:]
	}
}

// unreached returns the storing nodes that this one has lately failed to call.
func (a *Agent) unreached(state *cluster.State) (ids []cluster.NodeID) {
	for _, node := range storingNodes(state) {
		if _, failed := a.failedProbes.Load(node.ID); failed || !a.cfg.Client.AliveWithin(node.Addr, timeouts.Probe) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func serving(nodes []NodeStatus) map[cluster.NodeID]bool {
	serves := map[cluster.NodeID]bool{}
	for _, node := range nodes {
		serves[node.ID] = node.serves()
	}
	return serves
}

// standInLinks returns the links that the other gateways would need if a node stopped: to the other members of its shards,
// and to the other pack nodes if a writer has no choice of those.
func standInLinks(state *cluster.State, nodes []NodeStatus, node cluster.Node) (links []link) {
	var standIns []cluster.Node
	for _, id := range shardIDs(state) {
		if slices.Contains(state.Shards[id].Members, node.ID) {
			standIns = append(standIns, membersOf(state, id)...)
		}
	}
	if holders := state.Working(cluster.RolePacks); node.Works(cluster.RolePacks) && len(holders) <= state.Replicas {
		standIns = append(standIns, holders...)
	}
	serves := serving(nodes)
	serves[node.ID] = false
	for _, from := range sortedNodes(state) {
		for _, to := range standIns {
			needed := from.Roles.Has(cluster.RoleGateway) && serves[from.ID] && serves[to.ID] && from != to
			if needed && !slices.Contains(links, link{from, to}) {
				links = append(links, link{from, to})
			}
		}
	}
	return links
}

// failingTwice has the first node of each link call the second, and returns the links that fail twice.
func failingTwice(ctx context.Context, way routes, links []link) []link {
	for range 2 {
		failed := make([]link, len(links))
		forEach(links, func(i int, l link) {
			if result := askForCallBy(ctx, way, l.from, l.to); result != nil && !result.Reached {
				failed[i] = l
			}
		})
		links = slices.DeleteFunc(failed, func(l link) bool { return l == link{} })
	}
	return links
}

// checkLinks requires the members of each group to reach one another, and gateways to reach the storing nodes.
func (s *Status) checkLinks() {
	var cuts []string
	for _, l := range s.cuts {
		cuts = append(cuts, l.String())
	}
	if len(cuts) > 0 {
		s.note(Degraded, "%s, so pushes may fail if another node stops. "+
			"Check the network between them.", list(cuts, "and"))
	}
}

// cutWithout returns a link that is cut between two members that a group would be left with, if there is one.
func (s *Status) cutWithout(group GroupStatus, node cluster.Node) (link, bool) {
	stays := func(n cluster.Node) bool {
		return n.ID != node.ID && slices.ContainsFunc(group.Members, func(m MemberStatus) bool { return m.Node == n.Name })
	}
	for _, l := range s.cuts {
		if stays(l.from) && stays(l.to) {
			return l, true
		}
	}
	return link{}, false
}
