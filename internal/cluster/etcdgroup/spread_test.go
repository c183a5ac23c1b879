package etcdgroup_test

import (
	"sync/atomic"
	"testing"
	"time"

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

func TestThePreferredMemberIsNotGivenTheLeadWhileItIsBuilding(t *testing.T) {
	t.Parallel()
	g := grouptest.Start(t, 3)
	for _, n := range g.Nodes {
		n.Member.Server().SetBuilding(true)
	}
	plan, preferred := g.Plan(), (g.Leader()+1)%3
	plan.Leader = g.Nodes[preferred].Addr
	g.SetPlan(plan)
	for _, n := range g.Nodes {
		if n.Member.WouldYield(t.Context()) {
			t.Error("the leader would hand over")
		}
	}
	g.Nodes[preferred].Member.Server().SetBuilding(false)
	grouptest.Await(t, "the preferred member to lead", func() bool { return g.Leader() == preferred })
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
		return leader != old && s.reports(leader)[mute.Addr].Unfit && !s.Nodes[leader].Member.WouldYield(t.Context())
	})
	s.write(1)
}

func TestAnIdleLeaderWhoseDiskHasFailedHandsOver(t *testing.T) {
	s := begin(t, 3)
	old := s.Leader()
	s.Nodes[old].DiskFailed.Store(true)
	grouptest.Await(t, "another leader", func() bool { return s.Leader() != old && s.reports(old)[s.Nodes[old].Addr].Unfit })
	s.write(1)
}

func TestADeposedLeaderWhoseLogHangsNoLongerClaimsToLead(t *testing.T) {
	s := begin(t, 3)
	var old *grouptest.Node
	var hangs atomic.Bool
	var changed <-chan struct{}
	grouptest.Await(t, "the leader's log to hang", func() bool {
		old = s.Nodes[s.Leader()]
		changed = old.Member.Changed()
		old.Sideloads.BeforeKeep.Store(new(func() error {
			hangs.Store(true)
			<-t.Context().Done()
			return nil
		}))
		_ = putWith(old, "x", 200*time.Millisecond)
		old.Sideloads.BeforeKeep.Store(nil)
		return hangs.Load()
	})
	grouptest.Await(t, "it to name its successor, and tell those who wait", func() bool {
		select {
		case <-changed:
			return !old.Member.Leads() && old.Member.Leader() != old.ID
		default:
			return false
		}
	})
}

func TestAnOverfullLeaderHandsOverToAMemberWithRoomUntilItHasRoomAgain(t *testing.T) {
	s := begin(t, 3)
	full := s.Leader()
	alsoFull, roomy, plan := (full+1)%3, (full+2)%3, s.Plan()
	plan.Leader = s.Nodes[full].Addr
	s.SetPlan(plan)
	s.Nodes[alsoFull].Load.Offloading.Store(true)
	s.Nodes[full].Load.Offloading.Store(true)
	s.Nodes[full].Load.Overfull.Store(true)
	s.Nodes[alsoFull].Load.Overfull.Store(true) // in case it wins an election
	grouptest.Await(t, "the member with room to lead", func() bool { return s.Leader() == roomy })
	if s.Nodes[roomy].Member.WouldYield(t.Context()) {
		t.Error("it would hand the lead back to a node that offloads")
	}
	s.write(1)
	s.Nodes[full].Load.Overfull.Store(false)
	s.Nodes[full].Load.Offloading.Store(false)
	grouptest.Await(t, "the preferred member to lead", func() bool { return s.Leader() == full })
}
