package etcdgroup_test

import (
	"testing"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

func TestALeaderLeavesAFullMachineOnlyForAMuchEmptierOne(t *testing.T) {
	g := grouptest.Start(t, 3)
	// transferee gives the leader and the two after it these loads, and returns how far on the lead would go.
	transferee := func(loads ...float64) int {
		leader := g.Leader()
		for i, load := range loads {
			g.Nodes[(leader+i)%3].Host.ClaimLoad(load)
		}
		addr := g.Nodes[leader].Member.EmptierVoter(t.Context())
		for i := range loads {
			if g.Nodes[(leader+i)%3].Addr == addr {
				return i
			}
		}
		return 0
	}
	grouptest.Await(t, "the emptiest to be chosen", func() bool { return transferee(0.9, 0.6, 0.4) == 2 })
	if transferee(0.9, 0.8, 0.7) != 0 {
		t.Error("the lead would move within the dead band")
	}
	if transferee(0.6, 0.1, 0.1) != 0 {
		t.Error("the lead would leave a machine that has room")
	}
	g.Stop((g.Leader() + 1) % 3)
	leader := g.Nodes[g.Leader()]
	for _, n := range g.Nodes {
		if n.Host != nil {
			n.Host.ClaimLoad(0.1)
		}
	}
	leader.Host.ClaimLoad(0.9)
	if leader.Member.EmptierVoter(t.Context()) != "" {
		t.Error("the lead would move while a member is down")
	}
}
