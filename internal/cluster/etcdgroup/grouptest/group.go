// Package grouptest runs a replicated group inside a test, over real sockets and files.
package grouptest

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/rpc"
)

// Secret is the cluster secret of every test group.
const Secret = "a secret for tests alone"

// timeout is long enough for a busy machine.
const timeout = time.Minute

// Node is one member with a node's worth of networking. Restart replaces all but ID, Addr, Dir and Sideloads.
type Node struct {
	ID     cluster.NodeID
	Addr   string
	Dir    string
	Creds  *rpc.Credentials
	RPC    *rpc.Server
	Client *rpc.Client
	Host   *etcdgroup.Host
	Member *etcdgroup.Member

	Sideloads Sideloads
	Load      Load
	// DiskFailed is what the node says of its disk.
	DiskFailed atomic.Bool
	// Firewalled has the node close new connections. Those that it has go on working.
	Firewalled atomic.Bool
	serving    sync.WaitGroup
}

// Load is what a node says of its cores.
type Load struct{ Offloading, Overfull atomic.Bool }

// Offloads implements etcdgroup.Load.
func (l *Load) Offloads() bool { return l.Offloading.Load() }

// ClaimRelief implements etcdgroup.Load.
func (l *Load) ClaimRelief() bool { return l.Overfull.Load() }

// Group is the nodes of one group.
type Group struct {
	ID    etcdgroup.Group
	Nodes []*Node
	// Lag is how long every reply is held up, as if it queued.
	Lag atomic.Int64

	t    testing.TB
	mu   sync.Mutex
	plan etcdgroup.Plan
}

// Start founds shard 1 on nodes 1 to size, and waits until they all serve.
func Start(t testing.TB, size int) *Group { return StartShard(t, 1, 1, size) }

// StartShard is Start for any group, on nodes numbered from first.
func StartShard(t testing.TB, id etcdgroup.Group, first cluster.NodeID, size int) *Group {
	g := &Group{ID: id, t: t, plan: etcdgroup.Plan{MayFound: true}}
	listeners := make([]net.Listener, size)
	for i := range size {
		listeners[i] = g.addNode(first + cluster.NodeID(i))
		g.plan.Peers = append(g.plan.Peers, etcdgroup.Peer{ID: g.Nodes[i].ID, Addr: g.Nodes[i].Addr})
	}
	t.Cleanup(func() {
		var stopping sync.WaitGroup
		for i := range g.Nodes {
			stopping.Go(func() { g.Stop(i) })
		}
		stopping.Wait()
	})
	for i, listener := range listeners {
		g.launch(g.Nodes[i], listener)
	}
	for i := range size {
		g.AwaitServing(i)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.plan.MayFound = false
	return g
}

func (g *Group) addNode(id cluster.NodeID) net.Listener {
	listener := Listen(g.t)
	g.Nodes = append(g.Nodes, &Node{ID: id, Addr: listener.Addr().String(), Dir: g.t.TempDir()})
	return listener
}

func (g *Group) launch(n *Node, listener net.Listener) {
	creds, err := rpc.NewCredentials(Secret)
	if err == nil {
		err = creds.Assume(rpc.Identity{Addr: n.Addr})
	}
	if err != nil {
		g.t.Fatal(err)
	}
	n.Creds, n.RPC = creds, rpc.NewServer(creds)
	n.Client = rpc.NewClient(creds, n.Addr, n.RPC)
	if n.Host, err = etcdgroup.NewHost(n.Dir, n.Addr, creds, n.RPC, n.Client); err != nil {
		g.t.Fatal(err)
	}
	n.Host.Sideloads, n.Host.Fail = &n.Sideloads, func(err error) { g.t.Error(err) }
	n.Host.DiskFailed, n.Host.Load = n.DiskFailed.Load, &n.Load
	n.Host.Follow(func(etcdgroup.Group) etcdgroup.Plan { return g.Plan() })
	n.Member = n.Host.Run(g.ID)
	n.serving.Go(func() { _ = n.RPC.Serve(laggingListener{firewall{listener, &n.Firewalled}, &g.Lag}) }) // It ends when the node is stopped.
}

// Plan returns who should be in the group.
func (g *Group) Plan() etcdgroup.Plan {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.plan
}

// SetPlan puts back an earlier plan, as the copies of the catalog on old disks would.
func (g *Group) SetPlan(plan etcdgroup.Plan) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.plan = plan
}

// TrustDisks is the operator's setting of that name.
func (g *Group) TrustDisks() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.plan.TrustDisks = true
}

// DistrustDisks turns that setting off again.
func (g *Group) DistrustDisks() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.plan.TrustDisks = false
}

// Replace starts a new node in the place of node i, and returns its index.
func (g *Group) Replace(i int) int {
	listener := g.addNode(g.Nodes[len(g.Nodes)-1].ID + 1)
	n := g.Nodes[len(g.Nodes)-1]
	g.mu.Lock()
	peers := slices.DeleteFunc(slices.Clone(g.plan.Peers), func(p etcdgroup.Peer) bool { return p.ID == g.Nodes[i].ID })
	g.plan.Peers = append(peers, etcdgroup.Peer{ID: n.ID, Addr: n.Addr})
	g.plan.Revision++
	g.mu.Unlock()
	g.launch(n, listener)
	return len(g.Nodes) - 1
}

// Stop stops node i, if it is running. A leader hands over first.
func (g *Group) Stop(i int) {
	if n := g.Nodes[i]; n.Host != nil {
		n.Host.Close()
		n.RPC.Close()
		n.serving.Wait() // If it had yet to begin, its port is free only now.
		n.Client.Close()
		n.Host = nil
	}
}

// Launch starts a stopped node again, and does not wait for it.
func (g *Group) Launch(i int) {
	g.launch(g.Nodes[i], ListenAgain(g.t, g.Nodes[i].Addr))
}

// Restart stops node i if need be, starts it, and waits until it serves.
func (g *Group) Restart(i int) {
	g.t.Helper()
	g.Stop(i)
	g.Launch(i)
	g.AwaitServing(i)
}

// AwaitServing waits until node i serves.
func (g *Group) AwaitServing(i int) {
	g.t.Helper()
	Await(g.t, g.Nodes[i].Addr+" to serve", func() bool { return g.Nodes[i].Member.Server() != nil })
}

// Leader waits until some node leads, and returns its index.
func (g *Group) Leader() (leader int) {
	g.t.Helper()
	Await(g.t, "a leader", func() bool {
		leader = slices.IndexFunc(g.Nodes, func(n *Node) bool { return n.Member.Leads() })
		return leader >= 0
	})
	return leader
}

// Await fails the test unless done comes true.
func Await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}
