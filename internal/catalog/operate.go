package catalog

import (
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/quorum"
)

// Remove starts to drain a node. It leaves the catalog once nothing needs it.
func (a *Agent) Remove(ctx context.Context, name string) error {
	return a.Update(ctx, func(s *cluster.State) error {
		node, ok := nodeNamed(s, name)
		if !ok {
			return fmt.Errorf("node %s %w", name, ErrNotFound)
		}
		node.Leaving = true
		s.Nodes[node.ID] = node
		return nil
	})
}

// recoveryLeap is more than the ids, revisions or epochs that the last moments of a lost root group
// could have given out.
const recoveryLeap = 1000

// Recover restarts a stuck group from its most up-to-date reachable member, and returns that node's
// name. Writes that only the unreachable members hold are lost.
func (a *Agent) Recover(ctx context.Context, group string) (string, error) {
	state := a.State()
	groups := groupsOf(state)
	i := slices.IndexFunc(groups, func(g quorum.Group) bool { return quorum.Name(g) == group })
	if i < 0 {
		return "", fmt.Errorf("group %s %w", group, ErrNotFound)
	}
	survivor, err := quorum.Recover(ctx, a.cfg.Client, groups[i], a.plan(state, groups[i]).Addrs())
	if err == nil && groups[i] == quorum.Root {
		err = a.leap(ctx)
	}
	return nameAt(state, survivor), err
}

// leap keeps a recovered root group from giving out again what it may have forgotten giving out (I5).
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
