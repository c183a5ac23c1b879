package shards

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// fleet is real gateways on a simulated clock, and two shards of three members that are only models. Shard 1 can be made late.
type fleet struct {
	state    cluster.State
	gateways []*Client
	servers  map[string]*rpc.Client
	// isCut, if set, says between which two addresses nothing passes.
	isCut func(from, to string) bool

	// Shard 1 has had so many calls. It serves one at a time, each in service, and then holds its answer for delay.
	calls, service, delay atomic.Int64
	// arePingsLate has its members seem dead to whoever gives them only timeouts.Silence.
	arePingsLate atomic.Bool
	mu           sync.Mutex
	freeAt       time.Time
}

func inFleet(t *testing.T, gateways int, test func(*testing.T, *fleet)) {
	credentials, err := rpc.NewCredentials("a secret for this test")
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		f := &fleet{servers: map[string]*rpc.Client{}}
		f.state.Nodes, f.state.Shards = map[cluster.NodeID]cluster.Node{}, map[cluster.ShardID]cluster.Shard{}
		for id := cluster.ShardID(1); id <= 2; id++ {
			shard := cluster.Shard{ID: id}
			for i := range cluster.NodeID(3) {
				n := cluster.Node{ID: 10*cluster.NodeID(id) + i, Addr: fmt.Sprintf("shard%d/%d", id, i)}
				f.state.Nodes[n.ID], shard.Members = n, append(shard.Members, n.ID)
			}
			f.state.Shards[id] = shard
		}
		for slot := range f.state.Owners {
			f.state.Owners[slot] = cluster.ShardID(1 + slot%2)
		}
		for i := range cluster.NodeID(gateways) {
			n, server := cluster.Node{ID: 100 + i, Addr: fmt.Sprint("gateway", i), Roles: cluster.RoleGateway}, rpc.NewServer(credentials)
			f.state.Nodes[n.ID], f.servers[n.Addr] = n, rpc.NewClient(credentials, n.Addr, server)
			f.gateways = append(f.gateways, NewClient(fleetLink{f, n.Addr}, f))
			f.gateways[i].ServeRelays(server)
		}
		test(t, f)
	})
}

func (f *fleet) State() *cluster.State { return &f.state }

// key returns one of shard 1's.
func (f *fleet) key() refstore.Key {
	for i := 0; ; i++ {
		if key := (refstore.Key{Kind: refstore.KindRef, Repo: 1, Name: fmt.Sprint("refs/heads/", i)}); f.state.Owners[key.Slot()] == 1 {
			return key
		}
	}
}

// advertise makes the calls of a push's advertisement.
func (f *fleet) advertise(ctx context.Context, c *Client) error {
	for _, err := range c.List(ctx, refstore.Range{Kind: refstore.KindRef, Repo: 1, Limit: 10, Cached: true, Partial: true}) {
		return err
	}
	return c.Read(ctx, refstore.Query{Key: f.key(), Hot: true, Partial: true})[0].Err
}

type fleetLink struct {
	*fleet
	from string
}

func (fleetLink) Queueing() time.Duration    { return 0 }
func (l fleetLink) Healthy(addr string) bool { return l.Alive(addr) }
func (l fleetLink) Alive(addr string) bool   { return l.AliveWithin(addr, 0) }

func (l fleetLink) AliveWithin(addr string, patience time.Duration) bool {
	isLate := l.arePingsLate.Load() && strings.HasPrefix(addr, "shard1/") && patience <= timeouts.Silence
	return !isLate && (l.isCut == nil || !l.isCut(l.from, addr))
}

func (fleetLink) Start(_ string, _ rpc.Method, _ []byte, done func([]byte, error)) { done(nil, nil) }

func (l fleetLink) CallBulk(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
	return l.Call(ctx, addr, m, req)
}

func (l fleetLink) Call(ctx context.Context, addr string, m rpc.Method, encoded []byte) ([]byte, error) {
	if l.isCut != nil && l.isCut(l.from, addr) {
		<-ctx.Done()
		return nil, rpc.ErrNoReply
	}
	if gateway := l.servers[addr]; gateway != nil {
		return gateway.Call(ctx, addr, m, encoded)
	}
	var req proto.Request
	if err := message.Decode(encoded, req.Fields); err != nil {
		return nil, err
	}
	reply, takes := l.answer(m, req)
	reply.SetHeader(proto.Header{Leads: strings.HasSuffix(addr, "/0")})
	if req.Shard == 1 {
		takes += l.queue()
	}
	if !wait.For(ctx, takes) {
		return nil, rpc.ErrNoReply
	}
	return reply, nil
}

// queue returns how long a call to shard 1 waits. Its work is done even if its caller leaves.
func (f *fleet) queue() time.Duration {
	f.calls.Add(1)
	f.mu.Lock()
	defer f.mu.Unlock()
	waits := max(time.Until(f.freeAt), 0) + time.Duration(f.service.Load())
	f.freeAt = time.Now().Add(waits)
	return waits + time.Duration(f.delay.Load())
}

// longQueryTime is how long a shard takes over a query for many labels.
const longQueryTime = 100 * time.Millisecond

func (f *fleet) answer(m rpc.Method, req proto.Request) (reply proto.Response, takes time.Duration) {
	page := new(proto.Page)
	for slot, owner := range &f.state.Owners {
		if owner == req.Shard {
			page.Slots.Add(cluster.Slot(slot))
		}
	}
	switch m {
	case proto.MethodRead.Name:
		var queries proto.ReadRequest
		_ = message.Decode(req.Body, queries.Fields)
		answers := make(proto.ReadReply, len(queries))
		for i := range answers {
			answers[i].Owned = true
		}
		reply.SetBody(answers.Fields)
		return reply, time.Millisecond
	case proto.MethodLabelled.Name:
		var queries proto.LabelRequest
		_ = message.Decode(req.Body, queries.Fields)
		page.Labelled = make([][]refstore.Labelled, len(queries))
		for i, q := range queries {
			if q.Limit > maxSmallLimit {
				page.Labelled[i], takes = []refstore.Labelled{{Entry: refstore.Entry{Key: f.key(), Value: make([]byte, 1<<20)}}}, longQueryTime
			}
		}
	}
	reply.SetPage(page)
	return reply, takes + time.Millisecond
}

// phase is what became of the requests that began in some time.
type phase struct {
	calls, requests, overloaded int64
	slowest                     time.Duration
}

// load has random gateways advertise, fifty times a second.
func (f *fleet) load(t *testing.T, random *rand.Rand, all *sync.WaitGroup, lasting time.Duration) *phase {
	p, before := new(phase), f.calls.Load()
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		c := f.gateways[random.IntN(len(f.gateways))]
		p.requests++
		all.Go(func() {
			began := time.Now()
			err := f.advertise(t.Context(), c)
			f.mu.Lock()
			defer f.mu.Unlock()
			p.slowest = max(p.slowest, time.Since(began))
			if errors.Is(err, admit.ErrOverloaded) {
				p.overloaded++
			} else if err != nil && !t.Failed() {
				t.Errorf("a running shard passed for one that is down: %v", err)
			}
		})
	}
	p.calls = f.calls.Load() - before
	return p
}

func TestAShardThatIsLateGetsNoMoreCallsAndIsSoonAsBefore(t *testing.T) {
	for _, delay := range []time.Duration{500 * time.Millisecond, 1200 * time.Millisecond, 3 * time.Second, 5 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			inFleet(t, 80, func(t *testing.T, f *fleet) {
				var all sync.WaitGroup
				random := rand.New(rand.NewPCG(1, uint64(delay)))
				f.load(t, random, &all, time.Second)
				usual := f.load(t, random, &all, 3*time.Second)
				f.service.Store(int64(3*time.Second) / usual.calls * 8 / 10)
				f.delay.Store(int64(delay))
				f.arePingsLate.Store(true)
				late := f.load(t, random, &all, 30*time.Second)
				f.delay.Store(0)
				f.arePingsLate.Store(false)
				f.load(t, random, &all, 3*time.Second)
				after := f.load(t, random, &all, 3*time.Second)
				all.Wait()
				if float64(late.calls)/float64(late.requests) > 1.1*float64(usual.calls)/float64(usual.requests) {
					t.Errorf("the late shard got more calls: %+v, and usually %+v", late, usual)
				}
				if after.overloaded > 0 || after.slowest > 2*maxHotRest { // Relays take a few trips to rest less.
					t.Errorf("3 s later: %+v, and usually %+v", after, usual)
				}
			})
		})
	}
}

func TestMembersThatWereSilentAndAreNowOnlyLateAreNotDown(t *testing.T) {
	inFleet(t, 1, func(t *testing.T, f *fleet) {
		c, thaw := f.gateways[0], time.Now().Add(3*time.Second)
		f.isCut = func(_, to string) bool { return strings.HasPrefix(to, "shard1/") && time.Now().Before(thaw) }
		f.delay.Store(int64(timeouts.Search + time.Second))
		query := refstore.Query{Key: f.key(), Partial: true}
		c.Read(t.Context(), query)
		time.Sleep(time.Until(thaw))
		for range 3 {
			if err := c.Read(t.Context(), query)[0].Err; err != nil && !errors.Is(err, admit.ErrOverloaded) {
				t.Errorf("%v after the pause, the shard passed for one that is down: %v", time.Since(thaw), err)
			}
		}
		if err := c.Read(t.Context(), query)[0].Err; err != nil {
			t.Errorf("its leader was never found: %v", err)
		}
	})
}

func TestAGatewayGoesRoundRelaysThatAnswerButCannotReachTheShard(t *testing.T) {
	inFleet(t, 80, func(t *testing.T, f *fleet) {
		const reader = "gateway40"
		f.isCut = func(from, to string) bool { return from != reader && strings.HasPrefix(to, "shard1/") }
		for range 3 {
			if err := f.advertise(t.Context(), f.gateways[40]); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestReadsAndMergesWhoseCallersHaveLeftAreNotSent(t *testing.T) {
	inFleet(t, 1, func(t *testing.T, f *fleet) {
		c, s := f.gateways[0], f.gateways[0].shard(1)
		resumeReads, resumeMerges := s.reads.Pause(), s.merges.Pause()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		c.Read(ctx, refstore.Query{Key: f.key()})
		c.Merge(ctx, refstore.Merge{Set: refstore.Set{Family: f.key()}})
		resumeReads()
		resumeMerges()
		time.Sleep(time.Second)
		if calls := f.calls.Load(); calls > 0 {
			t.Errorf("the shard got %d calls", calls)
		}
	})
}

func TestAMergeOrASwapThatIsOnlyLateSaysSo(t *testing.T) {
	inFleet(t, 1, func(t *testing.T, f *fleet) {
		c := f.gateways[0]
		c.Read(t.Context(), refstore.Query{Key: f.key()})
		f.delay.Store(int64(timeouts.ShardCall + time.Second))
		f.arePingsLate.Store(true)
		var calls sync.WaitGroup
		calls.Go(func() {
			if err := c.Merge(t.Context(), refstore.Merge{Set: refstore.Set{Family: f.key()}, Partial: true})[0].Err; !errors.Is(err, admit.ErrOverloaded) {
				t.Errorf("the merge ended in %v", err)
			}
		})
		calls.Go(func() {
			_, err := c.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: f.key(), Delete: true}}, Partial: true})
			if !errors.Is(err, admit.ErrOverloaded) || !errors.Is(err, refstore.ErrUnknown) {
				t.Errorf("the swap ended in %v", err)
			}
		})
		time.Sleep(time.Second)
		if late := c.LateShards(); len(late) != 1 || late[0] != 1 {
			t.Errorf("the late shards are %v", late)
		}
		calls.Wait()
	})
}

func asCredential(ctx context.Context, credential string) (context.Context, *budget.Budget) {
	return budget.Start(ctx, budget.Request{Caller: admit.Caller{Credential: credential}, Limits: budget.Fetch})
}

func TestNoQueryForLabelsWaitsBehindAStrangersLongOnes(t *testing.T) {
	for name, gateways := range map[string]int{"AtAGateway": 1, "AtAnAggregator": 80} {
		t.Run(name, func(t *testing.T) {
			inFleet(t, gateways, func(t *testing.T, f *fleet) {
				list := func(gateway int, credential string, limit int) time.Duration {
					ctx, spent := asCredential(t.Context(), credential)
					defer spent.End()
					began := time.Now()
					q := refstore.LabelQuery{Repo: 1, Name: uint64(gateway), Limit: limit}
					if _, err := f.gateways[gateway%gateways].Labelled(ctx, q); err != nil {
						t.Error(err)
					}
					return time.Since(began)
				}
				var bots sync.WaitGroup
				for i := range 160 {
					bots.Go(func() { list(i, "bots", 10_001) })
				}
				time.Sleep(longQueryTime / 2)
				if short, long := list(0, "ann", 256), list(0, "ann", 10_001); short > longQueryTime/4 || long > 2*longQueryTime {
					t.Errorf("a stranger's short query took %v, and a long one %v", short, long)
				}
				bots.Wait()
			})
		})
	}
}

func TestLongListingsThatAreKeptStayWithinTheNodesMemory(t *testing.T) {
	const allowance = 32 << 20
	budget.Memory.Allow(allowance)
	defer budget.Memory.Allow(0)
	inFleet(t, 1, func(t *testing.T, f *fleet) {
		var kept int
		for range 2 * allowance >> 20 {
			ctx, spent := asCredential(t.Context(), "slow readers")
			defer spent.End()
			for again := range 3 { // A request that reads its listing again is charged once.
				found, err := f.gateways[0].Labelled(ctx, refstore.LabelQuery{Repo: 1, Limit: 10_001})
				if err == nil && again == 2 {
					kept += len(found[0].Value)
				} else if err != nil && !errors.Is(err, admit.ErrOverloaded) {
					t.Fatal(err)
				}
			}
		}
		if kept > allowance || kept < allowance/2 {
			t.Errorf("%d MiB were kept", kept>>20)
		}
	})
}
