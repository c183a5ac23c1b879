package catalog

import (
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
)

// Remove starts to drain a node. It leaves the catalog once nothing needs it. If too few nodes would be
// left to take its place, Remove returns a Refusal.
func (a *Agent) Remove(ctx context.Context, name string) error {
	nodes := sortedNodes(a.State())
	answering := a.answering(ctx, nodes)
	silent := slices.DeleteFunc(nodes, func(n cluster.Node) bool { return answering[n.ID] })
	for i, pong := range a.inquire(ctx, silent...) {
		answering[silent[i].ID] = pong != nil
	}
	return a.Update(ctx, func(s *cluster.State) error {
		node, ok := nodeNamed(s, name)
		if !ok {
			return fmt.Errorf("node %s %w", name, ErrNotFound)
		}
		if err := requireSpares(s, node, func(n cluster.Node) bool { return answering[n.ID] }); err != nil && !node.Leaving {
			return err
		}
		node.Leaving = true
		s.Nodes[node.ID] = node
		return nil
	})
}

// requireSpares returns a Refusal unless enough of the nodes that are up have each of a node's roles.
func requireSpares(s *cluster.State, node cluster.Node, isUp func(cluster.Node) bool) error {
	// A node that is down takes nothing away, unless it comes back to find the others leaving too.
	keepers, servers := s.Replicas, 1
	if !isUp(node) {
		keepers, servers = s.Replicas/2+1, 0
	}
	for _, need := range []struct {
		role  cluster.Roles
		nodes int
	}{{cluster.RoleRefs, keepers}, {cluster.RolePacks, keepers}, {cluster.RoleGateway, servers}, {cluster.RoleWorker, servers}} {
		left := slices.DeleteFunc(s.Working(need.role), func(n cluster.Node) bool { return n.ID == node.ID || !isUp(n) })
		if node.Roles.Has(need.role) && len(left) < need.nodes {
			return refusef("without %s, only %d of the nodes that answer would have the %s role, and the cluster "+
				"needs %d; add a node first", node.Name, len(left), need.role, need.nodes)
		}
	}
	return nil
}

// Keep calls off the removal of a node that has not left yet. What has moved off it stays where it is.
func (a *Agent) Keep(ctx context.Context, name string) error {
	return a.Update(ctx, func(s *cluster.State) error {
		node, ok := nodeNamed(s, name)
		if !ok {
			return fmt.Errorf("node %s %w", name, ErrNotFound)
		}
		node.Leaving = false
		s.Nodes[node.ID] = node
		return nil
	})
}
