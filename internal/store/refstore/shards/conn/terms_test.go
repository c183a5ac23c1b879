package conn_test

import (
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/timeouts"
)

// followers counts the calls that each is sent.
type followers struct {
	conn.Caller
	calls map[string]int
}

func (followers) Healthy(string) bool { return true }

func (f followers) Start(addr string, _ rpc.Method, _ []byte, done func([]byte, error)) {
	f.calls[addr]++
	done(nil, nil)
}

func TestTermsAreAskedOfEachFollowerInTurn(t *testing.T) {
	const polls = 100_000
	f := followers{calls: map[string]int{}}
	s := conn.NewPool(f, nil).Shard(1)
	for range polls {
		s.PollTerms([]string{"a", "b"}, 1, 0)
	}
	if min(f.calls["a"], f.calls["b"]) < polls/4 {
		t.Errorf("the followers were asked %v times", f.calls)
	}
}

// lateFollowers all give one term, well after a hedge is due.
type lateFollowers struct {
	followers
	term proto.MemberTerm
}

func (f lateFollowers) Start(_ string, _ rpc.Method, _ []byte, done func([]byte, error)) {
	time.AfterFunc(timeouts.Failover, func() { done(message.Encode((&proto.TermsReply{f.term}).Fields), nil) })
}

func TestAReadIsNotDoneAgainBecauseEveryFollowerIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		claim := proto.LeaderClaim{Leader: proto.MemberTerm{Shard: 1, Member: 1, Term: 5}, Voters: []uint64{1, 2, 3}}
		s := conn.NewPool(lateFollowers{term: proto.MemberTerm{Shard: 1, Member: 2, Term: 5}}, nil).Shard(1)
		if !s.PollTerms([]string{"a", "b"}, 1, 0).Confirms(t.Context(), claim) {
			t.Error("the poll gave up")
		}
	})
}
