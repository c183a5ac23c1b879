package etcdgroup_test

import (
	"testing"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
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

// Raft's own connections still work, as they do when only the others can dial.
func TestALeaderThatCanCallNoOneHandsOverAndIsNotHandedTheLeadAgain(t *testing.T) {
	s := begin(t, 3)
	old := s.Leader()
	mute, plan := s.Nodes[old], s.Plan()
	plan.Leader = mute.Addr
	s.SetPlan(plan)
	mute.Client.Close()
	etcdgroup.Poll(t.Context(), mute.Client, s.ID, plan.Addrs())
	grouptest.Await(t, "another leader, who would not hand over to it", func() bool {
		leader := s.Leader()
		return leader != old && s.reports(leader)[mute.Addr].Mute && !s.Nodes[leader].Member.WouldYield(t.Context())
	})
	s.write(1)
}
