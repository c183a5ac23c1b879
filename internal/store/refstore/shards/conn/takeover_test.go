package conn_test

import (
	"context"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/replica"
	"coppice.dev/coppice/internal/store/refstore/shards/shardtest"
)

func TestASwapStaysWithAReplacedMemberThatStillAnswers(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 1, 1, 1)
	f := r.NewFixture()
	s, asked := f.Store.(*shards.Client).Shard(1), make(chan struct{}, 1)
	conn.SetLeader(s, "a new leader")
	r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
		reply, err := send(t.Context())
		switch m {
		case proto.MethodPing.Name:
			select {
			case asked <- struct{}{}:
			default:
			}
		case proto.MethodSwap.Name:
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
	if err := s.Try(ctx, r.Groups[1].Nodes[0].Addr, proto.MethodSwap, proto.AppendTxn(nil, txn), proto.Ignored); err != nil {
		t.Error(err)
	}
}
