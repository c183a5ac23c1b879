package rig

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// Node is one process, with its disk.
type Node struct {
	Name, Zone, URL string
	Log             string // the path of its log
	Disk            *Disk
	// Deaths gains the node's last words whenever it is started after stopping by itself.
	Deaths []string
	// Slip is what the node is started with by mistake, until it is cleared.
	Slip Slip

	advertised, behind string
	impostor           atomic.Pointer[Node] // who answers at advertised, unless it is nil
	peers              []string
	command, env       []string
	pid                atomic.Int64 // zero while it is down
	failed             atomic.Bool
	exited             chan struct{} // nil once it was ended on purpose
}

// Slip is a mistake in how a node is started.
type Slip struct {
	Flags, Env []string
	NoPeers    bool
}

func (n *Node) String() string { return n.Name }

// Start runs the node's command, unless it is running.
func (n *Node) Start() error {
	if n.Running() {
		return nil
	}
	if n.Died() {
		n.Deaths = append(n.Deaths, n.LastWords())
	}
	log, err := os.OpenFile(n.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	fmt.Fprintf(log, "--- started at %s\n", time.Now().Format(time.StampMilli))
	cmd := exec.Command(n.command[0], n.command[1:]...)
	cmd.Args = append(cmd.Args, n.Slip.Flags...)
	if !n.Slip.NoPeers {
		cmd.Args = append(cmd.Args, "--peers", strings.Join(n.peers, ","))
	}
	cmd.Env, cmd.Stdout, cmd.Stderr = slices.Concat(n.env, n.Slip.Env), log, log
	cmd.SysProcAttr = childAttributes()
	if err := cmd.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	n.pid.Store(int64(cmd.Process.Pid))
	n.exited = exited
	go func() {
		n.failed.Store(cmd.Wait() != nil)
		n.pid.Store(0)
		close(exited)
	}()
	return nil
}

// Running reports whether the node's process exists.
func (n *Node) Running() bool { return n.pid.Load() != 0 }

// Died reports whether the process has ended though no one ended it.
func (n *Node) Died() bool { return n.exited != nil && !n.Running() }

// Failed reports whether the process last ended with an error.
func (n *Node) Failed() bool { return n.failed.Load() }

func (n *Node) signal(signal syscall.Signal) {
	if pid := n.pid.Load(); pid != 0 {
		_ = syscall.Kill(int(pid), signal) // it may just have died
	}
}

// Kill is kill -9. It returns once the process is gone.
func (n *Node) Kill() {
	if n.Running() {
		n.signal(syscall.SIGKILL)
		<-n.exited
		n.exited = nil
	}
}

// Dismiss is Kill for a node that may rightly have stopped by itself.
func (n *Node) Dismiss() {
	n.Kill()
	n.exited = nil
}

// Terminate sends SIGTERM, and reports whether the node then stopped in time.
func (n *Node) Terminate(timeout time.Duration) bool {
	if !n.Running() {
		return false
	}
	defer n.Kill()
	n.signal(syscall.SIGTERM)
	select {
	case <-n.exited:
		n.exited = nil
		return true
	case <-time.After(timeout):
		return false
	}
}

// Pause freezes the process.
func (n *Node) Pause() { n.signal(syscall.SIGSTOP) }

// Resume wakes it.
func (n *Node) Resume() { n.signal(syscall.SIGCONT) }

var aboutRequests = regexp.MustCompile(`(?m)^.* msg="request .*\n`)

// LastWords is what the node's log says of its death: the start of a panic, or else its last lines.
func (n *Node) LastWords() string {
	const shownBytes = 1000
	all, _ := os.ReadFile(n.Log) // no log has no words
	log := string(all)
	log = aboutRequests.ReplaceAllString(log[max(0, strings.LastIndex(log, "--- started")):], "")
	from := max(0, len(log)-shownBytes)
	for _, opening := range []string{"\npanic: ", "\nfatal error: ", "\nWARNING: DATA RACE"} {
		if at := strings.Index(log, opening); at >= 0 {
			from = at
		}
	}
	return log[from:min(len(log), from+shownBytes)]
}
