package catalog

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
)

// markDead marks the nodes that have been silent for too long, and clears the mark of any that is
// back. A node is pinged only before its mark changes. The clock decides cost here, never
// correctness: a live node that is marked dead just has its copies made again.
func (c *controller) markDead(ctx context.Context) error {
	state := c.State()
	heard := func(node cluster.Node) time.Time {
		return slices.MaxFunc([]time.Time{c.leader.followers.lastHeard(node.Addr), c.answered[node.ID]}, time.Time.Compare)
	}
	verdicts := map[cluster.NodeID]bool{}
	var suspects []cluster.Node
	met := c.met
	c.met = make(map[cluster.NodeID]time.Time, len(state.Nodes))
	for _, node := range state.Nodes {
		c.met[node.ID] = cmp.Or(met[node.ID], time.Now())
		timeout := state.ReplaceAfter
		if node.Leaving {
			timeout = min(timeout, 2*pollPeriod)
		}
		switch silence := time.Since(heard(node)); {
		case node.Dead && silence < min(timeout, pollPeriod):
			suspects = append(suspects, node)
		case !node.Dead && min(silence, time.Since(c.met[node.ID])) > timeout:
			suspects = append(suspects, node)
		}
	}
	for i, pong := range c.inquire(ctx, suspects...) {
		// A node that cannot call, or whose disk hangs, still answers. One that is back may not be ready until its mark goes.
		node := suspects[i]
		dead := pong == nil || !pong.Ready && !node.Dead
		if !dead {
			c.answered[node.ID] = time.Now()
		}
		if dead != node.Dead {
			verdicts[node.ID] = dead
		}
	}
	if len(verdicts) == 0 {
		return nil
	}
	return c.Update(ctx, func(s *cluster.State) error {
		for id, dead := range verdicts {
			if node, ok := s.Nodes[id]; ok {
				slog.Warn("a node has changed", "node", node.Name, "dead", dead)
				node.Dead = dead
				s.Nodes[id] = node
			}
		}
		return nil
	})
}

// release forgets the leaving nodes that nothing needs any more.
func (c *controller) release(ctx context.Context) error {
	state := c.State()
	for _, node := range state.Nodes {
		if !node.Leaving || newLayout(state).load[node.ID] > 0 {
			continue
		}
		if !node.Dead && !c.inquire(ctx, node)[0].emptied() {
			continue
		}
		// A leaving node counts as dead after a few seconds, and may yet come back with a pack's last copy.
		if !c.storage.Drained(ctx, node) {
			continue
		}
		if groups := c.mayNeed(ctx, node); len(groups) > 0 {
			slog.Info("a leaving node waits for groups that may need its vote", "node", node.Name, "groups", groups)
			continue
		}
		err := c.Update(ctx, func(s *cluster.State) error {
			// If another check has begun, the removal may have been called off.
			if s.Nodes[node.ID].Leaving && s.Redundancy.Since == state.Redundancy.Since {
				slog.Info("a node has left", "node", node.Name)
				forget(s, node)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// mayNeed names the groups that are not known to be rid of a node. The State has only their plans, and
// a group with no leader waits for every voter that it really has (I8).
func (c *controller) mayNeed(ctx context.Context, node cluster.Node) []string {
	groups := groupsOf(c.State())
	names := make([]string, len(groups))
	forEach(groups, func(i int, g etcdgroup.Group) {
		if !c.memberReports(ctx, g).Excludes(node.Addr) {
			names[i] = etcdgroup.Name(g)
		}
	})
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
