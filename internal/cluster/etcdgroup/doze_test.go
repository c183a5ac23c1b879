package etcdgroup

import (
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/support/timeouts"
)

type countedTicks struct {
	raft.Node
	ticks int
}

func (c *countedTicks) Tick() { c.ticks++ }

func TestAnIdleGroupSendsFewHeartbeatsAndNoFollowerMissesThem(t *testing.T) {
	var beats, silence countedTicks
	known := uint64(1)
	leader := &dozer{Node: &beats, self: 1, leader: func() uint64 { return 1 }}
	follower := &dozer{Node: &silence, self: 2, leader: func() uint64 { return known }}
	beatsIn := func(ticks int) int {
		beats.ticks = 0
		for range ticks {
			before := beats.ticks
			leader.Tick()
			follower.Tick()
			if silence.ticks >= timeouts.ElectionTicks/2 {
				t.Fatal("the follower has nearly given up on its leader")
			}
			if beats.ticks > before {
				silence.ticks = 0
				follower.notice(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()})
				leader.notice(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum()})
			}
		}
		return beats.ticks
	}
	for _, work := range []*raftpb.Message{{Type: raftpb.MsgApp.Enum()}, {Type: raftpb.MsgHeartbeat.Enum(), Context: []byte("read")}} {
		leader.notice(work)
		follower.notice(work)
		if busy, idle := beatsIn(leaderDozesAfterTicks), beatsIn(10*dozeFactor); busy != leaderDozesAfterTicks || idle != 10 {
			t.Errorf("after %v there were %d heartbeats, and then %d", work.GetType(), busy, idle)
		}
	}
	if known = raft.None; follower.dozes() {
		t.Error("a member dozes with no leader")
	}
}
