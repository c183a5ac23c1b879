package etcdgroup

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// This is a faster failure detector for the leader than Raft's election timer.
//
// Raft must be slow to replace a leader, as heartbeats wait behind its fsyncs, and it then waits a random time
// more, lest two members stand at once. But a call needs no disk. So a follower that hears nothing calls its
// leader, and if package rpc then finds that one down, it forgets the leader, and stands in its turn. Raft's pre-vote still
// decides: a member that hears the leader refuses, so nothing happens unless a majority have found it gone.
const (
	// A leader is called after quietChecks, which outlast a heartbeat.
	quietChecks = 4
	// Each member stands staggerChecks after the one before it, in case that one is down or behind.
	staggerChecks = 2
	// After campaignChecks a member leaves the election to Raft's own timer.
	campaignChecks = 15
	// An election that has no winner after voteChecks was probably split, and the members stand once more.
	voteChecks = 5
)

// On full machines every leader is silent now and then, and its successor would be no quicker. So each queueingPerPatience
// that replies queue for stretches both the wait for a silent one and Raft's timer by their usual length. See journal/slow-leaders.md.
const queueingPerPatience, maxPatience = 4 * time.Millisecond, 4

// A vote waits for two syncs, so on slow disks each election would be overtaken by the next. Each lagPerPatience does the same.
const lagPerPatience = 100 * time.Millisecond

func (m *Member) patience() int { return patienceUnder(m.host.client.Strain()) }

func patienceUnder(strain timeouts.Strain) int {
	return min(1+int(max(strain.Queueing/queueingPerPatience, strain.MachineLag/lagPerPatience)), maxPatience)
}

// detectLeaderFailure runs for as long as the engine does.
func (m *Member) detectLeaderFailure(ctx context.Context, e *engine) {
	for quiet := 0; e.dozer.beat(ctx, timeouts.LeaderCheck); {
		leader := e.Lead()
		quiet++
		if e.sender.answered.Swap(false) || leader == raft.None || e.leads() {
			quiet = 0
		}
		if quiet >= quietChecks {
			quiet = 0
			if m.isGone(ctx, e, leader) {
				suspicions.Inc()
				m.stand(ctx, e, leader)
			}
		}
	}
}

// isGone calls a leader, and reports whether that turns out to be down before it answers or is heard from.
func (m *Member) isGone(ctx context.Context, e *engine, leader uint64) bool {
	addr, isMember := e.public.AddrOf(leader)
	if !isMember {
		return false
	}
	var ended atomic.Bool
	m.host.client.Start(addr, methodGreet, nil, func([]byte, error) { ended.Store(true) })
	for wait.For(ctx, timeouts.LeaderCheck) && !e.sender.answered.Load() && e.Lead() == leader {
		hasEnded := ended.Load()
		if isDown := !m.host.client.AliveWithin(addr, time.Duration(m.patience())*timeouts.Silence); isDown || hasEnded {
			return isDown
		}
	}
	return false
}

// stand asks for votes, after a delay that differs for each member, until there is a leader or it is time to leave that to Raft.
func (m *Member) stand(ctx context.Context, e *engine, leader uint64) {
	delay := 0
	for _, member := range e.members().Voters() {
		if member.ID != leader && member.ID < uint64(e.MemberID()) {
			delay += staggerChecks
		}
	}
	_ = e.raft.ForgetLeader(ctx) // It fails only when the engine stops, as Campaign does.
	if e.campaign(ctx, delay) && wait.For(ctx, voteChecks*timeouts.LeaderCheck) {
		e.campaign(ctx, delay)
	}
}

// campaign reports whether it ended because an election began, and not for a leader or for want of votes.
func (e *engine) campaign(ctx context.Context, delay int) (electing bool) {
	term := e.raft.Status().GetTerm()
	for check := range campaignChecks {
		if now := e.raft.Status(); now.GetTerm() != term || now.Lead != raft.None {
			return now.Lead == raft.None
		}
		if check >= delay {
			_ = e.raft.Campaign(ctx)
		}
		if !wait.For(ctx, timeouts.LeaderCheck) {
			break
		}
	}
	return false
}
