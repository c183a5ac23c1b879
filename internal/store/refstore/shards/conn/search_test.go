package conn

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/timeouts"
)

// loneMember is the catalog and the network of a shard of one, which answers any call unless it is down.
type loneMember struct {
	down  atomic.Bool
	calls atomic.Int64
}

func (*loneMember) State() *cluster.State {
	return &cluster.State{
		Nodes:  map[cluster.NodeID]cluster.Node{1: {ID: 1, Addr: "member"}},
		Shards: map[cluster.ShardID]cluster.Shard{1: {ID: 1, Members: []cluster.NodeID{1}}},
	}
}

func (m *loneMember) Call(context.Context, string, rpc.Method, []byte) ([]byte, error) {
	m.calls.Add(1)
	if m.down.Load() {
		return nil, rpc.ErrNotSent
	}
	var reply proto.Response
	reply.SetHeader(proto.Header{Leads: true})
	return reply, nil
}

func (m *loneMember) CallBulk(ctx context.Context, addr string, method rpc.Method, req []byte) ([]byte, error) {
	return m.Call(ctx, addr, method, req)
}

func (*loneMember) Queueing() time.Duration { return 0 }

func (m *loneMember) Healthy(string) bool { return !m.down.Load() }

// The clock is simulated, so an outage's length is exact however slow the machine is.
func TestOnlyAnUnbrokenOutageFailsCallsEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := new(loneMember)
		s := NewPool(member, member).Shard(1)
		callThroughOutage := func(lasting time.Duration) error {
			member.down.Store(true)
			end := time.AfterFunc(lasting, func() { member.down.Store(false) })
			defer end.Stop()
			return s.Call(t.Context(), proto.MethodRead, nil, func(*message.Codec) {})
		}
		brief := timeouts.ShardCall * 3 / 4
		openBreaker := func() {
			t.Helper()
			for _, lasting := range []time.Duration{time.Hour, brief, brief} {
				if err := callThroughOutage(lasting); !errors.Is(err, refstore.ErrUnavailable) {
					t.Fatalf("a call to a shard that had long been down waited for it, and got %v", err)
				}
			}
		}

		for range 3 {
			if err := callThroughOutage(brief); err != nil {
				t.Fatalf("brief outages were added up: %v", err)
			}
		}

		openBreaker()
		if err := callThroughOutage(outageTimeout / 2); err != nil {
			t.Errorf("a call missed the shard's return: %v", err)
		}
		if err := callThroughOutage(brief); err != nil {
			t.Errorf("the breaker stayed open after the shard's return: %v", err)
		}

		openBreaker()
		time.Sleep(2 * timeouts.ShardCall)
		before := member.calls.Load()
		time.Sleep(2 * timeouts.ShardCall)
		if calls := member.calls.Load() - before; calls > 0 {
			t.Errorf("with no one waiting, the shard was called %d times", calls)
		}
		if err := callThroughOutage(brief); err != nil {
			t.Errorf("an outage that no one had watched counted as unbroken: %v", err)
		}
	})
}

func (*loneMember) Start(_ string, _ rpc.Method, _ []byte, done func([]byte, error)) {
	done(nil, rpc.ErrNotSent)
}

func (m *loneMember) Alive(addr string) bool { return m.Healthy(addr) }

func (m *loneMember) AliveWithin(addr string, _ time.Duration) bool { return m.Alive(addr) }

// livingMember answers pings, whether or not it has a quorum.
type livingMember struct{ *loneMember }

func (livingMember) Alive(string) bool                      { return true }
func (livingMember) AliveWithin(string, time.Duration) bool { return true }

func TestAShardOfLivingMembersIsDownOnceItHasLongHadNoQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := livingMember{new(loneMember)}
		c := NewPool(member, member)
		member.down.Store(true)
		go c.Shard(1).Call(t.Context(), proto.MethodRead, nil, func(*message.Codec) {})
		time.Sleep(timeouts.ShardDown / 2)
		if c.Down(1) {
			t.Error("an election was taken for an outage")
		}
		time.Sleep(timeouts.ShardDown)
		if !c.Down(1) {
			t.Error("the shard is not down")
		}
		member.down.Store(false)
		time.Sleep(timeouts.Search)
		if c.Down(1) {
			t.Error("the shard is still down after its return")
		}
	})
}

// silent is a network on which no node answers, and all are known not to.
type silent struct {
	Caller
	calls atomic.Int64
}

func (*silent) Healthy(string) bool     { return false }
func (*silent) Queueing() time.Duration { return 0 }
func (*silent) Alive(string) bool       { return false }

func (s *silent) Call(ctx context.Context, _ string, _ rpc.Method, _ []byte) ([]byte, error) {
	s.calls.Add(1)
	<-ctx.Done()
	return nil, rpc.ErrNoReply
}

func TestASwapLeavesAReplacedMemberThatIsKnownToBeSilentAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := new(silent)
		s := NewPool(network, nil).Shard(1)
		SetLeader(s, "a new leader")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began := time.Now()
		err := s.Try(ctx, "the old leader", proto.MethodSwap, nil, proto.Ignored)
		if took := time.Since(began); !errors.Is(err, rpc.ErrNoReply) || took != timeouts.Stall || network.calls.Load() != 1 {
			t.Errorf("got %v after %v and %d calls", err, took, network.calls.Load())
		}
	})
}
