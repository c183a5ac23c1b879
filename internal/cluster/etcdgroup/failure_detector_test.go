package etcdgroup_test

import (
	"testing"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

// These tests do not run beside others, since they count the suspicions of the whole process.

// silence stops a leader's Raft from being heard, and returns the number of suspicions until another leads.
func silence(t *testing.T, g *grouptest.Group) (suspicions int) {
	leader, before := g.Leader(), etcdgroup.Suspicions()
	server := g.Nodes[leader].Member.Server().InternalsForTest()
	server.PauseSending()
	defer server.ResumeSending()
	grouptest.Await(t, "another leader", func() bool { return g.Leader() != leader })
	return etcdgroup.Suspicions() - before
}

// aQuietMoment repeats a trial that a busy machine can spoil, though not every time.
func aQuietMoment(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for range 10 {
		if holds() {
			return
		}
	}
	t.Error("it never happened that", what)
}

func TestFollowersDoNotWaitForRaftsTimerIfTheirLeaderAnswersNothing(t *testing.T) {
	g := grouptest.Start(t, 3)
	for _, n := range g.Nodes {
		grouptest.Await(t, "each member to serve", func() bool { return n.Member.Server() != nil })
	}
	leader := g.Leader()
	var restarts []func()
	for _, n := range g.Nodes {
		restarts = append(restarts, n.Member.StopRaftsTimer())
	}
	silent := g.Nodes[leader].Member.Server()
	g.Nodes[leader].Host.StallLinks(func() { <-t.Context().Done() })
	silent.InternalsForTest().PauseSending()
	defer silent.InternalsForTest().ResumeSending()
	for _, follower := range []int{(leader + 1) % 3, (leader + 2) % 3} {
		raft := g.Nodes[follower].Member.Server().InternalsForTest().Raft
		grouptest.Await(t, "each follower to give the leader up", func() bool { return raft.Status().Lead != silent.ID() })
	}
	for _, restart := range restarts { // A split vote is left to the timer.
		restart()
	}
	grouptest.Await(t, "another leader", func() bool { return g.Leader() != leader })
}

func TestALeaderThatAnswersCallsIsLeftToRaftsTimer(t *testing.T) {
	g := grouptest.Start(t, 3)
	aQuietMoment(t, "no follower called for the election", func() bool { return silence(t, g) == 0 })
}

func TestOneFollowersSuspicionDeposesNoOne(t *testing.T) {
	g := grouptest.Start(t, 3)
	aQuietMoment(t, "the leader stayed", func() bool {
		leader := g.Leader()
		raft := g.Nodes[leader].Member.Server().InternalsForTest().Raft
		term := raft.Status().GetTerm()
		first, second := (leader+1)%3, (leader+2)%3
		if g.Nodes[second].Member.Server().ID() < g.Nodes[first].Member.Server().ID() {
			first = second
		}
		for range 10 {
			g.Nodes[first].Member.Stand(t.Context())
		}
		return raft.Status().GetTerm() == term
	})
}
