// Package nodestest runs pack nodes inside a test, with real disks and real connections.
package nodestest

import (
	"fmt"
	"maps"
	"os"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/packstore/nodes"
)

// Config describes a Cluster.
type Config struct {
	// Zones has a letter for each node: "aab" is three nodes in two zones.
	Zones    string
	Replicas int
	// Also, if set, starts more on a node and returns how to stop it.
	Also func(*Cluster, *Node) (stop func())
}

// Cluster is some pack nodes, and their catalog.
type Cluster struct {
	Nodes []*Node
	// Calls and Packs are those of a gateway that holds no packs.
	Calls *rpc.Client
	Packs *nodes.Client

	t      testing.TB
	config Config
	state  atomic.Pointer[cluster.State]
}

// Node is one pack node. The fields below Port are replaced when it starts.
type Node struct {
	ID  cluster.NodeID
	Dir string
	*rpctest.Port

	Server *rpc.Server
	Calls  *rpc.Client
	Disk   *nodes.Disk
	Packs  *nodes.Client

	cluster *Cluster
	stop    func()
}

// Start runs a Cluster until the test ends.
func Start(t testing.TB, config Config) *Cluster {
	c := &Cluster{t: t, config: config, Calls: rpc.NewClient(rpctest.Credentials(t), "", nil)}
	t.Cleanup(c.Calls.Close)
	c.state.Store(&cluster.State{Replicas: config.Replicas, Nodes: map[cluster.NodeID]cluster.Node{}})
	c.Packs = nodes.NewClient(c.Calls, c, 0)
	c.Add(config.Zones)
	return c
}

// State returns the cluster's state.
func (c *Cluster) State() *cluster.State { return c.state.Load() }

// Update changes the cluster's state.
func (c *Cluster) Update(change func(*cluster.State)) {
	next := *c.State()
	next.Nodes = maps.Clone(next.Nodes)
	change(&next)
	c.state.Store(&next)
}

// Add starts more nodes, which all join at one moment.
func (c *Cluster) Add(zones string) {
	first := len(c.Nodes)
	c.Update(func(state *cluster.State) {
		for _, zone := range zones {
			id := cluster.NodeID(len(c.Nodes) + 1)
			n := &Node{ID: id, Dir: c.t.TempDir(), Port: rpctest.NewPort(c.t), cluster: c}
			c.Nodes = append(c.Nodes, n)
			c.t.Cleanup(n.Stop)
			state.LastNode = id
			state.Nodes[n.ID] = cluster.Node{
				ID: n.ID, Name: fmt.Sprint("n", n.ID), Zone: string(zone), Roles: cluster.RolePacks, Addr: n.Addr,
			}
		}
	})
	for _, n := range c.Nodes[first:] {
		n.Start()
	}
}

// Node returns a node by its id.
func (c *Cluster) Node(id cluster.NodeID) *Node { return c.Nodes[id-1] }

// Start runs a node that is stopped, on whatever its folder holds.
func (n *Node) Start() {
	c, creds := n.cluster, rpctest.Credentials(n.cluster.t)
	var err error
	if n.Disk, err = nodes.OpenDisk(n.Dir); err != nil {
		c.t.Fatal(err)
	}
	n.Server = rpc.NewServer(creds)
	n.Calls = rpc.NewClient(creds, n.Addr, n.Server)
	n.Packs = nodes.NewClient(n.Calls, c, n.ID)
	nodes.Serve(n.Server, n.Disk, n.Packs)
	n.stop = func() {}
	if c.config.Also != nil {
		n.stop = c.config.Also(c, n)
	}
	go n.Server.Serve(n.Listen()) //nolint:errcheck // It fails only if its listener does.
}

// Stop ends a node, if it is running.
func (n *Node) Stop() {
	if n.stop == nil {
		return
	}
	n.Calls.Close()
	n.Server.Close()
	n.stop()
	n.stop = nil
	if n.Disk.Close() != nil {
		n.cluster.t.Error("a disk did not close cleanly")
	}
}

// Wipe restarts a node with an empty disk.
func (n *Node) Wipe() {
	n.Stop()
	if err := os.RemoveAll(n.Dir); err != nil {
		n.cluster.t.Fatal(err)
	}
	n.Start()
}

// ApartFrom returns the calls of a new gateway, which cannot reach one node until its port is opened. The running nodes can.
func (c *Cluster) ApartFrom(far *Node) *rpc.Client {
	var others []*rpc.Client
	for _, n := range c.Nodes {
		if n.stop != nil {
			others = append(others, n.Calls)
		}
	}
	far.KeepTo(c.t, others...)
	calls := rpc.NewClient(rpctest.Credentials(c.t), "", nil)
	c.t.Cleanup(calls.Close)
	return calls
}
