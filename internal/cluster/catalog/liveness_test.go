package catalog

import (
	"context"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
)

// condemn marks a node as leaving and dead, in one change with another edit.
func (n *testNode) condemn(name string, edit func(*cluster.State)) {
	must(0, n.Update(n.t.Context(), func(s *cluster.State) error {
		node, _ := nodeNamed(s, name)
		node.Leaving, node.Dead = true, true
		s.Nodes[node.ID] = node
		edit(s)
		return nil
	}))
}

// releases runs that step of the controller, and reports whether the node is then forgotten.
func (n *testNode) releases(name string) bool { return n.releasesIf(name, true) }

func (n *testNode) releasesIf(name string, drained bool) bool {
	storage := Storage{Drained: func(context.Context, cluster.Node) bool { return drained }}
	err := (&controller{Agent: n.Agent, storage: storage}).release(n.t.Context())
	_, known := nodeNamed(n.State(), name)
	return err == nil && !known
}

func TestALeavingNodeIsKeptWhileItHasASeat(t *testing.T) {
	nodes := startCluster(t, 4)
	n, successor := nodes[1], nodes[3]
	successor.stop()
	n.condemn("n0", func(s *cluster.State) { s.CatalogMembers = []string{successor.addr, nodes[1].addr, nodes[2].addr} })
	if n.releases("n0") {
		t.Fatal("it was forgotten while it still had a vote")
	}
	successor.start()
	grouptest.Await(t, "the node to be forgotten", func() bool { return n.releases("n0") })
}

func TestALeavingNodeIsKeptUntilItHasHandedOnItsLogs(t *testing.T) {
	nodes := startCluster(t, 4)
	n, leaving := nodes[0], nodes[3]
	leaving.rebuilding.Store(true)
	must(0, n.Remove(t.Context(), leaving.name))
	if n.releases(leaving.name) {
		t.Fatal("it was forgotten with logs on its disk")
	}
	leaving.rebuilding.Store(false)
	grouptest.Await(t, "the node to be forgotten", func() bool { return n.releases(leaving.name) })
}

func TestALeavingNodeIsKeptWhileAGroupHasNoLeader(t *testing.T) {
	n := startCluster(t, 4)[0]
	n.condemn("n3", func(s *cluster.State) {
		self, _ := nodeNamed(s, n.name)
		s.Shards[1] = cluster.Shard{ID: 1, Members: []cluster.NodeID{self.ID}, Founded: true}
	})
	if n.releases("n3") {
		t.Fatal("it was forgotten while a shard could not say who its members are")
	}
}

func TestALeavingNodeThatFallsSilentIsKeptUntilItsPacksAreElsewhere(t *testing.T) {
	n := startCluster(t, 4)[0]
	n.condemn("n3", func(*cluster.State) {})
	grouptest.Await(t, "the node to be forgotten", func() bool {
		if n.releasesIf("n3", false) {
			t.Fatal("it was forgotten while records still listed it")
		}
		return n.releases("n3")
	})
}

func TestANodeCannotGiveUpItsPacksByRestarting(t *testing.T) {
	self := cluster.Node{ID: 1, Name: "n1", Addr: "n1:7700", Roles: cluster.AllRoles}
	state := &cluster.State{Nodes: map[cluster.NodeID]cluster.Node{1: self}}
	self.Roles = cluster.RoleGateway | cluster.RoleRefs
	if err := (enrolment{Self: self}).apply(state); err == nil || !strings.Contains(err.Error(), "remove n1") {
		t.Errorf("it joined with %v", err)
	}
}

func TestANodeThatHasJustJoinedIsNotMarkedDead(t *testing.T) {
	n := startCluster(t, 3)[0]
	c := &controller{Agent: n.Agent, answered: map[cluster.NodeID]time.Time{}}
	must(0, c.markDead(t.Context()))
	must(0, n.Update(t.Context(), func(s *cluster.State) error {
		s.ReplaceAfter = time.Hour
		s.Nodes[99] = cluster.Node{ID: 99, Name: "starting", Addr: rpctest.NewPort(t).Addr}
		return nil
	}))
	must(0, c.markDead(t.Context()))
	if n.State().Nodes[99].Dead {
		t.Error("it was given up before it had said a word")
	}
}

func TestANodeThatOnlyAnswersPingsIsMarkedDeadUntilItWorks(t *testing.T) {
	nodes := startCluster(t, 4)
	n, hung := nodes[0], nodes[3]
	hung.diskFailed.Store(true)
	if !hung.follower.uncalled() {
		t.Error("its polls count as signs of life")
	}
	isMarkedAfter := func(replaceAfter time.Duration) bool {
		must(0, n.Update(t.Context(), func(s *cluster.State) error { s.ReplaceAfter = replaceAfter; return nil }))
		for _, member := range nodes[:3] {
			if _, _, err := member.leader.rawStore(); err == nil {
				_ = (&controller{Agent: member.Agent, answered: map[cluster.NodeID]time.Time{}}).markDead(t.Context())
			}
		}
		node, _ := nodeNamed(n.State(), hung.name)
		return node.Dead
	}
	grouptest.Await(t, "the mark", func() bool { return isMarkedAfter(time.Nanosecond) })
	hung.diskFailed.Store(false)
	grouptest.Await(t, "the mark to go", func() bool { return !isMarkedAfter(time.Hour) })
}
