package etcdgroup_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/support/timeouts"
)

// These tests do not run beside others, since they count the suspicions of the whole process.

// silence stops a leader's Raft from being heard, and returns the number of suspicions until another leads.
func silence(t *testing.T, g *grouptest.Group, alsoCalls bool) (suspicions int) {
	leader, before := g.Leader(), etcdgroup.Suspicions()
	n, server := g.Nodes[leader], g.Nodes[leader].Member.Server().InternalsForTest()
	if alsoCalls {
		n.Host.DelayReports(func() { time.Sleep(time.Second) })
		defer n.Host.DelayReports(func() {})
	}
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
	aQuietMoment(t, "both followers called for the election", func() bool { return silence(t, g, true) >= 2 })
}

func TestALeaderThatAnswersCallsIsLeftToRaftsTimer(t *testing.T) {
	g := grouptest.Start(t, 3)
	aQuietMoment(t, "no follower called for the election", func() bool { return silence(t, g, false) == 0 })
}

func TestALeaderIsNotGivenUpForBeingAsLateAsEveryPeer(t *testing.T) {
	late := 10 * timeouts.LeaderCheck
	for _, c := range []struct {
		usualLag, answerAfter time.Duration
		awaited               bool
	}{{late / 2, late, true}, {time.Millisecond, late, false}, {time.Hour, 2 * timeouts.Election, false}} {
		synctest.Test(t, func(t *testing.T) {
			outcome := make(chan error, 1)
			defer time.AfterFunc(c.answerAfter, func() { outcome <- nil }).Stop()
			if etcdgroup.Succeeds(outcome, c.usualLag) != c.awaited {
				t.Errorf("want %+v", c)
			}
		})
	}
}

func TestAFollowerGoesByHowLateItsPeersHaveBeen(t *testing.T) {
	late, n := 10*timeouts.LeaderCheck, grouptest.Start(t, 1).Nodes[0]
	creds, err := rpc.NewCredentials(grouptest.Secret)
	if err != nil {
		t.Fatal(err)
	}
	peers := []*rpctest.Port{rpctest.NewPort(t), rpctest.NewPort(t), rpctest.NewPort(t)}
	for _, port := range peers {
		server := rpc.NewServer(creds)
		defer server.Close()
		server.Handle(etcdgroup.MethodReport, func(context.Context, []byte) ([]byte, error) { return []byte("{}"), nil })
		go server.Serve(port.Listen())
	}
	grouptest.Await(t, "a peer to be waited for, that is as late as the rest", func() bool {
		var calls sync.WaitGroup
		defer calls.Wait()
		for _, port := range peers {
			port.Freeze()
			calls.Go(func() { _, _ = n.Client.Call(t.Context(), port.Addr, etcdgroup.MethodReport, nil) })
			calls.Go(func() {
				time.Sleep(late)
				port.Thaw()
			})
		}
		return n.Member.Answers(t.Context(), peers[0].Addr)
	})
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
