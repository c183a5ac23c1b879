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
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// A node takes four ports: for HTTP, for its proxy, behind its proxy, and for SSH.
const portsPerNode = 4

// MaxNodes is how many nodes a cluster may ever start. The ports after theirs are its stranger's.
const MaxNodes = 45

// Config describes a cluster.
type Config struct {
	Binary, Dir string
	Port        int // the first of two hundred
	// Nodes are dealt out to as many zones as there are Replicas.
	Nodes, Replicas int
	// OneZone puts them all in the first zone instead.
	OneZone bool
	// OwnHosts has each node advertise a loopback address of its own, so that the cluster takes it for a machine.
	OwnHosts bool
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

	socketTable socketTable

	mu  sync.Mutex
	all []*Node
}

// Start founds a cluster. It does not wait for the nodes to be ready.
func Start(config Config) (*Cluster, error) {
	config.Env = append(slices.Concat(os.Environ(), config.Env), "COPPICE_SECRET="+rand.Text(), "GORACE=halt_on_error=1")
	return found(config)
}

// StartStranger founds another cluster with the same secret, whose nodes have the founders' names.
func (c *Cluster) StartStranger() (*Cluster, error) {
	config := c.Config
	config.Nodes, config.Port, config.Disks, config.Flags = c.Replicas, c.Port+MaxNodes*portsPerNode, false, nil
	var err error
	if config.Dir, err = os.MkdirTemp(c.Dir, "stranger-"); err != nil {
		return nil, err
	}
	return found(config)
}

func found(config Config) (*Cluster, error) {
	c := &Cluster{Config: config}
	c.Net = newNetwork(c.owner)
	var err error
	if c.Token, err = c.Coppice(context.Background(), nil, "node", "token"); err != nil {
		return nil, err
	}
	// With this, whoever studies a run can ask its nodes for their status, metrics and profiles.
	if err := os.WriteFile(filepath.Join(c.Dir, "token"), []byte(c.Token), 0o600); err != nil {
		return nil, err
	}
	for i := range c.Config.Nodes {
		zone := Zone(i % c.Replicas)
		if c.OneZone {
			zone = Zone(0)
		}
		if _, err := c.Add(zone); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

func (c *Cluster) address(node, which int) string {
	return fmt.Sprintf("127.0.0.1:%d", c.Port+node*portsPerNode+which)
}

// proxyAddress is the address that a node advertises.
func (c *Cluster) proxyAddress(node int) string {
	if !c.OwnHosts {
		return c.address(node, 1)
	}
	return fmt.Sprintf("127.0.0.%d:%d", 1+node, c.Port+node*portsPerNode+1)
}

// SSH returns the SSH address of the node at a URL.
func SSH(url string) string {
	address := netip.MustParseAddrPort(strings.TrimPrefix(url, "http://"))
	return netip.AddrPortFrom(address.Addr(), address.Port()+3).String()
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
	n.advertised, n.behind = c.proxyAddress(i), c.address(i, 2)
	n.command = append([]string{
		c.Binary, "node", "--name", n.Name, "--zone", n.Zone, "--dir", n.Disk.Dir(),
		"--http", c.address(i, 0), "--advertise", n.advertised, "--listen", n.behind, "--ssh", SSH(n.URL),
		"--expect", fmt.Sprint(c.Config.Nodes),
	}, c.Flags...)
	for founder := range c.Replicas {
		n.peers = append(n.peers, c.proxyAddress(founder))
	}
	if i >= c.Config.Nodes {
		c.Introduce(n)
	}
	c.mu.Lock()
	c.all, c.Nodes = append(c.all, n), append(c.Nodes, n)
	c.mu.Unlock()
	if err := errors.Join(n.Disk.create(c.Disks), c.Net.listen(n)); err != nil {
		return nil, err
	}
	return n, n.Start()
}

// Introduce gives a node the others as its peers, for when it next starts.
func (c *Cluster) Introduce(n *Node) {
	n.peers = nil
	for _, other := range c.Nodes {
		if other != n {
			n.peers = append(n.peers, other.advertised)
		}
	}
}

// Drop ends a node for good.
func (c *Cluster) Drop(n *Node) {
	n.Kill()
	c.Disown(n)
}

// Disown takes a node out of Nodes and, as an operator must, out of the others' --peers.
func (c *Cluster) Disown(n *Node) {
	c.Nodes = slices.DeleteFunc(slices.Clone(c.Nodes), func(other *Node) bool { return other == n })
	for _, other := range c.Nodes {
		if slices.Contains(other.peers, n.advertised) {
			c.Introduce(other)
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
	return c.CoppiceAs(ctx, c.Token, through, args...)
}

// CoppiceAs is Coppice with another token.
func (c *Cluster) CoppiceAs(ctx context.Context, token string, through *Node, args ...string) (string, error) {
	var stderr strings.Builder
	cmd := exec.CommandContext(ctx, c.Binary, args...)
	cmd.Env, cmd.Stderr = slices.Clone(c.Env), &stderr
	if through != nil {
		cmd.Env = append(cmd.Env, "COPPICE_URL="+through.URL, "COPPICE_TOKEN="+token)
	}
	out, err := cmd.Output()
	if err != nil {
		words := stderr.String() // its last lines say why it failed
		err = fmt.Errorf("coppice %s: %w\n%.1500s%s", strings.Join(args, " "), err, out, words[max(0, len(words)-3000):])
	}
	return strings.TrimSpace(string(out)), err
}

// Status is the part of `coppice status --json` that the checker reads.
type Status struct {
	Health string
	Advice []string
	Nodes  []NodeStatus
	Groups []Group
	// Forfeits name those whose garbage has gone early.
	Forfeits []struct{}
}

// Group is the catalog group or a shard.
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
