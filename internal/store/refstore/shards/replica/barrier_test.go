package replica

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/shardtest"
	"coppice.dev/coppice/internal/store/refstore/storetest"
	"coppice.dev/coppice/internal/support/timeouts"
)

// partition is a gateway on the wrong side of one. It calls a leader that has been replaced and does not
// know it. A real one finds out within half a second, so its place is taken by a recording of its last answer.
type partition struct {
	*rig
	storetest.Fixture
	key refstore.Key
	// old and successor are the places of the leader and of its successor, and the rest are the other members'.
	old, successor int
	rest           []int
	gateway        *conn.Shard
	recording      []byte
	// recordedTerms are what each member said at that time.
	recordedTerms [][]byte
	// terms answers a call for the terms of the member at a place.
	terms func(i int) []byte
}

func newPartition(t *testing.T, size int) *partition {
	p := &partition{rig: newRig(t, 1, 1, size)}
	p.Fixture = p.NewFixture()
	p.key = p.Set(p.Key("x"), "old").Key
	read := proto.Request{Shard: 1, Body: proto.EncodeQueries([]refstore.Query{{Key: p.key}}), Confirms: true}
	grouptest.Await(t, "a leader's claim", func() bool {
		p.old = p.Groups[1].Leader()
		p.recording, _ = p.NewClient().Calls.Call(t.Context(), p.addr(p.old), proto.MethodRead.Name, message.Encode(read.Fields))
		_, h, _ := proto.Response(p.recording).Open()
		p.recordedTerms = nil
		for i := range size {
			var terms proto.TermsReply
			p.recordedTerms = append(p.recordedTerms, p.termsOf(i))
			if message.Decode(p.recordedTerms[i], terms.Fields) != nil || len(terms) != 1 || terms[0].Term != h.Claim.Leader.Term {
				return false
			}
		}
		return h.Claim.Made()
	})
	p.successor = (p.old + 1) % size
	for i := 2; i < size; i++ {
		p.rest = append(p.rest, (p.old+i)%size)
	}
	p.gateway = conn.NewPool(p, p.rig).Shard(1)
	p.terms = p.termsOf
	return p
}

func (p *partition) addr(i int) string { return p.Groups[1].Nodes[i].Addr }

func (p *partition) termsOf(i int) []byte {
	server := p.Server(1, i)
	reply, _ := server.(*Server).serveTerms(p.Context(), nil)
	return reply
}

// depose has the successor elected, and write. It returns once the gateway's read must see that.
func (p *partition) depose() {
	old, successor := p.replica(1, p.old), p.replica(1, p.successor)
	grouptest.Await(p.T, "the successor to lead", func() bool {
		successor.etcd.InternalsForTest().Raft.TransferLeadership(p.Context(), successor.etcd.LeaderID(), successor.etcd.ID())
		return successor.leads() && !old.leads()
	})
	p.writeThrough(p.successor)
}

// writeThrough has a member write, which it acknowledges as soon as it has applied the entry itself.
func (p *partition) writeThrough(i int) {
	grouptest.Await(p.T, "a write", func() bool {
		_, err := p.replica(1, i).write(nil, put([]byte("\x00test"), nil))
		return err == nil
	})
}

// readsOld reports whether the gateway believes the recording.
func (p *partition) readsOld() bool {
	var reply proto.ReadReply
	_, err := p.gateway.SendAndConfirm(p.Context(), p.addr(p.old), proto.MethodRead, nil, reply.Fields)
	return err == nil
}

func (p *partition) Call(_ context.Context, _ string, _ rpc.Method, encoded []byte) ([]byte, error) {
	var req proto.Request
	if message.Decode(encoded, req.Fields) != nil || !req.Confirms {
		return nil, proto.ErrNotNow // It would not pass a barrier.
	}
	return p.recording, nil
}

func (p *partition) CallBulk(context.Context, string, rpc.Method, []byte) ([]byte, error) {
	return nil, rpc.ErrNotSent
}

func (p *partition) Start(addr string, _ rpc.Method, _ []byte, done func([]byte, error)) {
	i := slices.IndexFunc(p.Groups[1].Nodes, func(n *grouptest.Node) bool { return n.Addr == addr })
	go func() { done(p.terms(i), nil) }()
}

// Alive puts the successor on the other side.
func (p *partition) Alive(addr string) bool   { return addr != p.addr(p.successor) }
func (p *partition) Healthy(addr string) bool { return p.Alive(addr) }

func (*partition) Queueing() time.Duration { return 0 }

// stallApplying keeps a member from applying entries, while it goes on voting and logging them.
func (p *partition) stallApplying(i int) (resume func()) {
	tx := p.replica(1, i).etcd.InternalsForTest().Backend().BatchTx()
	tx.Lock()
	resume = sync.OnceFunc(tx.Unlock)
	p.Cleanup(resume)
	return resume
}

func TestAFollowerThatElectedAnotherLeaderConfirmsNothingThoughItHasAppliedNothing(t *testing.T) {
	t.Parallel()
	p := newPartition(t, 3)
	follower := p.replica(1, p.rest[0])
	before := follower.etcd.Term()
	p.stallApplying(p.rest[0])
	p.writeThrough(p.successor) // The follower is stuck at this.
	p.depose()
	grouptest.Await(t, "the follower to hear of the election", func() bool { return follower.etcd.Term() > before })
	if p.readsOld() {
		t.Error("a follower confirmed the leader that it had replaced")
	}
}

func TestATermThatWasAskedForBeforeAReadBeganDoesNotConfirmIt(t *testing.T) {
	t.Parallel()
	p := newPartition(t, 3)
	var asked atomic.Int32
	given, arrives := make(chan struct{}), make(chan struct{})
	p.terms = func(i int) []byte {
		reply := p.termsOf(i)
		if asked.Add(1) == 1 {
			close(given)
			<-arrives
		}
		return reply
	}
	p.gateway.Pool.AskTerms(p.addr(p.rest[0]), 0, make(chan []proto.MemberTerm, 1))
	<-given
	before := p.replica(1, p.rest[0]).etcd.Term()
	p.depose()
	grouptest.Await(t, "the follower to hear of the election", func() bool { return p.replica(1, p.rest[0]).etcd.Term() > before })

	poll := p.gateway.PollFollowers(p.addr(p.old))
	close(arrives)
	if _, h, _ := proto.Response(p.recording).Open(); poll.Confirms(t.Context(), h.Claim) {
		t.Error("a read shared a call for terms that had left before it began")
	}
}

func TestAMajorityOfTheCatalogsMembersIsNotEnough(t *testing.T) {
	t.Parallel()
	p := newPartition(t, 5)
	state := *p.State()
	state.Shards = maps.Clone(state.Shards)
	nodes := p.Groups[1].Nodes
	state.Shards[1] = cluster.Shard{ID: 1, Members: []cluster.NodeID{nodes[p.old].ID, nodes[p.successor].ID, nodes[p.rest[0]].ID}}
	p.Current.Store(&state)
	if p.readsOld() {
		t.Error("two voters of five confirmed a leader")
	}
}

// withdrawn is a member that is about to rejoin its group.
type withdrawn struct{ Member }

func (withdrawn) Server() *etcdgroup.Server { return nil }

func TestAMemberThatDoesNotServeGivesNoTerm(t *testing.T) {
	t.Parallel()
	serving := newRig(t, 1, 1, 1).leader(1)
	r := newReplica(1, withdrawn{serving.member}, serving.etcd, &Server{pool: serving.pool})
	if term := r.CurrentTerm(); term != (proto.MemberTerm{}) {
		t.Errorf("it gave %+v", term)
	}
}

func TestALeaderThatIsBehindWithItsLogMakesNoClaim(t *testing.T) {
	t.Parallel()
	p := newPartition(t, 3)
	p.stallApplying(p.old)
	p.writeThrough(p.successor)
	if cl, err := p.replica(1, p.old).claimLead(t.Context()); cl.Made() {
		t.Errorf("it claimed to have every write: %v", err)
	}
}

func TestAClaimIsConfirmedOnlyByAMajorityInItsTerm(t *testing.T) {
	t.Parallel()
	cl := proto.LeaderClaim{Leader: proto.MemberTerm{Shard: 1, Member: 10, Term: 5}, Voters: []uint64{10, 11, 12, 13, 14}}
	first := proto.MemberTerm{Shard: 1, Member: 11, Term: 5}
	if !cl.ConfirmedBy([]proto.MemberTerm{first, {Shard: 1, Member: 12, Term: 5}}) {
		t.Error("two followers of four did not confirm the leader")
	}
	for name, second := range map[string]proto.MemberTerm{
		"nobody": {}, "the same": first, "the leader": cl.Leader, "a learner": {Shard: 1, Member: 99, Term: 5},
		"a later term": {Shard: 1, Member: 12, Term: 6}, "an earlier term": {Shard: 1, Member: 12, Term: 4},
		"another shard": {Shard: 2, Member: 12, Term: 5},
	} {
		if cl.ConfirmedBy([]proto.MemberTerm{first, second}) {
			t.Errorf("one follower and %s confirmed the leader", name)
		}
	}
}

func TestALeaderBehindAPartitionIsNotBelievedByAGatewayThatReachesIt(t *testing.T) {
	t.Parallel()
	p := newPartition(t, 3)
	heal := p.Isolate(1, p.old)
	defer heal()
	p.Cut.Delete(p.addr(p.old)) // Only Raft is cut.
	p.writeThrough(p.successor)
	var reply proto.ReadReply
	query := proto.EncodeQueries([]refstore.Query{{Key: p.key}})
	for _, m := range []proto.Method{proto.MethodRead, proto.MethodSharedRead} {
		_, err := p.NewClient().Shard(1).SendAndConfirm(t.Context(), p.addr(p.old), m, query, reply.Fields)
		if !errors.Is(err, proto.ErrNotNow) {
			t.Errorf("%s gave %+v, %v", m.Name, reply, err)
		}
	}
	if p.readsOld() {
		t.Error("it would have been believed before it found out")
	}
}

// The leader's answer is held until a follower has been asked, and the follower's until the leader has been.
func TestEveryKindOfReadAsksLeaderAndFollowerAtOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	f := r.NewFixture()
	key, listing := f.Set(f.Key("x"), "x").Key, f.Range()
	listing.HeadBytes, listing.Limit, listing.Cached = 8, 8, true
	for m, read := range map[proto.Method]func(){
		proto.MethodRead:    func() { f.Get(key) },
		proto.MethodScan:    func() { f.List(f.Range()) },
		proto.MethodRefresh: func() { f.List(listing) },
		proto.MethodChanges: func() { f.Store.Changes(t.Context(), f.Range(), nil) },
	} {
		// A busy machine may add a hedge or a search to any one try.
		grouptest.Await(t, string(m.Name)+" to take two calls, made at once", func() bool {
			var calls atomic.Int32
			both := make(chan struct{})
			var early atomic.Bool
			r.MeddleWith(func(ctx context.Context, called rpc.Method, send shardtest.Sender) ([]byte, error) {
				if called == m.Name || called == proto.MethodTerms {
					if calls.Add(1) == 2 {
						close(both)
					}
					select {
					case <-both:
					case <-time.After(timeouts.Stall / 2):
						early.Store(true)
					}
				}
				return send(ctx)
			})
			read()
			return calls.Load() == 2 && !early.Load()
		})
	}
}

func TestAReadOutlastsASilentFollowerAndThenAsksAnother(t *testing.T) {
	t.Parallel()
	p := newPartition(t, 3)
	var silent atomic.Int32
	silent.Store(-1)
	var unanswered atomic.Int32
	p.gateway = conn.NewPool(everyoneHealthy{p}, p.rig).Shard(1)
	p.terms = func(i int) []byte {
		silent.CompareAndSwap(-1, int32(i))
		if silent.Load() == int32(i) {
			unanswered.Add(1)
			<-p.Context().Done()
		}
		return p.recordedTerms[i]
	}
	grouptest.Await(t, "a read that passes the silent follower", p.readsOld)
	grouptest.Await(t, "a read that leaves it alone", func() bool {
		before := unanswered.Load()
		return p.readsOld() && unanswered.Load() == before
	})
}

type everyoneHealthy struct{ conn.Caller }

func (everyoneHealthy) Healthy(string) bool { return true }

func TestSlowFollowersStillConfirmALeader(t *testing.T) {
	t.Parallel()
	p := newPartition(t, 3)
	p.gateway = conn.NewPool(everyoneSlow{p}, p.rig).Shard(1)
	p.terms = func(i int) []byte { return p.recordedTerms[i] }
	grouptest.Await(t, "a read that they confirm", p.readsOld)
}

type everyoneSlow struct{ conn.Caller }

func (everyoneSlow) Healthy(string) bool { return false }

func (p *partition) AliveWithin(addr string, _ time.Duration) bool { return p.Alive(addr) }
