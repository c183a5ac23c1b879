package shardtest

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"coppice.dev/coppice/internal/store/refstore/shards/proto"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore/shards"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/tables"
	"coppice.dev/coppice/internal/store/refstore/storetest"
)

// Cluster is real shards on real sockets, with a catalog of its own and a way to meddle with calls.
type Cluster struct {
	newServer func(*rpc.Server, *conn.Pool) Host
	T         testing.TB
	Groups    map[cluster.ShardID]*grouptest.Group
	// Current is the catalog that every node sees.
	Current           atomic.Pointer[cluster.State]
	servers, gateways sync.Map // cluster.NodeID to Host, and to the node's *shards.Client
	running           sync.WaitGroup

	// Roots is every member's reader of packs.
	Roots storetest.Roots
	// Cut holds the addresses of the nodes that calls get to neither in nor out.
	Cut sync.Map
	// CutLinks holds the [2]string of a caller's address and a callee's, between which alone no call passes.
	CutLinks sync.Map
	// Queueing is what every node is told of how long replies queue.
	Queueing atomic.Int64
	meddle   atomic.Pointer[Meddler]
}

// Host is a *replica.Server. This package does not import that one, so that its tests can import this.
type Host interface {
	Run(ctx context.Context, id cluster.ShardID, member *etcdgroup.Member)
}

// Start starts count shards of the given size, and spreads the slots over the first owning of them. newServer is
// replica.NewServer.
func Start[H Host](
	t testing.TB, newServer func(*rpc.Server, *conn.Pool, tables.Schema) H, count, owning, size int,
) *Cluster {
	r := &Cluster{T: t, Groups: map[cluster.ShardID]*grouptest.Group{}}
	r.newServer = func(s *rpc.Server, pool *conn.Pool) Host {
		return newServer(s, pool, tables.Schema{Labels: storetest.Labeler, Holdings: storetest.Holder, Roots: &r.Roots})
	}
	t.Cleanup(r.running.Wait)
	state := &cluster.State{Epoch: 1, Nodes: map[cluster.NodeID]cluster.Node{}, Shards: map[cluster.ShardID]cluster.Shard{}}
	for id := cluster.ShardID(1); int(id) <= count; id++ {
		r.Groups[id] = grouptest.StartShard(t, etcdgroup.Group(id), cluster.NodeID(10*id), size)
		shard := cluster.Shard{ID: id, Founded: true}
		for _, n := range r.Groups[id].Nodes {
			state.Nodes[n.ID], shard.Members = cluster.Node{ID: n.ID, Addr: n.Addr}, append(shard.Members, n.ID)
		}
		state.Shards[id], state.LastShard = shard, id
	}
	for slot := range state.Owners {
		state.Owners[slot] = cluster.ShardID(1 + slot%owning)
	}
	r.Current.Store(state)
	for id, g := range r.Groups {
		for _, n := range g.Nodes {
			r.Serve(id, n)
		}
	}
	client := r.NewClient()
	for id := range r.Groups {
		grouptest.Await(t, "the shard's table", func() bool { _, err := client.Shard(id).Report(t.Context()); return err == nil })
	}
	return r
}

// State implements cluster.Source. It returns Current.
func (r *Cluster) State() *cluster.State { return r.Current.Load() }

// IDs returns the shards, in order.
func (r *Cluster) IDs() []cluster.ShardID { return slices.Sorted(maps.Keys(r.Groups)) }

// Serve gives a node that has just started a gateway and a server of its shard.
func (r *Cluster) Serve(id cluster.ShardID, n *grouptest.Node) {
	gateway := shards.NewClient(network{r, n.Client, n.Addr}, r)
	gateway.ServeRelays(n.RPC)
	server, member := r.newServer(n.RPC, gateway.Pool), n.Member
	r.gateways.Store(n.ID, gateway)
	r.servers.Store(n.ID, server)
	r.running.Go(func() { server.Run(context.Background(), id, member) })
}

// Restart starts a shard's stopped member again.
func (r *Cluster) Restart(id cluster.ShardID, i int) {
	r.Groups[id].Restart(i)
	r.Serve(id, r.Groups[id].Nodes[i])
}

// Beside returns the client of the gateway that shares a node with a member.
func (r *Cluster) Beside(id cluster.ShardID, i int) *shards.Client {
	gateway, _ := r.gateways.Load(r.Groups[id].Nodes[i].ID)
	return gateway.(*shards.Client)
}

// NewClient returns the client of a new gateway.
func (r *Cluster) NewClient() *shards.Client {
	creds, err := rpc.NewCredentials(grouptest.Secret)
	if err != nil {
		r.T.Fatal(err)
	}
	calls := rpc.NewClient(creds, "", nil)
	r.T.Cleanup(calls.Close)
	return shards.NewClient(network{r, calls, ""}, r)
}

// NewFixture returns a repository of a new gateway.
func (r *Cluster) NewFixture() storetest.Fixture {
	return storetest.Fixture{T: r.T.(*testing.T), Store: r.NewClient(), Repo: 1}
}

// Server returns the server of the node that hosts a member.
func (r *Cluster) Server(id cluster.ShardID, i int) Host {
	server, _ := r.servers.Load(r.Groups[id].Nodes[i].ID)
	return server.(Host)
}

// Balance plays the controller until the slots rest on the active shards.
func (r *Cluster) Balance(active ...cluster.ShardID) {
	r.T.Helper()
	client := r.NewClient()
	grouptest.Await(r.T, "the slots to rest", func() bool {
		owners, moved, err := client.Balance(r.T.Context(), active)
		if err == nil {
			state := *r.State()
			state.Owners = owners
			r.Current.Store(&state)
		}
		return err == nil && !moved
	})
}

// AwaitPurge waits until the shards hold no key twice.
func (r *Cluster) AwaitPurge(keys int) {
	r.T.Helper()
	grouptest.Await(r.T, "old copies to be purged", func() bool {
		held := 0
		for _, group := range r.Groups {
			held += r.countEntries(group)
		}
		return held == keys
	})
}

// countEntries asks the first member that has a quorum.
func (r *Cluster) countEntries(group *grouptest.Group) int {
	all := &pb.RangeRequest{Key: proto.AllEntries.Start, RangeEnd: proto.AllEntries.End, CountOnly: true}
	for _, node := range group.Nodes {
		if server := node.Member.Server(); server != nil {
			ctx, cancel := context.WithTimeout(r.T.Context(), time.Second)
			reply, err := server.Range(ctx, all)
			cancel()
			if err == nil {
				return int(reply.Count)
			}
		}
	}
	return 0
}
