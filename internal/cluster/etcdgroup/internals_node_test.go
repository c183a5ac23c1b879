package etcdgroup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/support/timeouts"
)

// newFollower returns the second of three members, which has yet to hear from the first.
func newFollower(t *testing.T, patience int) (_ *lockedNode, heartbeat *raftpb.Message) {
	one, log := uint64(1), raft.NewMemoryStorage()
	founded := &raftpb.SnapshotMetadata{Index: &one, Term: &one, ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}}}
	if err := log.ApplySnapshot(&raftpb.Snapshot{Metadata: founded}); err != nil {
		t.Fatal(err)
	}
	config := &raft.Config{ID: 2, ElectionTick: timeouts.ElectionTicks, HeartbeatTick: 1, Storage: log, MaxInflightMsgs: 1, PreVote: true}
	node := lockNode(raft.RestartNode(config), func() {}, func() int { return patience }, &commits{})
	return node, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &one, To: &config.ID, Term: &one}
}

func TestABusyFollowerWaitsLongerForItsLeaderButNotForEver(t *testing.T) {
	for _, patience := range []int{1, maxPatience} {
		node, heartbeat := newFollower(t, patience)
		_ = node.Step(t.Context(), heartbeat)
		ticks, least := 0, patience*timeouts.ElectionTicks
		for ; node.Status().Lead != raft.None && ticks <= 2*least; ticks++ {
			node.Tick()
		}
		if ticks < least || ticks > 2*least {
			t.Errorf("with a patience of %d it stood after %d ticks", patience, ticks)
		}
	}
}

// Package rpc tests that a peer has as long as AliveWithin is given, and longer while replies queue.
func TestALeaderHasLongerToAnswerTheLaterEveryPeerIs(t *testing.T) {
	const ms = time.Millisecond
	for strain, want := range map[timeouts.Strain]int{
		{Queueing: ms}: 1, {Queueing: 5 * ms}: 2, {Queueing: 10 * ms}: 3, {MachineLag: 150 * ms}: 2, {Queueing: time.Hour}: maxPatience,
	} {
		if got := patienceUnder(strain); got != want {
			t.Errorf("under %+v the patience is %d, want %d", strain, got, want)
		}
	}
}

func TestAProposalWaitsUntilThereIsALeaderOrNoHope(t *testing.T) {
	for _, want := range []error{nil, raft.ErrStopped, context.Canceled} {
		synctest.Test(t, func(t *testing.T) {
			node, heartbeat := newFollower(t, 1)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			outcome := make(chan error)
			go func() { outcome <- node.Propose(ctx, []byte("x")) }()
			synctest.Wait()
			map[error]func(){nil: func() { _ = node.Step(ctx, heartbeat) }, raft.ErrStopped: node.Stop, context.Canceled: cancel}[want]()
			if err := <-outcome; !errors.Is(err, want) {
				t.Errorf("it ended with %v, and not %v", err, want)
			}
		})
	}
}
