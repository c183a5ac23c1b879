package shards

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
)

func (b *batcher[T]) backlog() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.waiting)
}

// holdCommits stops a replica's commits, as a slow disk would, until release is called.
func holdCommits(r *replica) (release func()) {
	b := &r.commits
	b.mu.Lock()
	defer b.mu.Unlock()
	b.running += b.lanes
	return func() {
		b.mu.Lock()
		b.running -= b.lanes
		b.mu.Unlock()
		b.dispatch()
	}
}

func TestAReadAsksEachShardOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 2, 1)
	f := r.fixture()
	var queries []refstore.Query
	for _, e := range f.Fill("b", 17) {
		queries = append(queries, refstore.Query{Key: e.Key})
	}
	var trips atomic.Int32
	counting := heldReplies{r.client().calls, func(req []byte) {
		var envelope request
		if message.Decode(req, envelope.fields) == nil && len(envelope.body) > 0 { // A probe has none.
			trips.Add(1)
		}
	}}
	NewClient(counting, r).Read(t.Context(), queries...)
	if trips.Load() != 2 {
		t.Errorf("%d trips to 2 shards", trips.Load())
	}
}

func TestWaitingReadsShareALaterTripAndNeverAnEarlierOne(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f, client := r.fixture(), r.client()
	key := f.Set(f.Key("x"), "old").Key
	var held, asked atomic.Int32
	release := make(chan struct{})
	client.calls = heldReplies{client.calls, func(req []byte) {
		var envelope request
		var queries readRequest
		message.Decode(req, envelope.fields)
		if message.Decode(envelope.body, queries.fields) == nil && len(queries) > 0 {
			asked.Add(int32(len(queries)))
			held.Add(1)
			<-release
		}
	}}
	var readers sync.WaitGroup
	for lane := range int32(overlapLanes) {
		readers.Go(func() { client.Read(t.Context(), refstore.Query{Key: key}) })
		grouptest.Await(t, "a reply to be held", func() bool { return held.Load() > lane })
	}
	f.Set(key, "new")
	for range 50 {
		readers.Go(func() {
			if got := client.Read(t.Context(), refstore.Query{Key: key})[0]; string(got.Value) != "new" {
				t.Errorf("read %q, %v after the swap was acknowledged", got.Value, got.Err)
			}
		})
	}
	grouptest.Await(t, "the readers to queue", func() bool { return client.shard(1).reads.backlog() == 50 })
	close(release)
	readers.Wait()
	if asked.Load() != overlapLanes+1 {
		t.Errorf("50 readers of one key asked for %d", asked.Load()-overlapLanes)
	}
}

type heldReplies struct {
	Caller
	hold func(req []byte)
}

func (h heldReplies) Call(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
	defer h.hold(req)
	return h.Caller.Call(ctx, addr, m, req)
}

func TestAHotKeyTakesOnePlaceInTheLog(t *testing.T) {
	t.Parallel()
	const extra, bystanders = 20, 30
	r := newRig(t, 1, 1, 1)
	f, leader := r.fixture(), r.leader(1)
	hot := f.Set(f.Key("hot"), "start")
	entries, release := leader.etcd.CommittedIndex(), holdCommits(leader)
	var writers sync.WaitGroup
	var won, lost, turnedAway atomic.Int32
	swap := func(step refstore.Step) {
		reply, err := leader.swap(t.Context(), refstore.Txn{Steps: []refstore.Step{step}})
		if count := map[verdict]*atomic.Int32{applied: &won, conflict: &lost, busy: &turnedAway}[reply.verdict]; count != nil {
			count.Add(1)
		} else {
			t.Errorf("%s, %v", verdictNames[reply.verdict], err)
		}
	}
	for range maxKeyWriters + extra {
		writers.Go(func() { swap(refstore.Step{Key: hot.Key, Expect: hot.Version, Put: []byte("mine")}) })
	}
	for i := range bystanders {
		writers.Go(func() { swap(refstore.Step{Key: f.Key(fmt.Sprint(i)), Put: []byte("mine")}) })
	}
	grouptest.Await(t, "all to queue", func() bool {
		return turnedAway.Load() == extra && leader.commits.backlog() == 1+bystanders
	})
	release()
	writers.Wait()
	if entries = leader.etcd.CommittedIndex() - entries; won.Load() != 1+bystanders || lost.Load() != maxKeyWriters-1 || entries != 1 {
		t.Errorf("%d won and %d lost, in %d log entries", won.Load(), lost.Load(), entries)
	}
}

func TestACrowdTooLargeForAKeysQueueStillHearsThatItLost(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f, leader := r.fixture(), r.leader(1)
	release := holdCommits(leader)
	var writers sync.WaitGroup
	var turnedAway atomic.Int32
	r.meddleWith(func(ctx context.Context, m rpc.Method, send sender) ([]byte, error) {
		reply, err := send(ctx)
		if m == methodSwap.name && turnedAway.Add(1) == 1 {
			release()
		}
		return reply, err
	})
	for range 2 * maxKeyWriters {
		writers.Go(func() {
			_, err := f.Store.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: f.Key("x"), Put: []byte("x")}}})
			if _, lost := errors.AsType[*refstore.ConflictError](err); err != nil && !lost {
				t.Error(err)
			}
		})
	}
	writers.Wait()
}

func TestAFloorRaisedAfterASwapWasPlannedStopsIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f, leader := r.fixture(), r.leader(1)
	release, done := holdCommits(leader), make(chan error)
	go func() {
		txn := refstore.Txn{Relies: refstore.Fence{Packs: 1}, Steps: []refstore.Step{{Key: f.Key("x"), Put: []byte("x")}}}
		_, err := f.Store.Swap(t.Context(), txn)
		done <- err
	}()
	grouptest.Await(t, "the swap to be planned", func() bool { return leader.commits.backlog() == 1 })
	if err := r.client().Raise(t.Context(), refstore.Fence{Packs: 2}); err != nil {
		t.Fatal(err)
	}
	release()
	if _, fenced := errors.AsType[*refstore.FencedError](<-done); !fenced || f.Store.Epoch() != 2 {
		t.Errorf("fenced: %v, in epoch %d", fenced, f.Store.Epoch())
	}
}

func TestARepeatedListingCarriesOnlyTheChanges(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f := r.fixture()
	all, listing := f.Fill("b", 1000), f.Range()
	listing.HeadBytes, listing.Limit = 8, 1001
	f.List(listing)
	all[500] = f.Set(all[500].Key, "changed")
	if err := f.Store.Raise(t.Context(), refstore.Fence{Packs: 2}); err != nil {
		t.Fatal(err)
	}
	var bytes atomic.Int64
	r.meddleWith(func(ctx context.Context, _ rpc.Method, send sender) ([]byte, error) {
		reply, err := send(ctx)
		bytes.Add(int64(len(reply)))
		return reply, err
	})
	f.Same(f.List(listing), all, 8)
	if bytes.Load() > 256 {
		t.Errorf("one change to 1,000 refs took %d bytes", bytes.Load())
	}
}
