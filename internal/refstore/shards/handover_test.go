package shards

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"coppice.dev/coppice/internal/quorum/quorumtest"
	"coppice.dev/coppice/internal/refstore"
	"coppice.dev/coppice/internal/rpc"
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
		case methodWitness.name:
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
	if _, err := s.try(t.Context(), r.groups[1].Nodes[0].Addr, methodSwap, encodeTxn(txn)); err != nil {
		t.Error(err)
	}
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
	quorumtest.Await(t, "the entry", func() bool { return leader.etcd.CommittedIndex() > committed })
	end()
	time.Sleep(10 * time.Millisecond)
	applying.Unlock()
	if err := <-outcome; err != nil {
		t.Error(err)
	}
}
