package conn_test

import (
	"testing"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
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
