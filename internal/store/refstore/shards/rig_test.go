package shards

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/storetest"
	"coppice.dev/coppice/internal/support/wait"
)

// rig is real shards on real sockets, with a catalog of its own and a way to meddle with calls.
type rig struct {
	t       testing.TB
	groups  map[cluster.ShardID]*grouptest.Group
	state   atomic.Pointer[cluster.State]
	servers sync.Map // cluster.NodeID to *Server
	running sync.WaitGroup

	// cut holds the addresses of the nodes that calls get to neither in nor out.
	cut    sync.Map
	meddle atomic.Pointer[meddler]
	// await is every member's precondition.
	await atomic.Pointer[refstore.Precondition]
}

// meddler stands between every client and the network. It makes the call with send, or does not.
type meddler func(ctx context.Context, m rpc.Method, send sender) ([]byte, error)

type sender func(context.Context) ([]byte, error)

// newRig starts shards of the given size, and spreads the slots over the first owning of them.
func newRig(t testing.TB, shards, owning, size int) *rig {
	r := &rig{t: t, groups: map[cluster.ShardID]*grouptest.Group{}}
	t.Cleanup(r.running.Wait)
	state := &cluster.State{Epoch: 1, Nodes: map[cluster.NodeID]cluster.Node{}, Shards: map[cluster.ShardID]cluster.Shard{}}
	for id := cluster.ShardID(1); int(id) <= shards; id++ {
		r.groups[id] = grouptest.StartShard(t, etcdgroup.Group(id), cluster.NodeID(10*id), size)
		shard := cluster.Shard{ID: id, Founded: true}
		for _, n := range r.groups[id].Nodes {
			state.Nodes[n.ID], shard.Members = cluster.Node{ID: n.ID, Addr: n.Addr}, append(shard.Members, n.ID)
		}
		state.Shards[id] = shard
	}
	for slot := range state.Owners {
		state.Owners[slot] = cluster.ShardID(1 + slot%owning)
	}
	r.state.Store(state)
	for id, g := range r.groups {
		for _, n := range g.Nodes {
			r.serve(id, n)
		}
	}
	client := r.client()
	for id := range r.groups {
		grouptest.Await(t, "the shard's table", func() bool { _, err := client.shard(id).report(t.Context()); return err == nil })
	}
	return r
}

func (r *rig) State() *cluster.State { return r.state.Load() }

func (r *rig) ids() []cluster.ShardID { return slices.Sorted(maps.Keys(r.groups)) }

func (r *rig) serve(id cluster.ShardID, n *grouptest.Node) {
	server, member := NewServer(n.RPC, NewClient(line{r, n.Client, n.Addr}, r), r.precondition), n.Member
	r.servers.Store(n.ID, server)
	r.running.Go(func() { server.Run(context.Background(), id, member) })
}

func (r *rig) precondition(ctx context.Context, after []byte) error {
	return (*r.await.Load())(ctx, after)
}

func (r *rig) restart(id cluster.ShardID, i int) {
	r.groups[id].Restart(i)
	r.serve(id, r.groups[id].Nodes[i])
}

// leader returns the replica that leads a shard.
func (r *rig) leader(id cluster.ShardID) (found *replica) {
	grouptest.Await(r.t, "a replica that leads", func() bool {
		found = r.replica(id, r.groups[id].Leader())
		return found != nil
	})
	return found
}

func (r *rig) replica(id cluster.ShardID, i int) *replica {
	return r.beside(id, i).shard(id).local.Load()
}

// beside returns the client of the gateway that shares a node with a member.
func (r *rig) beside(id cluster.ShardID, i int) *Client {
	server, _ := r.servers.Load(r.groups[id].Nodes[i].ID)
	return server.(*Server).client
}

// client returns the client of a new gateway.
func (r *rig) client() *Client {
	creds, err := rpc.NewCredentials(grouptest.Secret)
	if err != nil {
		r.t.Fatal(err)
	}
	calls := rpc.NewClient(creds, "", nil)
	r.t.Cleanup(calls.Close)
	return NewClient(line{r, calls, ""}, r)
}

func (r *rig) fixture() storetest.Fixture {
	return storetest.Fixture{T: r.t.(*testing.T), Store: r.client(), Repo: 1}
}

// isolate cuts a node off from everyone, without closing a connection, until heal is called.
func (r *rig) isolate(id cluster.ShardID, i int) (heal func()) {
	node := r.groups[id].Nodes[i]
	r.cut.Store(node.Addr, true)
	victim, mends := node.Member.Server(), []func(){func() { r.cut.Delete(node.Addr) }}
	for _, n := range r.groups[id].Nodes {
		if other := n.Member.Server(); n != node && other != nil && victim != nil {
			in, out := etcdgroup.Transport(other), etcdgroup.Transport(victim)
			in.CutPeer(victim.MemberID())
			out.CutPeer(other.MemberID())
			mends = append(mends, func() { in.MendPeer(victim.MemberID()); out.MendPeer(other.MemberID()) })
		}
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

func (r *rig) meddleWith(m meddler) { r.meddle.Store(&m) }

// line is one node's calls, as the rig lets them through.
type line struct {
	rig   *rig
	calls *rpc.Client
	self  string
}

func (l line) Call(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
	return l.pass(ctx, addr, m, func(ctx context.Context) ([]byte, error) { return l.calls.Call(ctx, addr, m, req) })
}

func (l line) CallBulk(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
	return l.pass(ctx, addr, m, func(ctx context.Context) ([]byte, error) { return l.calls.CallBulk(ctx, addr, m, req) })
}

func (l line) Start(addr string, m rpc.Method, req []byte, done func([]byte, error)) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		done(l.Call(ctx, addr, m, req))
	}()
}

func (l line) Alive(addr string) bool   { return !l.crosses(addr) }
func (l line) Healthy(addr string) bool { return l.Alive(addr) }

// crosses reports whether a call to addr would have to cross the cut.
func (l line) crosses(addr string) bool {
	_, to := l.rig.cut.Load(addr)
	_, from := l.rig.cut.Load(l.self)
	return to != from
}

// pass holds a call up for as long as the cut lasts. As over TCP, it then arrives late: a connection
// cannot lose one call and carry the next.
func (l line) pass(ctx context.Context, addr string, m rpc.Method, send sender) ([]byte, error) {
	for l.crosses(addr) {
		if !wait.For(ctx, 5*time.Millisecond) {
			return nil, fmt.Errorf("%w: %w", rpc.ErrNoReply, ctx.Err())
		}
	}
	if meddle := l.rig.meddle.Load(); meddle != nil {
		return (*meddle)(ctx, m, send)
	}
	return send(ctx)
}
