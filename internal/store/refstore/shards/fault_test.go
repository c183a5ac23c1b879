package shards

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestNoCallFailsWhileLeadersStopOrAreCutOff(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	l := startLoad(t, r)
	for range 2 {
		l.progress(100)
		heal := r.isolate(1, r.groups[1].Leader())
		l.progress(100)
		heal()
		l.progress(100)
		leader := r.groups[1].Leader()
		r.groups[1].Stop(leader)
		l.progress(100)
		r.restart(1, leader)
	}
	l.check()
}

func TestAGatewayThatCannotReachTheLeaderGoesThroughAFollower(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	l := startLoad(t, r)
	l.progress(50)
	r.cut.Store(r.groups[1].Nodes[r.groups[1].Leader()].Addr, true)
	l.progress(200)
	l.check()
}

func TestACutOffLeaderServesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	f, leader := r.fixture(), r.groups[1].Leader()
	old := f.Set(f.Key("x"), "old")
	minority, listing := r.beside(1, leader), f.Range()
	listing.HeadBytes, listing.Limit = 8, 8
	for range minority.List(t.Context(), listing) { // It fills the mirror.
	}

	heal := r.isolate(1, leader)
	// For a few hundred milliseconds it still believes that it leads.
	if err := r.replica(1, leader).barrier(t.Context()); !errors.Is(err, errNotNow) {
		t.Errorf("a barrier in the minority: %v", err)
	}
	f.Set(old.Key, "new")
	errs := make(chan error)
	go func() { errs <- minority.Read(t.Context(), refstore.Query{Key: old.Key})[0].Err }()
	go func() {
		var last error
		for _, last = range minority.List(t.Context(), listing) { // Only the end matters.
		}
		errs <- last
	}()
	for range 2 {
		if err := <-errs; !errors.Is(err, refstore.ErrUnavailable) {
			t.Errorf("a read in the minority: %v", err)
		}
	}
	stale := refstore.Txn{Steps: []refstore.Step{{Key: old.Key, Expect: old.Version, Put: []byte("stale")}}}
	if _, err := minority.Swap(t.Context(), stale); !errors.Is(err, refstore.ErrUnavailable) {
		t.Errorf("a swap in the minority: %v", err)
	}

	heal()
	grouptest.Await(t, "the minority to catch up", func() bool {
		return string(minority.Read(t.Context(), refstore.Query{Key: old.Key})[0].Value) == "new"
	})
}

// Gateways that share nodes with members bring their word, and one of them is always on the wrong side.
func TestGatewaysBesideMembersSeeNothingStale(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	l := startLoad(t, r, r.beside(1, 0), r.beside(1, 1), r.beside(1, 2))
	for range 4 {
		l.progress(100)
		heal := r.isolate(1, r.groups[1].Leader())
		l.progress(100)
		heal()
	}
	l.stop()
	l.failed = slices.DeleteFunc(l.failed, func(err error) bool { return errors.Is(err, refstore.ErrUnavailable) })
	l.check()
}

func TestALostReplyIsUnknownAndAnUndeliveredSwapIsResent(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f := r.fixture()
	var tries atomic.Int32
	r.meddleWith(func(ctx context.Context, m rpc.Method, send sender) ([]byte, error) {
		if m != methodSwap.name {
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
	r := newRig(t, 2, 2, 1)
	f := r.fixture()
	var queries []refstore.Query
	var live []refstore.Entry
	for _, e := range f.Fill("b", 20) {
		queries = append(queries, refstore.Query{Key: e.Key})
		if r.State().Owners[e.Key.Slot()] == 1 {
			live = append(live, e)
		}
	}
	r.groups[2].Stop(0)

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
	f.Same(f.List(partial), live, 0)
	oneSlot := f.Range()
	oneSlot.Prefix = live[0].Key.Name + "\x00"
	f.Same(f.List(oneSlot), nil, 0)
	for e, err := range f.Store.List(t.Context(), f.Range()) {
		if !errors.Is(err, refstore.ErrUnavailable) {
			t.Fatalf("a whole listing yielded %q, %v", e.Key.Name, err)
		}
	}
}

func TestWhatARecoveryLosesIsNeverTakenForWhatFollows(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	f, g := r.fixture(), r.groups[1]
	listing := f.Range()
	listing.HeadBytes, listing.Limit = 8, 8
	kept, survivor := f.Set(f.Key("x"), "kept"), (g.Leader()+1)%3
	grouptest.Await(t, "a follower to catch up", func() bool { return r.replica(1, survivor).barrier(t.Context()) == nil })
	g.Stop(survivor)
	f.Set(f.Key("y"), "lost")
	lost := f.Set(kept.Key, "lost")
	f.List(listing)

	g.Stop((survivor + 1) % 3)
	g.Stop((survivor + 2) % 3)
	g.Launch(survivor)
	r.serve(1, g.Nodes[survivor])
	grouptest.Await(t, "the recovery", func() bool {
		_, err := etcdgroup.Recover(t.Context(), g.Nodes[survivor].Client, g.ID, []string{g.Nodes[survivor].Addr})
		return err == nil
	})
	g.AwaitServing(survivor)
	now := f.Set(kept.Key, "first")
	if now.Version <= lost.Version {
		t.Errorf("version %d follows the lost %d", now.Version, lost.Version)
	}
	now = f.Set(kept.Key, "second")
	f.Same(f.List(listing), []refstore.Entry{now}, 8)
}

func TestAMemberWithADamagedValueIsReplacedAndNeverBelieved(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	f := r.fixture()
	want := f.Set(f.Key("x"), "the truth")
	at := r.groups[1].Leader()
	victim := r.replica(1, at)
	var stored []byte
	grouptest.Await(t, "the member to have the value", func() bool {
		victim.look(brief, 0, func(v view) (err error) { stored, _, err = v.get(encodeKey(want.Key)); return err })
		return stored != nil
	})
	stored[len(stored)-1] ^= 1
	mvcc.WriteView(victim.etcd.KV()).Put(encodeKey(want.Key), stored, 0)

	query := encodeQueries([]refstore.Query{{Key: want.Key}})
	_, err := r.client().shard(1).send(t.Context(), r.groups[1].Nodes[at].Addr, methodRead, query, ignored)
	if !errors.Is(err, errNotNow) {
		t.Errorf("the damaged member answered: %v", err)
	}
	f.Same([]refstore.Entry{f.Get(want.Key)}, []refstore.Entry{want}, 0)
	grouptest.Await(t, "the member to be copied afresh", func() bool {
		server := victim.member.Server()
		return server != nil && server != victim.etcd
	})
}

func TestAReaderThatLeavesEarlyKeepsTheAnswersThatCame(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 3, 1)
	f := r.fixture()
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
