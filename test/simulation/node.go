package simulation

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"coppice.dev/coppice/internal/node"
	"coppice.dev/coppice/test/simulation/bubble"
)

const (
	secret             = "the secret of a simulated cluster, and of no other"
	httpPort, peerPort = 7400, 7700
)

// Node is a machine. Each of its methods does nothing if the node is already as that would leave it.
type Node struct {
	Name, Zone, URL string
	Host            netip.Addr

	cluster *Cluster
	log     io.Writer
	// life is nil while no process runs.
	life *life
	// disks counts the folders that it has had. A killed process keeps its files open and locked, so the next gets a copy.
	disks    int
	syncTime atomic.Int64
}

// A life is one process of a node, from its start to its end.
type life struct {
	*bubble.Process
	node      *Node
	variables sync.Map
	paused    bool
	terminate context.CancelFunc
	// ended is closed if it ends without being killed, with err set.
	ended chan struct{}
	err   error
}

func hostOf(i int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, byte(i + 1)}) }

// AddNode starts one more node, in the next zone. Clients do not go to it, unless it was there at the start.
func (c *Cluster) AddNode() *Node {
	i := c.added
	c.added++
	n := &Node{Name: fmt.Sprint("n", i+1), Zone: fmt.Sprint("z", i%c.Replicas+1), Host: hostOf(i), cluster: c}
	n.URL, n.log = "http://"+netip.AddrPortFrom(n.Host, httpPort).String(), c.create(n.Name+".log")
	c.Nodes = append(c.Nodes, n)
	n.Start()
	return n
}

func (n *Node) String() string { return n.Name }

// Dir is the node's folder, until it is next killed.
func (n *Node) Dir() string {
	return filepath.Join(n.cluster.dir, fmt.Sprint(n.Name, "-disk-", n.disks))
}

func (n *Node) config() *node.Config {
	c := n.cluster
	var peers []string // the founders, until one is removed
	for i := range c.Replicas {
		host := hostOf(i)
		if i < len(c.Nodes) {
			host = c.Nodes[i].Host
		}
		peers = append(peers, netip.AddrPortFrom(host, peerPort).String())
	}
	config, flags := &node.Config{Secret: secret, Hurried: func() bool { return false }}, pflag.NewFlagSet("", pflag.ContinueOnError)
	config.Flags(flags)
	config.SharedFlags(flags)
	c.must(flags.Parse(slices.Concat([]string{
		"--name", n.Name, "--zone", n.Zone, "--dir", n.Dir(), "--peers", strings.Join(peers, ","), "--expect", fmt.Sprint(c.Config.Nodes),
		"--http", netip.AddrPortFrom(n.Host, httpPort).String(), "--listen", netip.AddrPortFrom(n.Host, peerPort).String(),
		"--grace", Grace.String(), "--cache-memory=16", "--cache-disk=64", // A large cache would hide a lost pack.
	}, c.Flags)))
	c.must(config.Complete())
	return config
}

// Start starts a process on the node's disk.
func (n *Node) Start() {
	if n.life != nil {
		return
	}
	n.cluster.Say("  start %s", n)
	config := n.config()
	ctx, terminate := context.WithCancel(context.Background())
	l := &life{node: n, terminate: terminate, ended: make(chan struct{})}
	l.Process, n.life = bubble.NewProcess(l), l
	l.Go(func() {
		l.err = node.Run(ctx, config)
		close(l.ended)
	})
}

// Pause is SIGSTOP. None of the node's goroutines or timers runs, but its kernel still takes connections and data.
func (n *Node) Pause() {
	if n.life != nil && !n.life.paused {
		n.cluster.Say("  pause %s", n)
		n.life.paused = true
		n.life.Stop()
	}
}

// Resume is SIGCONT.
func (n *Node) Resume() {
	if n.life != nil && n.life.paused {
		n.cluster.Say("  resume %s", n)
		n.life.paused = false
		n.life.Continue()
	}
}

// Kill is SIGKILL. The disk keeps all that was written, synced or not.
func (n *Node) Kill() {
	if n.life == nil {
		return
	}
	n.cluster.Say("  kill %s", n)
	n.life.Stop()
	n.life = nil
	n.cluster.network.CloseAll(n.Host)
	n.RestoreDisk(Disk(n.Dir()))
}

// Terminate is SIGTERM. It returns once the node has stopped, which must be within the Timeout.
func (n *Node) Terminate() {
	if n.life == nil {
		return
	}
	n.Resume()
	n.cluster.Say("  terminate %s", n)
	n.life.terminate()
	select {
	case <-n.life.ended:
	case <-time.After(Timeout):
		n.cluster.Log.Violation("gentle", "%s outlived SIGTERM by %v", n, Timeout)
	}
	n.Kill()
}

// revive starts a node that has stopped by itself, as a service manager would. That breaks a rule.
func (n *Node) revive() {
	if n.life == nil {
		return
	}
	select {
	case <-n.life.ended:
		n.cluster.Log.Violation("alive", "%s stopped by itself: %v", n, n.life.err)
		n.Kill()
		n.Start()
	default:
	}
}

// SetSyncTime adds to the time of each sync that the node begins from now on.
func (n *Node) SetSyncTime(d time.Duration) {
	if time.Duration(n.syncTime.Swap(int64(d))) != d {
		n.cluster.Say("  syncs on %s take %v more", n, d)
	}
}

// A Disk is a folder with a copy of a node's.
type Disk string

// EmptyDisk has nothing on it.
const EmptyDisk Disk = ""

// SaveDisk copies the node's disk at one instant, as a snapshot of its volume does.
func (n *Node) SaveDisk() Disk {
	n.cluster.Say("  save the disk of %s", n)
	saved, err := os.MkdirTemp(n.cluster.dir, n.Name+"-saved-")
	n.cluster.must(err)
	if n.life != nil && !n.life.paused {
		n.life.Stop()
		defer n.life.Continue()
	}
	n.copyDisk(Disk(n.Dir()), saved)
	return Disk(saved)
}

// RestoreDisk kills the node, and gives it a copy of a disk in place of its own.
func (n *Node) RestoreDisk(disk Disk) {
	n.Kill()
	former := n.Dir()
	if disk != Disk(former) {
		n.cluster.Say("  give %s the disk %q", n, strings.TrimPrefix(string(disk), n.cluster.dir+"/"))
	}
	n.disks++
	n.copyDisk(disk, n.Dir())
	n.cluster.must(os.RemoveAll(former))
}

// copyDisk keeps holes, since each of etcd's logs is 64 MB of little else.
func (n *Node) copyDisk(from Disk, to string) {
	if _, err := os.Stat(string(from)); err != nil { // It is empty, or its node was killed as it started.
		return
	}
	if out, err := exec.Command("cp", "--archive", "--no-target-directory", string(from), to).CombinedOutput(); err != nil {
		n.cluster.must(fmt.Errorf("copying a disk: %w: %s", err, out))
	}
}
