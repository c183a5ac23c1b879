package shards

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestASwapStaysWithAReplacedMemberThatStillAnswers(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f := r.fixture()
	s, asked := f.Store.(*Client).shard(1), make(chan struct{}, 1)
	s.target, s.targetLeads = "a new leader", true
	r.meddleWith(func(ctx context.Context, m rpc.Method, send sender) ([]byte, error) {
		reply, err := send(t.Context())
		switch m {
		case methodPing.name:
			select {
			case asked <- struct{}{}:
			default:
			}
		case methodSwap.name:
			for range 2 {
				select {
				case <-asked:
				case <-ctx.Done():
					return nil, rpc.ErrNoReply
				}
			}
		}
		return reply, err
	})
	txn := refstore.Txn{Steps: []refstore.Step{{Key: f.Key("x"), Put: []byte("x")}}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := s.try(ctx, r.groups[1].Nodes[0].Addr, methodSwap, encodeTxn(txn), ignored); err != nil {
		t.Error(err)
	}
}

// silent is a network on which no node answers, and all are known not to.
type silent struct {
	Caller
	calls atomic.Int64
}

func (*silent) Healthy(string) bool { return false }

func (s *silent) Call(ctx context.Context, _ string, _ rpc.Method, _ []byte) ([]byte, error) {
	s.calls.Add(1)
	<-ctx.Done()
	return nil, rpc.ErrNoReply
}

func TestASwapLeavesAReplacedMemberThatIsKnownToBeSilentAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := new(silent)
		s := NewClient(network, nil).shard(1)
		s.target, s.targetLeads = "a new leader", true
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began := time.Now()
		err := s.try(ctx, "the old leader", methodSwap, nil, ignored)
		if took := time.Since(began); !errors.Is(err, rpc.ErrNoReply) || took != stallDelay || network.calls.Load() != 1 {
			t.Errorf("got %v after %v and %d calls", err, took, network.calls.Load())
		}
	})
}

func TestAnEntryThatOutlivesItsReignIsAnswered(t *testing.T) {
	t.Parallel()
	leader := newRig(t, 1, 1, 1).leader(1)
	reign, end := context.WithCancel(t.Context())
	defer end()
	leader.reign.Store(&reign)

	applying, committed := leader.etcd.Backend().BatchTx(), leader.etcd.CommittedIndex()
	applying.Lock()
	outcome := make(chan error, 1)
	go func() {
		_, err := leader.propose(&pb.TxnRequest{Success: []*pb.RequestOp{remove([]byte("\x00nothing"))}})
		outcome <- err
	}()
	grouptest.Await(t, "the entry", func() bool { return leader.etcd.CommittedIndex() > committed })
	end()
	time.Sleep(10 * time.Millisecond)
	applying.Unlock()
	if err := <-outcome; err != nil {
		t.Error(err)
	}
}
