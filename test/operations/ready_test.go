package operations

import (
	"syscall"
	"testing"
	"time"

	"coppice.dev/coppice/internal/catalog"
)

func TestANodeThatNoPeerCanCallIsNotReadyAndHoldsNothingUp(t *testing.T) {
	s := open(t)
	hidden, err := s.AddNode("--advertise=127.0.0.1:1", "--zone=z2")
	s.must(err)
	s.awaitStatus("it to join", func(status catalog.Status) bool { return len(status.Nodes) == 4 })
	for _, zone := range []string{"z1", "z2", "z3"} {
		s.add("--zone=" + zone)
	}
	s.awaitStatus("a second shard", func(status catalog.Status) bool { return len(status.Groups) == 3 })
	if hidden.Ready() {
		t.Error("it says that it is ready")
	}

	// It is the best spare for a member of its zone, and would be chosen for ever.
	dead := s.Nodes[1]
	s.must(dead.Kill())
	s.coppice("node", "remove", dead.Name)
	s.awaitStatus("a member's replacement", func(status catalog.Status) bool { return !holdsMember(status, dead) })

	s.coppice("node", "remove", hidden.Name)
	s.awaitStatus("health", healthy)
}

func TestAStoppingNodeTakesPushesForItsWholeDrain(t *testing.T) {
	s := open(t, "--drain=1h")
	n := s.Nodes[1]
	s.must(n.Signal(syscall.SIGTERM))
	s.await("it not to be ready", func() bool { return !n.Ready() })
	time.Sleep(2 * time.Second) // with no client connected
	if n.Signal(0) != nil {
		t.Fatal("it has exited")
	}
	s.sendTo(n)
	s.startWriters()()
	s.awaitStatus("it to be shown as stopping", func(status catalog.Status) bool { return status.Nodes[1].State == "stopping" })
	s.must(n.Stop()) // A second signal ends the drain.
}
