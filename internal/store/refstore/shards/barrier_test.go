package shards

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	raftquorum "go.etcd.io/raft/v3/quorum"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/storetest"
)

// partition is a gateway on the wrong side of one. It calls a leader that has been replaced and does not
// know it. A real one finds out within half a second, so its place is taken by a recording of its last answer.
type partition struct {
	*rig
	storetest.Fixture
	key refstore.Key
	// old and heir are the places of the leader and of its successor, and the rest are the other members'.
	old, heir int
	rest      []int
	gateway   *shard
	recording []byte
	// recordedTerms are what each member said at that time.
	recordedTerms [][]byte
	// terms answers a call for the terms of the member at a place.
	terms func(i int) []byte
}

func newPartition(t *testing.T, size int) *partition {
	p := &partition{rig: newRig(t, 1, 1, size)}
	p.Fixture = p.fixture()
	p.key = p.Set(p.Key("x"), "old").Key
	read := request{shard: 1, body: encodeQueries([]refstore.Query{{Key: p.key}}), confirms: true}
	grouptest.Await(t, "a leader's claim", func() bool {
		p.old = p.groups[1].Leader()
		p.recording, _ = p.client().calls.Call(t.Context(), p.addr(p.old), methodRead.name, message.Encode(read.fields))
		_, h, _ := response(p.recording).open()
		p.recordedTerms = nil
		for i := range size {
			var terms termsReply
			p.recordedTerms = append(p.recordedTerms, p.termsOf(i))
			if message.Decode(p.recordedTerms[i], terms.fields) != nil || len(terms) != 1 || terms[0].term != h.claim.leader.term {
				return false
			}
		}
		return h.claim.made()
	})
	p.heir = (p.old + 1) % size
	for i := 2; i < size; i++ {
		p.rest = append(p.rest, (p.old+i)%size)
	}
	p.gateway = NewClient(p, p.rig).shard(1)
	p.terms = p.termsOf
	return p
}

func (p *partition) addr(i int) string { return p.groups[1].Nodes[i].Addr }

func (p *partition) termsOf(i int) []byte {
	server, _ := p.servers.Load(p.groups[1].Nodes[i].ID)
	reply, _ := server.(*Server).serveTerms(p.Context(), nil)
	return reply
}

// depose has the heir elected, and write. It returns once the gateway's read must see that.
func (p *partition) depose() {
	old, heir := p.replica(1, p.old), p.replica(1, p.heir)
	grouptest.Await(p.T, "the heir to lead", func() bool {
		heir.raft.TransferLeadership(p.Context(), heir.etcd.Lead(), uint64(heir.etcd.MemberID()))
		return heir.leads() && !old.leads()
	})
	p.writeThrough(p.heir)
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
	var reply readReply
	_, err := p.gateway.sendAndConfirm(p.Context(), p.addr(p.old), methodRead, nil, reply.fields)
	return err == nil
}

func (p *partition) Call(_ context.Context, _ string, _ rpc.Method, encoded []byte) ([]byte, error) {
	var req request
	if message.Decode(encoded, req.fields) != nil || !req.confirms {
		return nil, errNotNow // It would not pass a barrier.
	}
	return p.recording, nil
}

func (p *partition) CallBulk(context.Context, string, rpc.Method, []byte) ([]byte, error) {
	return nil, rpc.ErrNotSent
}

func (p *partition) Start(addr string, _ rpc.Method, _ []byte, done func([]byte, error)) {
	i := slices.IndexFunc(p.groups[1].Nodes, func(n *grouptest.Node) bool { return n.Addr == addr })
	go func() { done(p.terms(i), nil) }()
}

// Alive puts the heir on the other side.
func (p *partition) Alive(addr string) bool   { return addr != p.addr(p.heir) }
func (p *partition) Healthy(addr string) bool { return p.Alive(addr) }

// stallApplying keeps a member from applying entries, while it goes on voting and logging them.
func (p *partition) stallApplying(i int) (resume func()) {
	tx := p.replica(1, i).etcd.Backend().BatchTx()
	tx.Lock()
	resume = sync.OnceFunc(tx.Unlock)
	p.Cleanup(resume)
	return resume
}

func TestAFollowerThatElectedAnotherLeaderConfirmsNothingThoughItHasAppliedNothing(t *testing.T) {
	t.Parallel()
	p := newPartition(t, 3)
	follower := p.replica(1, p.rest[0])
	before := follower.raftTerm()
	p.stallApplying(p.rest[0])
	p.writeThrough(p.heir) // The follower is stuck at this.
	p.depose()
	grouptest.Await(t, "the follower to hear of the election", func() bool { return follower.raftTerm() > before })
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
	p.gateway.client.askTerms(p.addr(p.rest[0]), make(chan []memberTerm, 1))
	<-given
	before := p.replica(1, p.rest[0]).raftTerm()
	p.depose()
	grouptest.Await(t, "the follower to hear of the election", func() bool { return p.replica(1, p.rest[0]).raftTerm() > before })

	poll := p.gateway.pollFollowers(p.addr(p.old))
	close(arrives)
	if _, h, _ := response(p.recording).open(); poll.confirms(t.Context(), h.claim) {
		t.Error("a read shared a call for terms that had left before it began")
	}
}

func TestAMajorityOfTheCatalogsMembersIsNotEnough(t *testing.T) {
	t.Parallel()
	p := newPartition(t, 5)
	state := *p.State()
	state.Shards = maps.Clone(state.Shards)
	nodes := p.groups[1].Nodes
	state.Shards[1] = cluster.Shard{ID: 1, Members: []cluster.NodeID{nodes[p.old].ID, nodes[p.heir].ID, nodes[p.rest[0]].ID}}
	p.state.Store(&state)
	if p.readsOld() {
		t.Error("two voters of five confirmed a leader")
	}
}

// withdrawn is a member that is on its way back to the gate.
type withdrawn struct{ Member }

func (withdrawn) Server() *etcdserver.EtcdServer { return nil }

func TestAMemberThatDoesNotServeGivesNoTerm(t *testing.T) {
	t.Parallel()
	serving := newRig(t, 1, 1, 1).leader(1)
	r := newReplica(1, withdrawn{serving.member}, serving.etcd, serving.client)
	r.raftTerm = func() uint64 { return 2 }
	if term := r.currentTerm(); term != (memberTerm{}) {
		t.Errorf("it gave %+v", term)
	}
}

func TestALeaderThatIsBehindWithItsLogMakesNoClaim(t *testing.T) {
	t.Parallel()
	p := newPartition(t, 3)
	p.stallApplying(p.old)
	p.writeThrough(p.heir)
	if cl, err := p.replica(1, p.old).claimLead(t.Context()); cl.made() {
		t.Errorf("it claimed to have every write: %v", err)
	}
}

func TestOnlyALeaderOfASimpleMajorityThatHasCommittedInItsTermMayClaim(t *testing.T) {
	t.Parallel()
	var leader raft.Status
	leader.HardState, leader.RaftState = &raftpb.HardState{Term: new(uint64(5))}, raft.StateLeader
	leader.Config.Voters[0] = raftquorum.MajorityConfig{1: {}, 2: {}, 3: {}}
	follower, joint := leader, leader
	follower.RaftState = raft.StateFollower
	joint.Config.Voters[1] = raftquorum.MajorityConfig{1: {}, 4: {}, 5: {}}
	for name, wrong := range map[string]bool{
		"a leader":                   !mayClaim(leader, 5),
		"one that was just elected":  mayClaim(leader, 4),
		"a follower":                 mayClaim(follower, 5),
		"one in joint configuration": mayClaim(joint, 5),
	} {
		if wrong {
			t.Errorf("%s was misjudged", name)
		}
	}
}

func TestAClaimIsConfirmedOnlyByAMajorityInItsTerm(t *testing.T) {
	t.Parallel()
	cl := leaderClaim{leader: memberTerm{1, 10, 5}, voters: []uint64{10, 11, 12, 13, 14}}
	first := memberTerm{1, 11, 5}
	if !cl.confirmedBy([]memberTerm{first, {1, 12, 5}}) {
		t.Error("two followers of four did not confirm the leader")
	}
	for name, second := range map[string]memberTerm{
		"nobody": {}, "the same": first, "the leader": cl.leader, "a learner": {1, 99, 5},
		"a later term": {1, 12, 6}, "an earlier term": {1, 12, 4}, "another shard": {2, 12, 5},
	} {
		if cl.confirmedBy([]memberTerm{first, second}) {
			t.Errorf("one follower and %s confirmed the leader", name)
		}
	}
}

func TestALeaderBehindAPartitionIsNotBelievedByAGatewayThatReachesIt(t *testing.T) {
	t.Parallel()
	p := newPartition(t, 3)
	defer p.isolate(1, p.old)()
	p.cut.Delete(p.addr(p.old)) // Only Raft is cut.
	p.writeThrough(p.heir)
	var reply readReply
	query := encodeQueries([]refstore.Query{{Key: p.key}})
	if _, err := p.client().shard(1).sendAndConfirm(t.Context(), p.addr(p.old), methodRead, query, reply.fields); !errors.Is(err, errNotNow) {
		t.Errorf("read %+v, %v", reply, err)
	}
	if p.readsOld() {
		t.Error("it would have been believed before it found out")
	}
}

// The leader's answer is held until a follower has been asked, and the follower's until the leader has been.
func TestEveryKindOfReadAsksLeaderAndFollowerAtOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	f := r.fixture()
	key, mirrored := f.Set(f.Key("x"), "x").Key, f.Range()
	mirrored.HeadBytes, mirrored.Limit = 8, 8
	for m, read := range map[method]func(){
		methodRead:    func() { f.Get(key) },
		methodScan:    func() { f.List(f.Range()) },
		methodMirror:  func() { f.List(mirrored) },
		methodChanges: func() { f.Store.Changes(t.Context(), f.Range(), nil) },
	} {
		// A busy machine may add a hedge or a search to any one try.
		grouptest.Await(t, string(m.name)+" to take two calls, made at once", func() bool {
			var calls atomic.Int32
			both := make(chan struct{})
			var early atomic.Bool
			r.meddleWith(func(ctx context.Context, called rpc.Method, send sender) ([]byte, error) {
				if called == m.name || called == methodTerms {
					if calls.Add(1) == 2 {
						close(both)
					}
					select {
					case <-both:
					case <-time.After(stallDelay / 2):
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
	p.gateway = NewClient(everyoneHealthy{p}, p.rig).shard(1)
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

type everyoneHealthy struct{ Caller }

func (everyoneHealthy) Healthy(string) bool { return true }

func TestSlowFollowersStillConfirmALeader(t *testing.T) {
	t.Parallel()
	p := newPartition(t, 3)
	p.gateway = NewClient(everyoneSlow{p}, p.rig).shard(1)
	p.terms = func(i int) []byte { return p.recordedTerms[i] }
	grouptest.Await(t, "a read that they confirm", p.readsOld)
}

type everyoneSlow struct{ Caller }

func (everyoneSlow) Healthy(string) bool { return false }
