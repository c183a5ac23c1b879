package etcdgroup

import (
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/support/timeouts"
)

func TestAnIdleGroupSendsFewHeartbeatsAndNoFollowerMissesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		known := func() uint64 { return 1 }
		leader, follower := &dozer{self: 1, leader: known}, &dozer{self: 2, leader: known}
		beats, silence := make(chan time.Time, 1), make(chan time.Time, timeouts.ElectionTicks)
		go leader.keepTime(t.Context(), beats)
		go follower.keepTime(t.Context(), silence)
		ticksFor := func(heartbeats int) int {
			began := time.Now()
			for range heartbeats {
				<-beats
				synctest.Wait()
				if len(silence) >= timeouts.ElectionTicks/2 {
					t.Fatal("the follower has nearly given up on its leader")
				}
				for len(silence) > 0 {
					<-silence
				}
				follower.notice(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()})
				leader.notice(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum()})
			}
			return int(time.Since(began) / timeouts.Tick)
		}
		ticksFor(1)
		for _, work := range []*raftpb.Message{{Type: raftpb.MsgApp.Enum()}, {Type: raftpb.MsgHeartbeat.Enum(), Context: []byte("read")}} {
			leader.notice(work)
			follower.notice(work)
			busy, _, idle := ticksFor(leaderDozesAfterTicks), ticksFor(2), ticksFor(10)
			if busy != leaderDozesAfterTicks || idle != 10*dozeFactor {
				t.Errorf("after %v the first heartbeats took %d ticks, and the last %d", work.GetType(), busy, idle)
			}
		}
		leaderless := &dozer{self: 2, leader: func() uint64 { return raft.None }}
		if leaderless.idleTicks.Store(2 * leaderDozesAfterTicks); leaderless.dozes() {
			t.Error("a member dozes with no leader")
		}
	})
}

func TestEtcdsNeedlessLoopsAreSlowedDown(t *testing.T) {
	if !loopFound {
		t.Error("this etcd has other names for their periods")
	}
}
