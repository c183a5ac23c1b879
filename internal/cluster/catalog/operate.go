package catalog

import (
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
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
			if !node.Leaving && node.Roles.Has(role) && len(left) < needed {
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

// recoveryLeap is more than the ids, revisions or epochs that the last moments of a lost catalog group
// could have given out.
const recoveryLeap = 1000

// Recover restarts a stuck group from its most up-to-date reachable member, and returns that node's
// name. Writes that only the unreachable members hold are lost.
func (a *Agent) Recover(ctx context.Context, group string) (string, error) {
	state := a.State()
	groups := groupsOf(state)
	i := slices.IndexFunc(groups, func(g etcdgroup.Group) bool { return etcdgroup.Name(g) == group })
	if i < 0 {
		return "", fmt.Errorf("group %s %w", group, ErrNotFound)
	}
	survivor, err := etcdgroup.Recover(ctx, a.cfg.Client, groups[i], a.plan(state, groups[i]).Addrs())
	if err == nil && groups[i] == etcdgroup.Catalog {
		err = a.leap(ctx)
	}
	return nameAt(state, survivor), err
}

// leap keeps a recovered catalog group from giving out again what it may have forgotten giving out (I5).
func (a *Agent) leap(ctx context.Context) error {
	if _, err := a.propose(ctx, proposal{Leap: recoveryLeap}); err != nil {
		return err
	}
	return a.Update(ctx, func(s *cluster.State) error {
		s.LastNode += recoveryLeap
		s.LastShard += recoveryLeap
		s.LastRepo += recoveryLeap
		return nil
	})
}
