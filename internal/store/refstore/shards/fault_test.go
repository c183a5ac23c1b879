package shards_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/replica"
	"coppice.dev/coppice/internal/store/refstore/shards/shardtest"
)

func TestALostReplyIsUnknownAndAnUndeliveredSwapIsResent(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 1, 1, 1)
	f := r.NewFixture()
	var tries atomic.Int32
	r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
		if m != proto.MethodSwap.Name {
			return send(ctx)
		}
		if tries.Add(1) == 1 {
			return nil, rpc.ErrNotSent
		}
		send(ctx)
		return nil, rpc.ErrNoReply
	})
	_, err := f.Store.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: f.Key("x"), Put: []byte("x")}}})
	if !errors.Is(err, refstore.ErrUnknown) || tries.Load() != 2 || f.Get(f.Key("x")).Value == nil {
		t.Fatalf("got %v after %d tries", err, tries.Load())
	}
}

func TestAShardThatIsDownFailsOnlyItsOwnKeysAndWholeListings(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 2, 2, 1)
	f := r.NewFixture()
	var queries []refstore.Query
	var live []refstore.Entry
	for _, e := range f.Fill("b", 20) {
		queries = append(queries, refstore.Query{Key: e.Key})
		if r.State().Owners[e.Key.Slot()] == 1 {
			live = append(live, e)
		}
	}
	r.Groups[2].Stop(0)

	var read []refstore.Entry
	for _, result := range f.Store.Read(t.Context(), queries...) {
		if result.Err == nil {
			read = append(read, result.Entry)
		} else if !errors.Is(result.Err, refstore.ErrUnavailable) {
			t.Error(result.Err)
		}
	}
	f.Same(read, live, 0)
	partial := f.Range()
	partial.Partial = true
	var listed []refstore.Entry
	var last error
	for e, err := range f.Store.List(t.Context(), partial) {
		if last = err; err == nil {
			listed = append(listed, e)
		}
	}
	f.Same(listed, live, 0)
	if !errors.Is(last, refstore.ErrPartial) {
		t.Errorf("a partial listing ended with %v", last)
	}
	oneSlot := f.Range()
	oneSlot.Prefix = live[0].Key.Name + "\x00"
	f.Same(f.List(oneSlot), nil, 0)
	for e, err := range f.Store.List(t.Context(), f.Range()) {
		if !errors.Is(err, refstore.ErrUnavailable) {
			t.Fatalf("a whole listing yielded %q, %v", e.Key.Name, err)
		}
	}
}

func TestAReaderThatLeavesEarlyKeepsTheAnswersThatCame(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 3, 3, 1)
	f := r.NewFixture()
	all := f.Fill("b", 20)
	var queries []refstore.Query
	for _, e := range all {
		queries = append(queries, refstore.Query{Key: e.Key})
	}
	var readers sync.WaitGroup
	for range 16 {
		readers.Go(func() {
			for range 100 {
				ctx, cancel := context.WithTimeout(t.Context(), rand.N(3*time.Millisecond))
				for i, got := range f.Store.Read(ctx, queries...) {
					if got.Err == nil && got.Version != all[i].Version || got.Err != nil && !errors.Is(got.Err, ctx.Err()) {
						t.Errorf("%q: version %d, %v", got.Key.Name, got.Version, got.Err)
					}
				}
				cancel()
			}
		})
	}
	readers.Wait()
}

func TestARequestThatAShardHasFailedWaitsForItNoMore(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 2, 2, 1)
	f := r.NewFixture()
	keys := map[cluster.ShardID]refstore.Key{}
	for _, e := range f.Fill("b", 20) {
		keys[r.State().Owners[e.Key.Slot()]] = e.Key
	}
	r.Groups[2].Stop(0)
	ctx, cancel := context.WithTimeout(refstore.WithDeadline(t.Context()), time.Minute) // Each of 1,000 calls would wait 250 ms.
	defer cancel()
	for i := range 500 {
		results := f.Store.Read(ctx, refstore.Query{Key: keys[2]})
		_, err := f.Store.Swap(ctx, refstore.Txn{Steps: []refstore.Step{{Key: keys[2], Put: []byte("x")}}})
		if !errors.Is(results[0].Err, refstore.ErrUnavailable) || !errors.Is(err, refstore.ErrUnavailable) {
			t.Fatalf("a shard that is down gave %v and %v", results[0].Err, err)
		}
		if err := f.Store.Read(ctx, refstore.Query{Key: keys[1]})[0].Err; err != nil {
			t.Fatalf("after %d rounds, the other shard gave %v", i, err)
		}
	}
}
