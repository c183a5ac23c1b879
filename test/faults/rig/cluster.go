// Package rig runs a cluster on one Linux machine in such a way that anything can be done to it: each
// node is a process, all traffic between nodes passes through proxies, and under root each node has a
// file system of its own. It uses only the command line that an operator has.
package rig

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// A node takes three ports: for clients, for its proxy, and behind its proxy.
const portsPerNode = 3

// Config describes a cluster.
type Config struct {
	Binary, Dir string
	Port        int // the first of a hundred
	// Nodes are dealt out to as many zones as there are Replicas.
	Nodes, Replicas int
	// Disks gives each node a file system that can fill, stall and lose power. It needs root.
	Disks bool
	// Flags and Env are given to every node.
	Flags, Env []string
}

// Cluster is a running cluster. Only one goroutine may use it.
type Cluster struct {
	Config
	Token string
	Nodes []*Node // without those that were dropped
	Net   *Network

	census census

	mu  sync.Mutex
	all []*Node
}

// Start founds a cluster. It does not wait for the nodes to be ready.
func Start(config Config) (*Cluster, error) {
	c := &Cluster{Config: config}
	c.Env = append(slices.Concat(os.Environ(), c.Env), "COPPICE_SECRET="+rand.Text(), "GORACE=halt_on_error=1")
	c.Net = newNetwork(c.owner)
	var err error
	if c.Token, err = c.Coppice(context.Background(), nil, "node", "token"); err != nil {
		return nil, err
	}
	for i := range c.Config.Nodes {
		if _, err := c.Add(Zone(i % c.Replicas)); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

func (c *Cluster) address(node, which int) string {
	return fmt.Sprintf("127.0.0.1:%d", c.Port+node*portsPerNode+which)
}

// Zone names a zone, counting from zero.
func Zone(i int) string { return fmt.Sprint("z", i+1) }

// Started counts the nodes that there have ever been.
func (c *Cluster) Started() int { return len(c.all) }

// Add starts one more node.
func (c *Cluster) Add(zone string) (*Node, error) {
	i := len(c.all)
	n := &Node{Name: fmt.Sprint("n", i+1), Zone: zone, URL: "http://" + c.address(i, 0), env: c.Env}
	n.Log = filepath.Join(c.Dir, n.Name+".log")
	n.Disk = &Disk{root: filepath.Join(c.Dir, n.Name)}
	n.advertised = c.address(i, 1)
	n.command = append([]string{
		c.Binary, "node", "--name", n.Name, "--zone", n.Zone, "--dir", n.Disk.Dir(),
		"--http", c.address(i, 0), "--advertise", n.advertised, "--listen", c.address(i, 2),
		"--expect", fmt.Sprint(c.Config.Nodes),
	}, c.Flags...)
	for founder := range c.Replicas {
		n.peers = append(n.peers, c.address(founder, 1))
	}
	if i >= c.Config.Nodes {
		c.introduce(n)
	}
	c.mu.Lock()
	c.all, c.Nodes = append(c.all, n), append(c.Nodes, n)
	c.mu.Unlock()
	if err := errors.Join(n.Disk.create(c.Disks), c.Net.listen(n, n.advertised, c.address(i, 2))); err != nil {
		return nil, err
	}
	return n, n.Start()
}

// introduce gives a node the others as its peers, for when it next starts.
func (c *Cluster) introduce(n *Node) {
	n.peers = nil
	for _, other := range c.Nodes {
		if other != n {
			n.peers = append(n.peers, other.advertised)
		}
	}
}

// Drop ends a node for good. As an operator must, it takes the node out of the others' --peers.
func (c *Cluster) Drop(n *Node) {
	n.Kill()
	c.Nodes = slices.DeleteFunc(slices.Clone(c.Nodes), func(other *Node) bool { return other == n })
	for _, other := range c.Nodes {
		if slices.Contains(other.peers, n.advertised) {
			c.introduce(other)
		}
	}
}

// Close kills every node and unmounts its disk. Logs and data stay.
func (c *Cluster) Close() (err error) {
	c.Net.close()
	for _, n := range c.all {
		n.Disk.thaw()
		n.Kill()
		err = errors.Join(err, n.Disk.unmount())
	}
	return err
}

// Coppice runs an administrative command through a node, and returns what it printed.
func (c *Cluster) Coppice(ctx context.Context, through *Node, args ...string) (string, error) {
	var stderr strings.Builder
	cmd := exec.CommandContext(ctx, c.Binary, args...)
	cmd.Env, cmd.Stderr = slices.Clone(c.Env), &stderr
	if through != nil {
		cmd.Env = append(cmd.Env, "COPPICE_URL="+through.URL, "COPPICE_TOKEN="+c.Token)
	}
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("coppice %s: %w\n%.1500s%.500s", strings.Join(args, " "), err, out, stderr.String())
	}
	return strings.TrimSpace(string(out)), err
}

// Status is the part of `coppice status --json` that the checker reads.
type Status struct {
	Health string
	Nodes  []NodeStatus
	Groups []Group
}

// Group is the root group or a shard.
type Group struct {
	Name, Health, Leader string
	Slots                int
	Members              []Member
}

// NodeStatus is a node that the cluster knows.
type NodeStatus struct{ Name, State string }

// Member is a node's place in a group.
type Member struct{ Node string }

// Status asks a node how the cluster is.
func (c *Cluster) Status(ctx context.Context, through *Node) (status Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	out, err := c.Coppice(ctx, through, "status", "--json")
	if out != "" { // it may print a status and still fail, if that is bad
		err = json.Unmarshal([]byte(out), &status)
	}
	return status, err
}
