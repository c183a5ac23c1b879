package devcluster

import (
	"fmt"
	"net/http"
	"syscall"
	"time"
)

// Node is one process of the cluster.
type Node struct {
	Name    string   `json:"name"`
	URL     string   `json:"url"`
	SSH     string   `json:"ssh"`
	PID     int      `json:"pid"` // zero while the node is down
	Dir     string   `json:"dir"`
	Command []string `json:"command"`
	// ClockOffset is how wrong the node's wall clock is, from its next Restart on.
	ClockOffset time.Duration `json:"-"`

	cluster *Cluster
}

// Signal sends a signal to the node: SIGSTOP and SIGCONT pause and resume it.
func (n *Node) Signal(signal syscall.Signal) error {
	if n.PID == 0 {
		return fmt.Errorf("node %s is down", n.Name)
	}
	return syscall.Kill(n.PID, signal)
}

// Kill ends the node as a crash would, and waits until it is gone.
func (n *Node) Kill() error { return n.end(syscall.SIGKILL) }

// Stop asks the node to drain, and waits until it is gone.
func (n *Node) Stop() error { return n.end(syscall.SIGTERM) }

func (n *Node) end(signal syscall.Signal) error {
	if err := n.Signal(signal); err != nil {
		return err
	}
	if !await(func() bool { return n.Signal(0) != nil }) {
		return fmt.Errorf("node %s outlived %v", n.Name, signal)
	}
	n.PID = 0
	return nil
}

// Restart runs the command of a node that is down. It does not wait, because a node may need others
// to return before it is ready.
func (n *Node) Restart() error {
	p, err := n.cluster.spawn(n.Name, n.Command, ClockEnv(n.ClockOffset))
	if err == nil {
		n.PID = p.Pid
		n.cluster.waits.follow(n.Name, n.PID)
	}
	return err
}

// Ready reports whether the node says that it has caught up.
func (n *Node) Ready() bool {
	client := http.Client{Timeout: 5 * time.Second}
	resp, err := client.Get(n.URL + "/readyz")
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}

// AwaitReady waits until the node is ready.
func (n *Node) AwaitReady() error {
	if !await(n.Ready) {
		return fmt.Errorf("node %s was not ready within %v", n.Name, timeout)
	}
	return nil
}
