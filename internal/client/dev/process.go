package dev

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"

	"coppice.dev/coppice/internal/support/wait"
)

const (
	// minCores is what a node needs to ride out a burst while others are idle.
	minCores = 4

	readyPoll = 25 * time.Millisecond
	// stopTimeout is longer than a node takes to drain.
	stopTimeout = time.Minute
)

// process is a node, as cluster.json describes it.
type process struct {
	Name    string   `json:"name"`
	URL     string   `json:"url"`
	PID     int      `json:"pid"`
	Dir     string   `json:"dir"`
	Zone    string   `json:"zone"`
	SSH     string   `json:"ssh"`
	Command []string `json:"command"`

	cmd    *exec.Cmd
	exited chan struct{}
}

func (p *process) logPath() string { return p.Dir + ".log" }

func (p *process) start(nodes int) error {
	// Otherwise another cluster's node could be taken for this one, in the moment before it fails.
	listener, err := net.Listen("tcp", strings.TrimPrefix(p.URL, "http://"))
	if err != nil {
		return fmt.Errorf("%w; stop what is using it, or choose another --port", err)
	}
	listener.Close()
	log, err := os.OpenFile(p.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	p.cmd = exec.Command(p.Command[0], p.Command[1:]...)
	// Nodes that each took the whole machine for their own would spin in search of work, and wake a
	// thread for each message. One share is left for the clients. The environment comes last, and wins.
	cores := runtime.GOMAXPROCS(0)
	share := fmt.Sprint("GOMAXPROCS=", min(cores, max(minCores, cores/(nodes+1))))
	p.cmd.Env = append([]string{share}, os.Environ()...)
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.SysProcAttr = log, log, stopsWithParent()
	if err := p.cmd.Start(); err != nil {
		return fmt.Errorf("starting %s: %w", p.Name, err)
	}
	p.PID, p.exited = p.cmd.Process.Pid, make(chan struct{})
	go func() {
		defer close(p.exited)
		_ = p.cmd.Wait() // Its log says why.
	}()
	return nil
}

func (p *process) awaitReady(ctx context.Context) error {
	for !p.ready(ctx) {
		if !wait.For(ctx, readyPoll) {
			return context.Cause(ctx)
		}
	}
	return nil
}

func (p *process) ready(ctx context.Context) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.URL+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// obituary says how a node that has exited ended.
func (p *process) obituary() error {
	log, _ := os.ReadFile(p.logPath())
	log = bytes.TrimSpace(log)
	last := log[bytes.LastIndexByte(log, '\n')+1:]
	return fmt.Errorf("%s has stopped (%v); %s ends: %s", p.Name, p.cmd.ProcessState, p.logPath(), last)
}

func (p *process) stop() {
	// The node may have exited already, or been paused. The second signal skips its drain, as all stop together.
	_ = p.cmd.Process.Signal(syscall.SIGTERM)
	_ = p.cmd.Process.Signal(syscall.SIGINT)
	_ = p.cmd.Process.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		_ = p.cmd.Process.Kill()
		<-p.exited
	}
}
