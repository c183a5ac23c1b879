package shards_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/replica"
	"coppice.dev/coppice/internal/store/refstore/shards/shardtest"
	"coppice.dev/coppice/internal/support/batch"
)

func TestAReadAsksEachShardOnce(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 3, 2, 1)
	f := r.NewFixture()
	var queries []refstore.Query
	for _, e := range f.Fill("b", 17) {
		queries = append(queries, refstore.Query{Key: e.Key})
	}
	var trips atomic.Int32
	counting := heldReplies{r.NewClient().Calls, func(req []byte) {
		var envelope proto.Request
		if message.Decode(req, envelope.Fields) == nil && len(envelope.Body) > 0 { // A probe has none.
			trips.Add(1)
		}
	}}
	shards.NewClient(counting, r).Read(t.Context(), queries...)
	if trips.Load() != 2 {
		t.Errorf("%d trips to 2 shards", trips.Load())
	}
}

func TestWaitingReadsShareALaterTripAndNeverAnEarlierOne(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 1, 1, 1)
	f, client := r.NewFixture(), r.NewClient()
	key := f.Set(f.Key("x"), "old").Key
	var held, asked atomic.Int32
	release := make(chan struct{})
	client.Calls = heldReplies{client.Calls, func(req []byte) {
		var envelope proto.Request
		var queries proto.ReadRequest
		message.Decode(req, envelope.Fields)
		if message.Decode(envelope.Body, queries.Fields) == nil && len(queries) > 0 {
			asked.Add(int32(len(queries)))
			held.Add(1)
			<-release
		}
	}}
	var readers sync.WaitGroup
	for sent := range int32(batch.PipelineDepth) {
		readers.Go(func() { client.Read(t.Context(), refstore.Query{Key: key}) })
		grouptest.Await(t, "a reply to be held", func() bool { return held.Load() > sent })
	}
	f.Set(key, "new")
	for range 50 {
		readers.Go(func() {
			if got := client.Read(t.Context(), refstore.Query{Key: key})[0]; string(got.Value) != "new" {
				t.Errorf("read %q, %v after the swap was acknowledged", got.Value, got.Err)
			}
		})
	}
	grouptest.Await(t, "the readers to queue", func() bool { return shards.WaitingReads(client, 1) == 50 })
	close(release)
	readers.Wait()
	if asked.Load() != batch.PipelineDepth+1 {
		t.Errorf("50 readers of one key asked for %d", asked.Load()-batch.PipelineDepth)
	}
}

type heldReplies struct {
	conn.Caller
	hold func(req []byte)
}

func (h heldReplies) Call(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
	defer h.hold(req)
	return h.Caller.Call(ctx, addr, m, req)
}

func TestARepeatedListingCarriesOnlyTheChanges(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 1, 1, 1)
	f := r.NewFixture()
	all, listing := f.Fill("b", 1000), f.Range()
	listing.HeadBytes, listing.Limit, listing.Cached = 8, 1001, true
	f.List(listing)
	all[500] = f.Set(all[500].Key, "changed")
	if err := f.Store.Raise(t.Context(), refstore.Fence{Packs: 2}); err != nil {
		t.Fatal(err)
	}
	var bytes atomic.Int64
	r.MeddleWith(func(ctx context.Context, _ rpc.Method, send shardtest.Sender) ([]byte, error) {
		reply, err := send(ctx)
		bytes.Add(int64(len(reply)))
		return reply, err
	})
	f.Same(f.List(listing), all, 8)
	if bytes.Load() > 256 {
		t.Errorf("one change to 1,000 refs took %d bytes", bytes.Load())
	}
}

// callsPerTrip has a crowd read through a client whose shard is slow, and returns how many calls that made in the time of one.
func callsPerTrip(client *shards.Client, read func()) float64 {
	const trip, readers = 150 * time.Millisecond, 100
	var calls atomic.Int64
	client.Calls = heldReplies{client.Calls, func([]byte) { calls.Add(1); time.Sleep(trip) }}
	crowd := func() {
		var reading sync.WaitGroup
		for range readers {
			reading.Go(read)
			time.Sleep(5 * time.Millisecond)
		}
		reading.Wait()
	}
	crowd()
	before, began := calls.Load(), time.Now()
	crowd()
	return float64(calls.Load()-before) / float64(time.Since(began)/trip+1)
}

func TestReadsOfAHotKeyBackOffFromASlowLeader(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 1, 1, 1)
	f, client := r.NewFixture(), r.NewClient()
	hot := refstore.Query{Key: f.Set(f.Key("trunk"), "tip").Key, Hot: true}
	if calls := callsPerTrip(client, func() { client.Read(t.Context(), hot) }); calls > 5 {
		t.Errorf("%.1f calls in the time of a trip", calls)
	}
}

func TestARelayBacksOffFromASlowLeaderWhateverComesWithTheHotKey(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 1, 1, 1)
	f, relay := r.NewFixture(), r.NewClient()
	request := proto.EncodeQueries([]refstore.Query{{Key: f.Set(f.Key("trunk"), "tip").Key, Hot: true}, {Key: f.Key("twin")}})
	calls := callsPerTrip(relay, func() {
		if _, err := shards.ServeRelay(relay, t.Context(), request); err != nil {
			t.Error(err)
		}
	})
	if calls > 2.5 {
		t.Errorf("%.1f calls in the time of a trip", calls)
	}
}

func TestAListingOfOneSlotAsksOneShard(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 3, 3, 1)
	f := r.NewFixture()
	want, oneSlot := f.Set(f.Key("x\x00a"), "a"), f.Range()
	oneSlot.Prefix = f.Key("x\x00").Name
	var scans atomic.Int32
	r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
		if m == proto.MethodScan.Name {
			scans.Add(1)
		}
		return send(ctx)
	})
	for range 10 {
		f.Same(f.List(oneSlot), []refstore.Entry{want}, 0)
	}
	if scans.Load() != 10 {
		t.Errorf("ten listings made %d calls", scans.Load())
	}
}
