package shards

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
)

// balance plays the controller until the slots rest on the active shards.
func (r *rig) balance(active ...cluster.ShardID) {
	r.t.Helper()
	client := r.client()
	grouptest.Await(r.t, "the slots to rest", func() bool {
		owners, moved, err := client.Balance(r.t.Context(), active)
		if err == nil {
			state := *r.State()
			state.Owners = owners
			r.state.Store(&state)
		}
		return err == nil && !moved
	})
}

// awaitPurge waits until the shards hold no key twice.
func (r *rig) awaitPurge(keys int) {
	r.t.Helper()
	client := r.client()
	grouptest.Await(r.t, "old copies to be purged", func() bool {
		held := 0
		for id := range r.groups {
			stats, _ := client.Stats(r.t.Context(), id)
			held += stats.Keys
		}
		return held == keys
	})
}

func (r *rig) compact(id cluster.ShardID) {
	etcd := r.leader(id).etcd
	etcd.Compact(context.Background(), &pb.CompactionRequest{Revision: etcd.KV().Rev()})
}

func TestSlotsMoveWithTheirEntriesVersionsAndWatermarks(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, 1)
	f, watermark := r.fixture(), refstore.Fence{Packs: 3, Lines: 4, Names: 5}
	all := f.Fill("b", 1500)
	if err := f.Store.Raise(t.Context(), watermark); err != nil {
		t.Fatal(err)
	}
	// This gateway never hears from the catalog again.
	f.Store = NewClient(r.client().calls, frozenCatalog{r.State()})
	listed := 0
	for _, err := range f.Store.List(t.Context(), f.Range()) {
		listed++
		if err != nil {
			t.Fatal(err)
		} else if listed == 1 {
			r.balance(1, 2, 3)
			r.awaitPurge(len(all))
		}
	}
	if listed != len(all) {
		t.Errorf("a listing that spanned the moves has %d entries of %d", listed, len(all))
	}
	f.Same(f.List(f.Range()), all, 0)
	for id := range r.groups {
		watermarks, err := f.Store.ScanShard(t.Context(), id, refstore.KindPin, nil)
		if err != nil || len(watermarks) < cluster.Slots/3 || len(watermarks) > cluster.Slots/3+1 {
			t.Errorf("shard %d has %d slots, %v", id, len(watermarks), err)
		}
		for slot, got := range watermarks {
			if got != watermark {
				t.Fatalf("slot %d has floor %+v", slot, got)
			}
		}
	}
	for _, before := range all[:40] {
		if after := f.Set(before.Key, "again"); after.Version <= before.Version {
			t.Errorf("%q went from version %d to %d", before.Key.Name, before.Version, after.Version)
		}
	}
}

type frozenCatalog struct{ state *cluster.State }

func (c frozenCatalog) State() *cluster.State { return c.state }

func isMoveCall(m rpc.Method) bool {
	return m == methodReceive.name || m == methodFollow.name || m == methodFreeze.name || m == methodRelease.name
}

func TestMovesSurviveACrashAtEveryStep(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, 3)
	f := r.fixture()
	still := f.Fill("b", 300)
	l := startLoad(t, r)
	for i, step := range []method{methodReceive, methodFollow, methodFreeze, methodRelease} {
		for _, victim := range r.ids() {
			// The step takes effect, and then a leader is cut off before anyone hears of that.
			reached, crashed := make(chan struct{}), make(chan struct{})
			var once atomic.Bool
			r.meddleWith(func(ctx context.Context, m rpc.Method, send sender) ([]byte, error) {
				reply, err := send(ctx)
				if m != step.name || once.Swap(true) {
					return reply, err
				}
				close(reached)
				<-crashed
				return nil, rpc.ErrNoReply
			})
			var mover sync.WaitGroup
			mover.Go(func() {
				for client := r.client(); ; {
					if _, _, err := client.Balance(t.Context(), []cluster.ShardID{cluster.ShardID(2 - i%2)}); err == nil {
						return
					}
				}
			})
			<-reached
			heal := r.isolate(victim, r.groups[victim].Leader())
			close(crashed)
			mover.Wait()
			heal()
			l.progress(30)
		}
	}
	l.check()
	f.Same(f.List(f.Range()), still, 0)
	r.awaitPurge(len(still) + len(f.List(loadRange)))
}

// Two controllers pull in opposite directions, a second mover runs beside each leader, and every
// message of a move is delivered again later.
func TestRivalMoversAndLateMessagesHarmNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 3, 1)
	f := r.fixture()
	still := f.Fill("b", 300)
	cursor := f.Now()
	l := startLoad(t, r)
	ctx, stop := context.WithCancel(t.Context())
	var rivals sync.WaitGroup
	var freezes atomic.Int64
	r.meddleWith(func(call context.Context, m rpc.Method, send sender) ([]byte, error) {
		if isMoveCall(m) && ctx.Err() == nil {
			time.AfterFunc(rand.N(time.Second), func() { send(ctx) })
		}
		if m == methodFreeze.name {
			freezes.Add(1)
		}
		return send(call)
	})
	for _, active := range [][]cluster.ShardID{{1, 2}, {2, 3}, {3, 1}} {
		rivals.Go(func() {
			for client := r.client(); ctx.Err() == nil; time.Sleep(rand.N(50 * time.Millisecond)) {
				client.Balance(ctx, active)
			}
		})
		rivals.Go(func() {
			for mover := r.leader(active[0]); ctx.Err() == nil; time.Sleep(rand.N(10 * time.Millisecond)) {
				mover.workThroughChores(ctx)
			}
		})
	}
	grouptest.Await(t, "many moves", func() bool { return freezes.Load() >= 40 })
	stop()
	rivals.Wait()
	r.balance(1, 2, 3)
	l.check()
	f.Same(f.List(f.Range()), still, 0)
	final := f.List(loadRange)
	r.awaitPurge(len(still) + len(final))

	// A watcher that slept through it all gets each key's changes once, in order.
	state := map[refstore.Key]refstore.Version{}
	for _, c := range f.Take(f.Store.Watch(t.Context(), loadRange, cursor), int(l.applied.Load())) {
		if c.Before.Version != state[c.Key] {
			t.Fatalf("%q changed from version %d, but was last seen at %d", c.Key.Name, c.Before.Version, state[c.Key])
		}
		state[c.Key] = c.Version
	}
}

func TestAMoverThatSleptThroughTheMoveOverwritesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, 1)
	f := r.fixture()
	all := f.Fill("b", 100)
	var mu sync.Mutex
	var sleeper *move
	r.meddleWith(func(ctx context.Context, m rpc.Method, send sender) ([]byte, error) {
		mu.Lock()
		defer mu.Unlock()
		if m == methodScan.name && sleeper == nil {
			sleeper, _ = r.leader(2).currentMove()
		}
		return send(ctx)
	})
	r.balance(2)
	for i, e := range all {
		all[i] = f.Set(e.Key, "newer")
	}
	// It reads the source as it was, from history.
	if err := r.leader(2).copyPage(t.Context(), sleeper, r.client().shard(1)); !errors.Is(err, errOvertaken) {
		t.Errorf("a late copy: %v", err)
	}
	f.Same(f.List(f.Range()), all, 0)
}

func TestAMoveStartsOverIfTheSourcesHistoryIsGone(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, 1)
	f := r.fixture()
	all := f.Fill("b", 200)
	var once atomic.Bool
	r.meddleWith(func(ctx context.Context, m rpc.Method, send sender) ([]byte, error) {
		if m != methodFreeze.name || once.Swap(true) {
			return send(ctx)
		}
		for _, e := range all[100:] {
			f.Set(e.Key, "")
		}
		defer r.compact(1)
		return send(ctx)
	})
	r.balance(2)
	f.Same(f.List(f.Range()), all[:100], 0)
	r.awaitPurge(100)
}

func TestACursorFromBeforeACompactionIsTooOld(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f := r.fixture()
	cursor := f.Now()
	f.Set(f.Key("x"), "missed")
	r.compact(1)
	for c, err := range f.Store.Watch(t.Context(), f.Range(), cursor) {
		if !errors.Is(err, refstore.ErrTooOld) {
			t.Fatalf("got %+v, %v", c, err)
		}
	}
}
