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
	answering := a.answering(ctx, sortedNodes(a.State()))
	return a.Update(ctx, func(s *cluster.State) error {
		node, ok := nodeNamed(s, name)
		if !ok {
			return fmt.Errorf("node %s %w", name, ErrNotFound)
		}
		// A node that is down takes nothing away, unless it comes back to find the others leaving too.
		needed := s.Replicas
		if !answering[node.ID] {
			needed = s.Replicas/2 + 1
		}
		for _, role := range []cluster.Roles{cluster.RoleRefs, cluster.RolePacks} {
			left := slices.DeleteFunc(s.Working(role), func(n cluster.Node) bool { return n.ID == node.ID || !answering[n.ID] })
			doesTheWork := !node.Leaving && node.Roles.Has(role)
			if doesTheWork && len(left) < needed {
				return refusef("without %s, only %d of the nodes that answer would have the %s role, and everything is "+
					"kept on %d; add a node first", name, len(left), role, s.Replicas)
			}
		}
		node.Leaving = true
		s.Nodes[node.ID] = node
		return nil
	})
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
