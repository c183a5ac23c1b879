package seaweed

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
)

var binary = sync.OnceValues(Binary)

// Process is one server of an Engine. Only one goroutine at a time may use it.
type Process struct {
	// Dir holds its data and its log.
	Dir  string
	args []string
	cmd  *exec.Cmd
}

func run(t testing.TB, role string, port int, flags ...string) *Process {
	t.Helper()
	p := &Process{Dir: t.TempDir(), args: append([]string{
		"-logtostderr", role, "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
		fmt.Sprint("-port=", port), fmt.Sprint("-port.grpc=", port+1),
	}, flags...)}
	t.Cleanup(func() {
		const tailBytes = 2 << 10
		p.Kill()
		if t.Failed() {
			log, _ := os.ReadFile(filepath.Join(p.Dir, "log"))
			t.Logf("the log of SeaweedFS's %s ends:\n%s", role, log[max(0, len(log)-tailBytes):])
		}
	})
	if err := p.Restart(); err != nil {
		t.Fatal(err)
	}
	return p
}

// Restart runs the server again on its data, and does not wait for it to be ready.
func (p *Process) Restart() error {
	p.Kill()
	weed, err := binary()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(p.Dir, "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(weed, p.args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = p.Dir, log, log, endWithParent()
	if err := cmd.Start(); err != nil {
		return err
	}
	p.cmd = cmd
	return nil
}

// Kill ends the server at once, if it is running.
func (p *Process) Kill() {
	if p.cmd != nil {
		_ = p.cmd.Process.Kill() // It may have died by itself.
		_ = p.cmd.Wait()
		p.cmd = nil
	}
}

// PID is zero while the server is down.
func (p *Process) PID() int {
	if p.cmd == nil {
		return 0
	}
	return p.cmd.Process.Pid
}

// Signal sends a signal to the server: SIGSTOP and SIGCONT pause and resume it.
func (p *Process) Signal(signal syscall.Signal) error {
	if p.cmd == nil {
		return os.ErrProcessDone
	}
	return p.cmd.Process.Signal(signal)
}

// An Engine takes a block of ports, below those of devcluster and of outgoing connections.
const (
	firstPort  = 1100
	lastPort   = 1980
	blockPorts = 20
)

// reservePorts returns a function that gives out pairs of ports. Listening on the first port of the
// block holds it until the test ends, so that no other test takes those of a server that is down.
func reservePorts(t testing.TB) func() int {
	t.Helper()
	for port := firstPort; port < lastPort; port += blockPorts {
		if holder, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			t.Cleanup(func() { holder.Close() })
			if free(port+1, port+blockPorts) {
				return func() int {
					port += 2
					return port
				}
			}
		}
	}
	t.Fatalf("no block of ports is free between %d and %d", firstPort, lastPort)
	return nil
}

func free(first, end int) bool {
	for port := first; port < end; port++ {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}
