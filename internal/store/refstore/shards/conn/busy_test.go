package conn_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/timeouts"
)

// busyLeader is a shard of two members, whose leader takes lag to answer.
type busyLeader struct {
	conn.Caller
	lag, followerCalls, looks atomic.Int64
	silent                    atomic.Bool
}

func (*busyLeader) State() *cluster.State {
	shards := map[cluster.ShardID]cluster.Shard{}
	for id := range cluster.ShardID(100) {
		shards[id+1] = cluster.Shard{Members: []cluster.NodeID{1, 2}}
	}
	return &cluster.State{Nodes: map[cluster.NodeID]cluster.Node{1: {Addr: "leader"}, 2: {Addr: "follower"}}, Shards: shards}
}

func (*busyLeader) Queueing() time.Duration { return 0 }

func (b *busyLeader) Alive(string) bool {
	b.looks.Add(1)
	return !b.silent.Load()
}

func (b *busyLeader) AliveWithin(string, time.Duration) bool { return !b.silent.Load() }

func (b *busyLeader) Call(_ context.Context, addr string, _ rpc.Method, _ []byte) ([]byte, error) {
	if addr == "leader" {
		time.Sleep(time.Duration(b.lag.Load()))
	} else {
		b.followerCalls.Add(1)
	}
	var reply proto.Response
	reply.SetHeader(proto.Header{Leads: addr == "leader"})
	return reply, nil
}

func TestALeaderThatIsMerelyBusyKeepsItsCallsAndIsNotSearchedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := new(busyLeader)
		s := conn.NewPool(b, b).Shard(1)
		s.Locate(t.Context())
		b.lag.Store(int64(3 * timeouts.Stall))
		for range 500 {
			go s.Call(t.Context(), proto.MethodPing, nil, proto.Ignored)
			time.Sleep(timeouts.Stall / 10)
		}
		if leader, asked := s.Leader(), b.followerCalls.Load(); leader != "leader" || asked > 50 {
			t.Errorf("the leader is taken to be %q, and the follower was called %d times", leader, asked)
		}
		time.Sleep(time.Minute)
	})
}

// A gateway of a large cluster calls each shard so seldom that no other call has just shown who leads.
func TestALoneSlowCallStartsASearchOnlyIfTheLeaderAnswersNoPing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := new(busyLeader)
		b.lag.Store(int64(3 * timeouts.Stall))
		s := conn.NewPool(b, b).Shard(1)
		for range 10 {
			s.Call(t.Context(), proto.MethodPing, nil, proto.Ignored)
			time.Sleep(time.Second)
		}
		if leader, asked := s.Leader(), b.followerCalls.Load(); leader != "leader" || asked != 1 {
			t.Errorf("the leader is taken to be %q, and the follower was called %d times", leader, asked)
		}
		b.silent.Store(true)
		s.Call(t.Context(), proto.MethodPing, nil, proto.Ignored)
		if b.followerCalls.Load() == 1 {
			t.Error("no one looked for a silent leader's successor")
		}
		time.Sleep(time.Minute)
	})
}

func TestANodeWhoseCallsAreAllLateSearchesFewShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := new(busyLeader)
		pool := conn.NewPool(b, b)
		for id := range b.State().Shards {
			conn.SetLeader(pool.Shard(id), "leader")
		}
		b.lag.Store(int64(time.Second))
		for id := range b.State().Shards {
			go pool.Shard(id).Call(t.Context(), proto.MethodPing, nil, proto.Ignored)
		}
		time.Sleep(time.Minute)
		if asked := b.followerCalls.Load(); asked == 0 || asked > 12 {
			t.Errorf("followers were called %d times", asked)
		}
		if each := b.looks.Load() / int64(len(b.State().Shards)); each > 15 {
			t.Errorf("each call woke %d times while it waited", each)
		}
	})
}
