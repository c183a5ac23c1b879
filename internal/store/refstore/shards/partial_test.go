package shards

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// troubledShard is the catalog and the network of a shard of one member.
type troubledShard struct {
	conn.Caller
	began time.Time
	// It has no leader at first, and its pings may be so late meanwhile. After that, it takes readTime to read a key.
	leaderless, pingDelay, readTime time.Duration
}

func (*troubledShard) State() *cluster.State {
	state := &cluster.State{
		Nodes:  map[cluster.NodeID]cluster.Node{1: {ID: 1, Addr: "member"}},
		Shards: map[cluster.ShardID]cluster.Shard{1: {ID: 1, Members: []cluster.NodeID{1}}},
	}
	for slot := range state.Owners {
		state.Owners[slot] = 1
	}
	return state
}

func (*troubledShard) Queueing() time.Duration  { return 0 }
func (s *troubledShard) Alive(addr string) bool { return s.AliveWithin(addr, timeouts.Silence) }

func (s *troubledShard) AliveWithin(_ string, patience time.Duration) bool {
	return min(s.pingDelay, time.Since(s.began)) < patience
}

func (s *troubledShard) Call(ctx context.Context, _ string, _ rpc.Method, encoded []byte) ([]byte, error) {
	var req proto.Request
	var queries proto.ReadRequest
	if err := errors.Join(message.Decode(encoded, req.Fields), message.Decode(req.Body, queries.Fields)); err != nil {
		return nil, err
	}
	if left := s.leaderless - time.Since(s.began); left > timeouts.Quorum {
		wait.For(ctx, timeouts.Quorum)
		return nil, proto.ErrNotNow
	} else if !wait.For(ctx, max(left, 0)+s.readTime*time.Duration(len(queries))) {
		return nil, rpc.ErrNoReply
	}
	answers := make(proto.ReadReply, len(queries))
	for i := range answers {
		answers[i].Owned = true
	}
	var reply proto.Response
	reply.SetBody(answers.Fields)
	reply.SetHeader(proto.Header{Leads: true})
	return reply, nil
}

func TestAPartialReadDoesWithoutADeadShardButNotASlowOne(t *testing.T) {
	const ms, never = time.Millisecond, time.Hour
	for name, c := range map[string]struct {
		shard  troubledShard
		want   string
		within time.Duration
	}{
		"ALongElection":      {troubledShard{leaderless: 3500 * ms}, "answered", 3500 * ms},
		"WithLatePings":      {troubledShard{leaderless: 3500 * ms, pingDelay: 500 * ms}, "answered", 3500 * ms},
		"ALeaderThatIsLate":  {troubledShard{readTime: 5000 * ms}, "overloaded", timeouts.ShardCall},
		"NoQuorum":           {troubledShard{leaderless: never}, "down", timeouts.ShardCall},
		"MembersFallenQuiet": {troubledShard{leaderless: never, pingDelay: never}, "down", timeouts.ShardDown + recheckEvery},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute)
				c.shard.began = time.Now()
				query := refstore.Query{Key: refstore.Key{Kind: refstore.KindRef, Repo: 1, Name: "refs/heads/x"}, Partial: true}
				got, err := "answered", NewClient(&c.shard, &c.shard).Read(t.Context(), query)[0].Err
				if errors.Is(err, admit.ErrOverloaded) {
					got = "overloaded"
				} else if errors.Is(err, refstore.ErrUnavailable) {
					got = "down"
				} else if err != nil {
					t.Fatal(err)
				}
				if took := time.Since(c.shard.began); got != c.want || took > c.within {
					t.Errorf("the shard counted as %s after %v: %v", got, took, err)
				}
			})
		})
	}
}
