package etcdgroup

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// This is a faster failure detector for the leader than Raft's election timer.
//
// Raft must be slow to replace a leader, as heartbeats wait behind its fsyncs, and it then waits a random time
// more, lest two members stand at once. But a call needs no disk. So a follower that hears nothing calls its
// leader, and if that is in vain it forgets the leader, and stands in its turn. Raft's pre-vote still decides:
// a member that hears the leader refuses, so nothing happens unless a majority have found it gone.
//
// Time is counted in checks, so that a pause of this process is not blamed on the leader.
const (
	// A leader is called after quietChecks, which outlast a heartbeat, and has answerChecks to answer.
	quietChecks, answerChecks = 4, 4
	// It has usualLags more if all peers are late. An election would then only add to their work.
	usualLags = 4
	// Each member stands staggerChecks after the one before it, in case that one is down or behind.
	staggerChecks = 2
	// After campaignChecks a member leaves the election to Raft's own timer.
	campaignChecks = 15
	// An election that has no winner after voteChecks was probably split, and the members stand once more.
	voteChecks = 5
)

// On full machines every leader is silent now and then, and its successor would be no quicker. So each queueingPerPatience
// that replies queue for stretches both this detector and Raft's timer by their usual length. See journal/failover.md.
const queueingPerPatience, maxPatience = 10 * time.Millisecond, 4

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
		if quiet >= (quietChecks+answerChecks)*m.patience()-answerChecks {
			quiet = 0
			if m.isGone(ctx, e, leader) {
				suspicions.Inc()
				m.stand(ctx, e, leader)
			}
		}
	}
}

// isGone reports whether a leader neither answers a call nor is heard from meanwhile.
func (m *Member) isGone(ctx context.Context, e *engine, leader uint64) bool {
	members := e.members()
	i := slices.IndexFunc(members, func(member MemberInfo) bool { return member.ID == leader })
	return i >= 0 && !m.answers(ctx, members[i].Addr) && ctx.Err() == nil && !e.sender.answered.Load() && e.Lead() == leader
}

// answers calls a node, and reports whether it replies in time.
func (m *Member) answers(ctx context.Context, addr string) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcome := make(chan error, 1)
	go func() {
		_, err := rpc.CallJSON[Report](ctx, m.host.client, addr, methodReport, m.group)
		outcome <- err
	}()
	return succeeds(outcome, m.host.client.UsualLag())
}

// succeeds reports whether a call ends well in time, given how late calls usually are.
func succeeds(outcome <-chan error, usualLag time.Duration) bool {
	for range answerChecks + min(usualLags*usualLag, timeouts.Election)/timeouts.LeaderCheck {
		select {
		case err := <-outcome:
			return err == nil
		case <-time.After(timeouts.LeaderCheck):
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
