package etcdgroup_test

import (
	"testing"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

func TestTheLeadGoesToThePreferredMemberAndReturnsAfterItsRestart(t *testing.T) {
	t.Parallel()
	g := grouptest.Start(t, 3)
	plan, preferred := g.Plan(), (g.Leader()+1)%3
	plan.Leader = g.Nodes[preferred].Addr
	g.SetPlan(plan)
	grouptest.Await(t, "the preferred member to lead", func() bool { return g.Leader() == preferred })
	g.Restart(preferred)
	grouptest.Await(t, "it to lead again", func() bool { return g.Leader() == preferred })
}
