package rig

import (
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
)

// Cache is a `coppice cache`. It reaches the founders through a balancer that looks at no one's health, and that can be cut.
type Cache struct {
	URL, Dir string

	cluster  *Cluster
	process  *exec.Cmd
	balancer net.Listener
	// cut is locked while nothing may pass.
	cut   sync.RWMutex
	links sync.Map
}

// StartCache takes the ports of the last node that there could be.
func StartCache(cluster *Cluster) (_ *Cache, err error) {
	c := &Cache{URL: "http://" + cluster.address(MaxNodes-1, 0), Dir: filepath.Join(cluster.Dir, "distant"), cluster: cluster}
	if c.balancer, err = net.Listen("tcp", cluster.address(MaxNodes-1, 1)); err != nil {
		return nil, err
	}
	go func() {
		for near, err := c.balancer.Accept(); err == nil; near, err = c.balancer.Accept() {
			go c.relay(near)
		}
	}()
	return c, c.Start()
}

// Start runs the process. Its disk is small, so that it is always dropping parts.
func (c *Cache) Start() error {
	log, err := os.OpenFile(c.Dir+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	c.process = exec.Command(c.cluster.Binary, "cache", "--upstream", "http://"+c.balancer.Addr().String(),
		"--dir", c.Dir, "--http", strings.TrimPrefix(c.URL, "http://"), "--disk", "16MiB")
	c.process.Env, c.process.Stderr = []string{"GORACE=halt_on_error=1"}, log // It has no secret.
	return c.process.Start()
}

// Signal sends the process a signal.
func (c *Cache) Signal(signal syscall.Signal) { _ = c.process.Process.Signal(signal) }

// Kill ends the process as a crash would.
func (c *Cache) Kill() {
	c.Signal(syscall.SIGKILL)
	_ = c.process.Wait() // It was killed.
}

// Cut holds up all that passes between the cache and the cluster, until heal is called.
func (c *Cache) Cut() (heal func()) {
	c.cut.Lock()
	return c.cut.Unlock
}

// Reset breaks each of its connections to the cluster.
func (c *Cache) Reset() {
	for near := range c.links.Range {
		near.(net.Conn).Close()
	}
}

// Close ends the cache and its balancer.
func (c *Cache) Close() {
	c.Kill()
	c.balancer.Close()
}

func (c *Cache) relay(near net.Conn) {
	defer near.Close()
	far, err := net.Dial("tcp", c.cluster.address(rand.N(c.cluster.Replicas), 0))
	if err != nil {
		return
	}
	c.links.Store(near, nil)
	defer c.links.Delete(near)
	carry := func(from, to net.Conn) {
		defer to.Close()
		_, _ = io.Copy(heldWriter{to, &c.cut}, from) // Either end may break.
	}
	go carry(near, far)
	carry(far, near)
}

type heldWriter struct {
	to  io.Writer
	cut *sync.RWMutex
}

func (w heldWriter) Write(p []byte) (int, error) {
	w.cut.RLock()
	w.cut.RUnlock() //nolint:staticcheck // It only waits.
	return w.to.Write(p)
}
