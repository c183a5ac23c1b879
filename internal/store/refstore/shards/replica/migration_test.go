package replica

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/shardtest"
)

func TestSlotsMoveWithTheirEntriesVersionsAndWatermarks(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, 1)
	f, watermark := r.NewFixture(), refstore.Fence{Packs: 3, Lines: 4, Names: 5}
	all := f.Fill("b", 1500)
	if err := f.Store.Raise(t.Context(), watermark); err != nil {
		t.Fatal(err)
	}
	// This gateway never hears from the catalog again.
	f.Store = shards.NewClient(r.NewClient().Calls, frozenCatalog{r.State()})
	listed := 0
	for _, err := range f.Store.List(t.Context(), f.Range()) {
		listed++
		if err != nil {
			t.Fatal(err)
		} else if listed == 1 {
			r.Balance(1, 2, 3)
			r.AwaitPurge(len(all))
		}
	}
	if listed != len(all) {
		t.Errorf("a listing that spanned the migrations has %d entries of %d", listed, len(all))
	}
	f.Same(f.List(f.Range()), all, 0)
	for id := range r.Groups {
		watermarks, err := f.Store.ScanShard(t.Context(), id, refstore.KindPin, nil)
		if err != nil || len(watermarks) < cluster.Slots/3 || len(watermarks) > cluster.Slots/3+1 {
			t.Errorf("shard %d has %d slots, %v", id, len(watermarks), err)
		}
		for slot, got := range watermarks {
			if got != watermark {
				t.Fatalf("slot %d has watermark %+v", slot, got)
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

func isMigrationCall(m rpc.Method) bool {
	return m == proto.MethodReceive.Name || m == proto.MethodFollow.Name || m == proto.MethodFreeze.Name || m == proto.MethodRelease.Name
}

func TestMigrationsSurviveACrashAtEveryStep(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, 3)
	f := r.NewFixture()
	still := f.Fill("b", 300)
	l := shardtest.StartLoad(t, r.Cluster)
	for i, step := range []proto.Method{proto.MethodReceive, proto.MethodFollow, proto.MethodFreeze, proto.MethodRelease} {
		for _, victim := range r.IDs() {
			// The step takes effect, and then a leader is cut off before anyone hears of that.
			reached, crashed := make(chan struct{}), make(chan struct{})
			var once atomic.Bool
			r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
				reply, err := send(ctx)
				if m != step.Name || once.Swap(true) {
					return reply, err
				}
				close(reached)
				<-crashed
				return nil, rpc.ErrNoReply
			})
			var migrator sync.WaitGroup
			migrator.Go(func() {
				for client := r.NewClient(); ; {
					if _, _, err := client.Balance(t.Context(), []cluster.ShardID{cluster.ShardID(2 - i%2)}); err == nil {
						return
					}
				}
			})
			<-reached
			heal := r.Isolate(victim, r.Groups[victim].Leader())
			close(crashed)
			migrator.Wait()
			heal()
			l.Progress(30)
		}
	}
	l.Check()
	f.Same(f.List(f.Range()), still, 0)
	r.AwaitPurge(len(still) + len(f.List(shardtest.LoadRange)))
}

// Two controllers pull in opposite directions, a second migrator runs beside each leader, and every
// message of a migration is delivered again later.
func TestRivalMigratorsAndLateMessagesHarmNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 3, 1)
	f := r.NewFixture()
	still := f.Fill("b", 300)
	cursor := f.Now()
	l := shardtest.StartLoad(t, r.Cluster)
	ctx, stop := context.WithCancel(t.Context())
	var rivals sync.WaitGroup
	var freezes atomic.Int64
	r.MeddleWith(func(call context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
		if isMigrationCall(m) && ctx.Err() == nil {
			time.AfterFunc(rand.N(time.Second), func() { send(ctx) })
		}
		if m == proto.MethodFreeze.Name {
			freezes.Add(1)
		}
		return send(call)
	})
	for _, active := range [][]cluster.ShardID{{1, 2}, {2, 3}, {3, 1}} {
		rivals.Go(func() {
			for client := r.NewClient(); ctx.Err() == nil; time.Sleep(rand.N(50 * time.Millisecond)) {
				client.Balance(ctx, active)
			}
		})
		rivals.Go(func() {
			for migrator := r.leader(active[0]); ctx.Err() == nil; time.Sleep(rand.N(10 * time.Millisecond)) {
				migrator.finishTasks(ctx)
			}
		})
	}
	grouptest.Await(t, "many migrations", func() bool { return freezes.Load() >= 40 })
	stop()
	rivals.Wait()
	r.Balance(1, 2, 3)
	l.Check()
	f.Same(f.List(f.Range()), still, 0)
	final := f.List(shardtest.LoadRange)
	r.AwaitPurge(len(still) + len(final))

	// A watcher that slept through it all gets each key's changes once, in order.
	state := map[refstore.Key]refstore.Version{}
	for _, c := range f.Take(f.Store.Watch(t.Context(), shardtest.LoadRange, cursor), int(l.Applied.Load())) {
		if c.Before.Version != state[c.Key] {
			t.Fatalf("%q changed from version %d, but was last seen at %d", c.Key.Name, c.Before.Version, state[c.Key])
		}
		state[c.Key] = c.Version
	}
}

func TestAMigratorThatSleptThroughTheMigrationOverwritesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, 1)
	f := r.NewFixture()
	all := f.Fill("b", 100)
	var mu sync.Mutex
	var sleeper *migration
	r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
		mu.Lock()
		defer mu.Unlock()
		if m == proto.MethodScan.Name && sleeper == nil {
			sleeper, _ = r.leader(2).currentMigration()
		}
		return send(ctx)
	})
	r.Balance(2)
	for i, e := range all {
		all[i] = f.Set(e.Key, "newer")
	}
	// It reads the source as it was, from history.
	if err := r.leader(2).copyPage(t.Context(), sleeper, migrationSource{r.NewClient().Shard(1), r.leader(2)}); !errors.Is(err, errOvertaken) {
		t.Errorf("a late copy: %v", err)
	}
	f.Same(f.List(f.Range()), all, 0)
}

func TestAMigrationStartsOverIfTheSourcesHistoryIsGone(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, 1)
	f := r.NewFixture()
	all := f.Fill("b", 200)
	var once atomic.Bool
	r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
		if m != proto.MethodFreeze.Name || once.Swap(true) {
			return send(ctx)
		}
		for _, e := range all[100:] {
			f.Set(e.Key, "")
		}
		defer r.compact(1)
		return send(ctx)
	})
	r.Balance(2)
	f.Same(f.List(f.Range()), all[:100], 0)
	r.AwaitPurge(100)
}

func TestACursorFromBeforeACompactionIsTooOld(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f := r.NewFixture()
	cursor := f.Now()
	f.Set(f.Key("x"), "missed")
	r.compact(1)
	for c, err := range f.Store.Watch(t.Context(), f.Range(), cursor) {
		if !errors.Is(err, refstore.ErrTooOld) {
			t.Fatalf("got %+v, %v", c, err)
		}
	}
}

func TestAMigrationEndsThoughItsLeaderLosesTheSourceAfterTheFreeze(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, 3)
	f := r.NewFixture()
	all := f.Fill("b", 20)
	cut := func() {
		leader := r.Groups[2].Nodes[r.Groups[2].Leader()]
		for _, n := range r.Groups[1].Nodes {
			r.CutLinks.Store([2]string{leader.Addr, n.Addr}, true)
		}
	}
	var frozen atomic.Bool
	r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
		reply, err := send(ctx)
		if m == proto.MethodFreeze.Name && err == nil && !frozen.Swap(true) {
			cut()
			return nil, rpc.ErrNoReply
		}
		return reply, err
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := r.NewClient()
	grouptest.Await(t, "the first migration to end", func() bool {
		_, _, err := client.Balance(ctx, r.IDs())
		return err == nil && frozen.Load()
	})
	f.Same(f.List(f.Range()), all, 0)
}
