package shards_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/replica"
	"coppice.dev/coppice/internal/store/refstore/shards/shardtest"
	"coppice.dev/coppice/internal/store/refstore/storetest"
	"coppice.dev/coppice/internal/support/timeouts"
)

// addGateways makes the cluster large enough for relays. They all answer at one address.
func addGateways(r *shardtest.Cluster, addr string) {
	state := *r.State()
	state.Nodes = maps.Clone(state.Nodes)
	for id := cluster.NodeID(1000); int(id) < 1000+shards.RelayThreshold; id++ {
		state.Nodes[id] = cluster.Node{ID: id, Addr: addr, Roles: cluster.RoleGateway}
	}
	r.Current.Store(&state)
}

func TestAHotKeyIsReadFreshThroughARelayOrWithoutOne(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 2, 1, 1)
	f, client := r.NewFixture(), r.NewClient()
	addGateways(r, r.Groups[2].Nodes[0].Addr)
	var relayed atomic.Int32
	r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
		reply, err := send(ctx)
		if m == shards.RelayMethod && err == nil {
			relayed.Add(1)
		}
		return reply, err
	})
	known, writes := f.Set(f.Key("trunk"), "first"), 0
	readsLatest := func() {
		writes++
		want := f.Set(known.Key, fmt.Sprint(writes))
		got := client.Read(t.Context(), refstore.Query{Key: known.Key, Known: known.Version, Hot: true})[0]
		if got.Err != nil || got.Version != want.Version || !slices.Equal(got.Value, want.Value) {
			t.Fatalf("read %+v after writing %+v", got, want)
		}
	}
	grouptest.Await(t, "twenty reads through a relay", func() bool { readsLatest(); return relayed.Load() >= 20 })

	heal := r.Isolate(2, 0)
	defer heal()
	for range 20 {
		readsLatest()
	}
}

func TestARelayThatIsKnownToBeSilentIsNotTried(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 2, 1, 1)
	addGateways(r, r.Groups[2].Nodes[0].Addr)
	client := r.NewClient()
	if !shards.PicksRelay(client, 1) {
		t.Fatal("no relay was picked")
	}
	heal := r.Isolate(2, 0)
	defer heal()
	if shards.PicksRelay(client, 1) {
		t.Error("a silent relay was picked")
	}
}

func TestAShardThatIsDownIsUnavailableThoughItsRelayAnswersLast(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 2, 1, 1)
	f, client := r.NewFixture(), r.NewClient()
	addGateways(r, r.Groups[2].Nodes[0].Addr)
	hot := refstore.Query{Key: f.Set(f.Key("trunk"), "first").Key, Hot: true}
	r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
		if m == shards.RelayMethod {
			defer time.Sleep(time.Second)
		}
		return send(ctx)
	})
	r.Groups[1].Stop(0)
	var err error
	grouptest.Await(t, "both to know that the shard is down", func() bool {
		err = client.Read(t.Context(), hot)[0].Err
		return !errors.Is(err, context.DeadlineExceeded)
	})
	if !errors.Is(err, refstore.ErrUnavailable) {
		t.Errorf("the read ended in %T: %v", err, err)
	}
}

func TestARelayRestsBetweenItsCallsToTheShard(t *testing.T) {
	t.Parallel()
	const reads = 100
	r := shardtest.Start(t, replica.NewServer, 2, 1, 1)
	f, relay := r.NewFixture(), r.NewClient()
	addGateways(r, r.Groups[2].Nodes[0].Addr)
	request := proto.EncodeQueries([]refstore.Query{{Key: f.Set(f.Key("trunk"), "first").Key, Hot: true}})
	began := time.Now()
	for range reads {
		if _, err := shards.ServeRelay(relay, t.Context(), request); err != nil {
			t.Fatal(err)
		}
	}
	if fromAll := math.Sqrt(float64(shards.RelayThreshold)) * reads / time.Since(began).Seconds(); fromAll > 1300 {
		t.Errorf("the relays together could call the leader %.0f times a second", fromAll)
	}
}

func TestABusyGatewayLeavesTheTermsOfItsFetchesToTheLeader(t *testing.T) {
	t.Parallel()
	const rounds = 30
	r := shardtest.Start(t, replica.NewServer, 2, 2, 3)
	f, client := r.NewFixture(), r.NewClient()
	addGateways(r, r.Groups[2].Nodes[0].Addr)
	var shared atomic.Int32
	r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
		if m == proto.MethodSharedRead.Name {
			shared.Add(1)
		}
		return send(ctx)
	})
	for round := range rounds {
		var queries []refstore.Query
		for i := range 8 { // on both shards, so that one call closely follows another
			queries = append(queries, refstore.Query{Key: f.Set(f.Key(fmt.Sprint(i)), fmt.Sprint(round)).Key, Attach: "any"})
		}
		for _, got := range client.Read(t.Context(), queries...) {
			if got.Err != nil || string(got.Value) != fmt.Sprint(round) {
				t.Fatalf("read %+v in round %d", got, round)
			}
		}
	}
	if shared.Load() < rounds/2 {
		t.Errorf("only %d of %d calls were left to the leader", shared.Load(), 2*rounds)
	}
}

func TestWhileRepliesQueueAGatewayAsksForNoTerms(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 1, 1, 3)
	f, client := r.NewFixture(), r.NewClient()
	calls := countCalls(client)
	r.Queueing.Store(int64(10 * time.Millisecond))
	for round := range 10 {
		want := f.Set(f.Key("x"), fmt.Sprint(round))
		if got := client.Read(t.Context(), refstore.Query{Key: want.Key})[0]; got.Err != nil || got.Version != want.Version {
			t.Fatalf("read %+v after writing %+v", got, want)
		}
	}
	if asked := calls.of(proto.MethodTerms); asked > 0 {
		t.Errorf("it asked for terms %d times", asked)
	}
}

func TestACallThatManyShareAsksForItsTermsHoweverRepliesQueue(t *testing.T) {
	t.Parallel()
	const rounds = 10
	r := shardtest.Start(t, replica.NewServer, 1, 1, 3)
	f, client := r.NewFixture(), r.NewClient()
	calls := countCalls(client)
	r.Queueing.Store(int64(10 * time.Millisecond))
	for round := range rounds {
		want := f.Set(f.Key("x"), fmt.Sprint(round))
		var got proto.ReadReply
		err := client.Shard(1).Call(t.Context(), proto.MethodHotRead, proto.EncodeQueries([]refstore.Query{{Key: want.Key}}), got.Fields)
		if err != nil || got[0].Version != want.Version {
			t.Fatalf("read %+v after writing %+v: %v", got, want, err)
		}
	}
	if asked := calls.of(proto.MethodTerms); asked < rounds/2 {
		t.Errorf("it asked for terms only %d times", asked)
	}
}

// callCounter counts the calls of one client, by method.
type callCounter struct {
	conn.Caller
	mu    sync.Mutex
	calls map[rpc.Method]int
}

func countCalls(client *shards.Client) *callCounter {
	counter := &callCounter{Caller: client.Calls, calls: map[rpc.Method]int{}}
	client.Calls = counter
	return counter
}

func (c *callCounter) add(m rpc.Method, calls int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calls[m] += calls
	return c.calls[m]
}

func (c *callCounter) of(m rpc.Method) int { return c.add(m, 0) }

func (c *callCounter) CallBulk(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
	c.add(m, 1)
	return c.Caller.CallBulk(ctx, addr, m, req)
}

func (c *callCounter) Start(addr string, m rpc.Method, req []byte, done func([]byte, error)) {
	c.add(m, 1)
	c.Caller.Start(addr, m, req, done)
}

func (c *callCounter) Call(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
	c.add(m, 1)
	return c.Caller.Call(ctx, addr, m, req)
}

func TestALateRelaySendsNoGatewayToTheLeader(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 2, 1, 1)
	f, client := r.NewFixture(), r.NewClient()
	hot := refstore.Query{Key: f.Set(f.Key("trunk"), "tip").Key, Hot: true}
	addGateways(r, r.Groups[2].Nodes[0].Addr)
	r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
		if m == shards.RelayMethod {
			defer time.Sleep(timeouts.MaxHedge)
		}
		return send(ctx)
	})
	calls, began := countCalls(client), time.Now()
	if got := client.Read(t.Context(), hot)[0]; string(got.Value) != "tip" {
		t.Errorf("read %+v", got)
	}
	if direct := calls.of(proto.MethodRead.Name); direct > 0 && time.Since(began) < timeouts.Quorum {
		t.Errorf("the gateway called the shard %d times", direct)
	}
}

func TestShardsKeepTheContractThroughAnAggregator(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 4, 3, 1)
	addGateways(r, r.Groups[4].Nodes[0].Addr)
	storetest.Run(t, r.NewClient(), r.IDs()...)
}

func TestInACrowdedClusterAnAggregatorListsPrefixesAndMakesWideReads(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 7, 6, 1)
	addGateways(r, r.Groups[7].Nodes[0].Addr)
	f := r.NewFixture()
	all := slices.Concat(f.Fill("a", 100), f.Fill("b", proto.PageEntries+1), f.Fill("c", 3))
	r.Queueing.Store(int64(10 * time.Millisecond))
	calls := countCalls(f.Store.(*shards.Client))
	list := func(prefixes ...string) {
		var lists sync.WaitGroup
		for _, prefix := range prefixes {
			below := f.Range()
			below.Prefix = f.Key(prefix).Name
			want := slices.DeleteFunc(slices.Clone(all), func(e refstore.Entry) bool { return !strings.HasPrefix(e.Key.Name, below.Prefix) })
			lists.Go(func() { f.Same(f.List(below), want, 0) })
		}
		lists.Wait()
	}
	const rounds = 10
	for range rounds {
		list("c", "a", "a", "a0", "absent", "z")
		queries := make([]refstore.Query, 100)
		for i := range queries {
			queries[i].Key = all[i].Key
		}
		for i, got := range f.Store.Read(t.Context(), queries...) {
			f.Same([]refstore.Entry{got.Entry}, all[i:i+1], 0)
		}
	}
	if asked := calls.of(proto.MethodScan.Name) + calls.of(proto.MethodRead.Name); asked >= 3*rounds {
		t.Errorf("the gateway made %d calls to shards", asked)
	}
	list("a", "b", "c") // The second is too long for the aggregator.
}

func TestAShardThatIsDownFailsOnlyItsOwnPartOfAWideRead(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 7, 6, 1)
	addGateways(r, r.Groups[7].Nodes[0].Addr)
	f := r.NewFixture()
	var queries []refstore.Query
	for _, e := range f.Fill("a", 100) {
		queries = append(queries, refstore.Query{Key: e.Key})
	}
	r.Queueing.Store(int64(10 * time.Millisecond))
	r.Cut.Store(r.Groups[1].Nodes[0].Addr, true)
	defer r.Cut.Clear()
	brief, cancel := context.WithTimeout(t.Context(), timeouts.ShardDown)
	defer cancel()
	for _, got := range f.Store.Read(brief, queries...) {
		if shard := r.State().Owners[got.Key.Slot()]; (got.Err != nil) != (shard == 1) {
			t.Fatalf("a key of shard %d was read with the error %v", shard, got.Err)
		}
	}
}

func TestAGatewayAsksNoShardWhileItsAggregatorAnswersAndAllOfThemOtherwise(t *testing.T) {
	t.Parallel()
	const rounds = 10
	r := shardtest.Start(t, replica.NewServer, 3, 2, 1)
	addGateways(r, r.Groups[3].Nodes[0].Addr)
	f := r.NewFixture()
	calls, small := countCalls(f.Store.(*shards.Client)), f.Range()
	small.Limit, small.Cached = 10, true
	var at refstore.Checkpoint
	rescans := 0
	asksShards := func() (asked int) {
		for round := range rounds {
			want := []refstore.Entry{f.Set(f.Key("x"), fmt.Sprint(round))}
			f.Same(f.List(small), want, 0)
			changes, next, err := f.Store.Changes(t.Context(), f.Range(), at)
			if errors.Is(err, refstore.ErrTooOld) {
				rescans++
			} else if err != nil || at != nil {
				f.Same(changes, want, 0)
			}
			at = next
			if _, err := f.Store.Labelled(t.Context(), refstore.LabelQuery{Repo: f.Repo, Limit: 1}); err != nil {
				t.Fatal(err)
			}
		}
		return calls.of(proto.MethodChanges.Name) + calls.of(proto.MethodLabelled.Name) + calls.of(proto.MethodRefresh.Name)
	}
	if asked := asksShards(); asked >= rounds {
		t.Errorf("the gateway made %d calls to shards", asked)
	}
	r.Groups[3].Stop(0)
	if asked := asksShards(); asked < rounds || rescans == 0 {
		t.Errorf("without its aggregator it made %d calls to shards, and was told to scan %d times", asked, rescans)
	}
}

func TestAnAggregatorsCheckpointDoesNotOutlastAMigration(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 3, 1, 1)
	addGateways(r, r.Groups[3].Nodes[0].Addr)
	f := r.NewFixture()
	_, before, err := f.Store.Changes(t.Context(), f.Range(), nil)
	if err != nil {
		t.Fatal(err)
	}
	f.Fill("b", 8)
	r.Balance(1, 2)
	for range 2 { // The second call finds the new log in place.
		if _, _, err := f.Store.Changes(t.Context(), f.Range(), before); !errors.Is(err, refstore.ErrTooOld) {
			t.Errorf("the call ended in %v", err)
		}
	}
}

func TestANodeThatCannotReachAShardLearnsWhatItCan(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 2, 2, 1)
	f, client := r.NewFixture(), r.NewClient()
	refs := f.Fill("b", 40)
	reachable := slices.DeleteFunc(slices.Clone(refs), func(e refstore.Entry) bool { return r.State().Owners[e.Key.Slot()] == 1 })
	far := refs[slices.IndexFunc(refs, func(e refstore.Entry) bool { return r.State().Owners[e.Key.Slot()] == 1 })]
	addGateways(r, r.Groups[2].Nodes[0].Addr)
	r.CutLinks.Store([2]string{"", r.Groups[1].Nodes[0].Addr}, true)

	grouptest.Await(t, "a partial read through a peer", func() bool {
		return client.Read(t.Context(), refstore.Query{Key: far.Key, Partial: true})[0].Version == far.Version
	})
	q := refstore.LabelQuery{Repo: f.Repo, Name: 1, Within: &refstore.Intervals{refstore.Below("refs/")}, Limit: 99, Partial: true}
	grouptest.Await(t, "the labels of the other shard", func() bool {
		found, err := client.Labelled(t.Context(), q)
		if !errors.Is(err, refstore.ErrPartial) {
			t.Fatalf("a query that lacks a shard ended in %v", err)
		}
		return len(found) > 0 && len(found) == len(reachable)
	})
}

func TestAPartialCallLeavesAShardThatIsDownAlone(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 2, 2, 1)
	f, client := r.NewFixture(), r.NewClient()
	refs := f.Fill("b", 40)
	isFar := func(e refstore.Entry) bool { return r.State().Owners[e.Key.Slot()] == 1 }
	far := refs[slices.IndexFunc(refs, isFar)]
	near := slices.DeleteFunc(refs, isFar)[0]
	link := [2]string{"", r.Groups[1].Nodes[0].Addr}
	r.CutLinks.Store(link, true)

	read := func() []refstore.Result {
		return client.Read(t.Context(), refstore.Query{Key: far.Key, Partial: true}, refstore.Query{Key: near.Key, Partial: true})
	}
	isDown := func(err error) bool {
		return errors.Is(err, refstore.ErrUnavailable) && strings.HasSuffix(err.Error(), "it is down")
	}
	grouptest.Await(t, "the shard to count as down", func() bool {
		got := read()
		_, err := client.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: far.Key, Delete: true}}, Partial: true})
		return isDown(got[0].Err) && got[1].Version == near.Version && isDown(err)
	})
	r.CutLinks.Delete(link)
	grouptest.Await(t, "the shard's return", func() bool { return read()[0].Version == far.Version })
}
