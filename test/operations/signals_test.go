package operations

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
)

func TestANodeServesOnAfterAHangup(t *testing.T) {
	s := open(t, "--nodes=1", "--drain=0s")
	s.must(s.Nodes[0].Signal(syscall.SIGHUP))
	s.await("the signal to arrive", func() bool { return strings.Contains(s.Logs(), "SIGHUP") || s.Nodes[0].Signal(0) != nil })
	s.pushTo(0, gittest.New(t))
}

func TestANodeServesThoughTheReaderOfItsLogHasGone(t *testing.T) {
	s := open(t, "--nodes=1", "--drain=0s")
	n := s.Nodes[0]
	s.must(n.Stop())
	reader, log, err := os.Pipe()
	s.must(err)
	defer log.Close()
	reader.Close()
	node := exec.CommandContext(t.Context(), n.Command[0], n.Command[1:]...)
	node.Stderr = log
	s.must(node.Start())
	n.PID = node.Process.Pid
	go node.Wait()
	s.await("the node to start", func() bool { return n.Ready() || n.Signal(0) != nil })
	s.pushTo(0, gittest.New(t))
}
