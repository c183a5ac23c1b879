package operations

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/test/devcluster"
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
	answer, err := http.Get(n.URL + "/healthz")
	s.must(err)
	answer.Body.Close()
	if !answer.Close {
		t.Error("it keeps connections open, so a cache or a proxy would not move to another node")
	}
	s.sendTo(n)
	s.startWriters()()
	s.awaitStatus("it to be shown as stopping", func(status catalog.Status) bool { return status.Nodes[1].State == "stopping" })
	s.must(n.Stop()) // A second signal ends the drain.
}

// readyz returns what a node says of its readiness, or nothing if it does not answer.
func readyz(n *devcluster.Node) string {
	response, err := http.Get(n.URL + "/readyz")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

func TestAGatewayThatReachesNoPackNodeIsNotReady(t *testing.T) {
	s := open(t, "--nodes=1", "--replicas=1")
	first, gateway, packs := s.Nodes[0], s.add("--roles=gateway"), s.add("--roles=packs")
	s.add("--roles=refs,worker")
	s.coppice("node", "remove", first.Name)
	s.await("the first node to leave", func() bool { return first.Signal(0) != nil })
	s.must(packs.Kill())
	s.await("the gateway to notice", func() bool { return strings.Contains(readyz(gateway), "no pack node") })
	s.restart(packs)
	s.await("the gateway to be ready", gateway.Ready)
}

// Each node's name leads to its old address until some time after it has started, as with a slow DNS.
func TestARollingRestartOntoNewAddressesFailsNoPush(t *testing.T) {
	s := open(t, "--drain=1s")
	targets := make([]atomic.Pointer[string], len(s.Nodes))
	s.each(s.Nodes, (*devcluster.Node).Stop)
	for i, n := range s.Nodes {
		name, place := flagOf(n, "--listen"), s.spareAddr()
		n.Command = append(n.Command, "--advertise", name, "--listen", place)
		targets[i].Store(&place)
		s.forward(name, &targets[i])
	}
	s.restart(s.Nodes...)
	s.awaitStatus("health", healthy)

	stop := s.startWriters()
	for i, n := range s.Nodes {
		s.sendTo(s.others(n)...)
		s.awaitProgress()
		s.must(n.Stop())
		place := s.spareAddr()
		n.Command = append(n.Command, "--listen", place)
		s.must(n.Restart())
		time.AfterFunc(2*time.Second, func() { targets[i].Store(&place) })
		s.await(n.Name+" to be ready", n.Ready)
		if *targets[i].Load() != place {
			t.Errorf("%s was ready before its peers could call it", n.Name)
		}
	}
	stop()
	s.requireNoFailure()
}
