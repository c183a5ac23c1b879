package watch_test

import (
	"context"
	"fmt"
	"maps"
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
	"coppice.dev/coppice/internal/store/refstore/shards/replica"
	"coppice.dev/coppice/internal/store/refstore/shards/shardtest"
)

// startWatcher counts a range's changes from now on, and checks that each follows its key's last.
// It calls between before it takes each.
func startWatcher(t *testing.T, client *shards.Client, r refstore.Range, between func()) *atomic.Int64 {
	var changes atomic.Int64
	var watching sync.WaitGroup
	t.Cleanup(watching.Wait)
	inPlace := make(chan struct{})
	begun := sync.OnceFunc(func() { close(inPlace) })
	watching.Go(func() {
		defer begun()
		state := map[refstore.Key]refstore.Version{}
		for c, err := range client.Watch(t.Context(), r, "") {
			begun()
			if err != nil && t.Context().Err() == nil {
				t.Errorf("watch: %v", err)
			}
			if c.Idle() {
				continue
			}
			if !r.Contains(c.Key) || c.Before.Version != state[c.Key] {
				t.Errorf("%q changed from version %d, but was last seen at %d", c.Key.Name, c.Before.Version, state[c.Key])
			}
			state[c.Key] = c.Version
			between()
			changes.Add(1)
		}
	})
	<-inPlace
	return &changes
}

func TestWatchersOnANodeShareTheirTrips(t *testing.T) {
	t.Parallel()
	const watchers, rounds = 50, 10
	r := shardtest.Start(t, replica.NewServer, 1, 1, 1)
	f, client := r.NewFixture(), r.NewClient()
	seen := make([]*atomic.Int64, watchers)
	for i := range seen {
		keys := f.Range()
		keys.Prefix = f.Key(fmt.Sprint(i, "/")).Name
		seen[i] = startWatcher(t, client, keys, func() {})
	}
	var trips atomic.Int64
	r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
		if m == proto.MethodWatch.Name {
			trips.Add(1)
		}
		return send(ctx)
	})
	for round := range int64(rounds) {
		for i := range seen {
			f.Set(f.Key(fmt.Sprint(i, "/x")), fmt.Sprint(round))
		}
		for _, changes := range seen {
			grouptest.Await(t, "a watcher's own change", func() bool { return changes.Load() == round+1 })
		}
	}
	// Each would otherwise make a trip for every change. A busy machine adds a multiplexer's idle ones.
	if trips.Load() > watchers*rounds*3/4 {
		t.Errorf("%d trips for %d changes", trips.Load(), watchers*rounds)
	}
}

// startRelayed starts enough shards for relays, and makes the last one's node the only relay. That shard owns no slots.
func startRelayed(t *testing.T) *shardtest.Cluster {
	r := shardtest.Start(t, replica.NewServer, 4, 3, 1)
	state, relay := *r.State(), r.Groups[4].Nodes[0]
	state.Nodes = maps.Clone(state.Nodes)
	state.Nodes[relay.ID] = cluster.Node{ID: relay.ID, Addr: relay.Addr, Roles: cluster.RoleGateway}
	r.Current.Store(&state)
	return r
}

func TestNodesWithWatchersShareARelaysPollsOrDoWithoutIt(t *testing.T) {
	t.Parallel()
	const nodes, rounds, keys = 10, 20, 12
	r := startRelayed(t)
	f := r.NewFixture()
	var seen []*atomic.Int64
	for range nodes {
		seen = append(seen, startWatcher(t, r.NewClient(), f.Range(), func() {}))
	}
	var polls atomic.Int64
	r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
		if m == proto.MethodWatch.Name {
			polls.Add(1)
		}
		return send(ctx)
	})
	write := func(round int64) {
		for i := range keys {
			f.Set(f.Key(fmt.Sprint(i)), fmt.Sprint(round))
		}
		for _, changes := range seen {
			grouptest.Await(t, "every change", func() bool { return changes.Load() == keys*(round+1) })
		}
	}
	for round := range int64(rounds) {
		write(round)
	}
	// Each node would otherwise poll three shards in every round.
	if polls.Load() > 3*nodes*rounds*3/4 {
		t.Errorf("%d polls of shards in %d rounds", polls.Load(), rounds)
	}
	t.Log(polls.Load(), "polls")
	heal := r.Isolate(4, 0)
	defer heal()
	write(rounds)
}

func TestWatchersKeepEachKeyInOrderWhileSlotsMove(t *testing.T) {
	t.Parallel()
	watchSlotsMove(t, shardtest.Start(t, replica.NewServer, 3, 3, 1))
}

func TestARelayKeepsEachKeyInOrderWhileSlotsMove(t *testing.T) {
	t.Parallel()
	watchSlotsMove(t, startRelayed(t))
}

func watchSlotsMove(t *testing.T, r *shardtest.Cluster) {
	client, moved := r.NewClient(), make(chan struct{})
	var seen []*atomic.Int64
	for _, between := range []func(){
		func() {},
		func() { time.Sleep(rand.N(time.Millisecond)) },
		func() { // This one falls behind every multiplexer.
			select {
			case <-moved:
			case <-t.Context().Done():
			}
		},
	} {
		seen = append(seen, startWatcher(t, client, shardtest.LoadRange, between))
	}
	l := shardtest.StartLoad(t, r)
	for _, active := range [][]cluster.ShardID{{1}, {2, 3}, {3, 1}, {2}, {1, 2, 3}} {
		r.Balance(active...)
	}
	l.Check()
	close(moved)
	for _, changes := range seen {
		grouptest.Await(t, "every change", func() bool { return changes.Load() >= l.Applied.Load() })
	}
}

// Either shard may be the first to answer, so the key goes there and back while the call to the other is delayed.
func TestAWatchThatOpensWhileSlotsMoveSkipsNoChange(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 2, 2, 1)
	r.Balance(1)
	f, client := r.NewFixture(), r.NewClient()
	key := f.Set(f.Key("topic"), "0").Key
	var calls atomic.Int32
	answered, release := make(chan struct{}), make(chan struct{})
	r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
		if m == proto.MethodWatch.Name && calls.Add(1) == 1 {
			defer close(answered)
		} else if m == proto.MethodWatch.Name {
			select {
			case <-release:
			case <-ctx.Done():
			}
		}
		return send(ctx)
	})
	changes := make(chan refstore.Change, 1024)
	go func() {
		defer close(changes)
		for t.Context().Err() == nil { // On a busy machine the delay may make the opening fail.
			for c, err := range client.Watch(t.Context(), f.Range(), "") {
				if err == nil {
					changes <- c
				}
			}
		}
	}()

	<-answered
	f.Set(key, "1")
	r.Balance(2)
	f.Set(key, "2")
	r.Balance(1)
	f.Set(key, "3")
	close(release)
	<-changes // The watch is in place.
	f.Set(key, "4")
	r.Balance(2) // This brings out whatever the other shard has from before.
	f.Set(key, "5")

	for last := ""; last != "5"; {
		if c := <-changes; !c.Idle() {
			if last != "" && string(c.Before.Value) != last {
				t.Fatalf("after the change to %s came the one from %s to %s", last, c.Before.Value, c.Value)
			}
			last = string(c.Value)
		}
	}
}

// Once the node had heard, the watch would read that shard's log from the start, and give old changes as new.
func TestAWatchDoesNotOpenOnANodeThatHasNotHeardOfAShard(t *testing.T) {
	t.Parallel()
	for name, active := range map[string][]cluster.ShardID{"that has slots": {1, 2}, "that slots have left": {1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := shardtest.Start(t, replica.NewServer, 2, 2, 1)
			r.Balance(active...)
			current, outdated := r.State(), *r.State()
			outdated.Shards, outdated.LastShard = map[cluster.ShardID]cluster.Shard{1: current.Shards[1]}, 1
			r.Current.Store(&outdated)
			var calls atomic.Int32
			r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
				if m == proto.MethodWatch.Name && calls.Add(1) == 4 {
					r.Current.Store(current)
				}
				return send(ctx)
			})
			startWatcher(t, r.NewClient(), shardtest.LoadRange, func() {})
			if r.State() != current {
				t.Error("it opened without that shard")
			}
		})
	}
}

func TestAShardThatIsYetToBeFoundedStopsNoWatchOrMigration(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 2, 1, 1)
	state := *r.State()
	state.Shards, state.LastShard = maps.Clone(state.Shards), 3
	state.Shards[3] = cluster.Shard{ID: 3}
	r.Current.Store(&state)

	f := r.NewFixture()
	changes := startWatcher(t, r.NewClient(), f.Range(), func() {})
	if t.Failed() {
		return
	}
	r.Balance(1, 2)
	f.Set(f.Key("x"), "one")
	grouptest.Await(t, "the change", func() bool { return changes.Load() == 1 })
}
