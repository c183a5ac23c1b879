package operations

import (
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/test/devcluster"
)

// add starts one more node, and waits until it is ready.
func (s *site) add(flags ...string) *devcluster.Node {
	s.t.Helper()
	n, err := s.AddNode(flags...)
	s.must(err)
	s.await(n.Name+" to be ready", n.Ready)
	return n
}

// requireRefusal requires a command to fail, with some words in its reason.
func (s *site) requireRefusal(words string, args ...string) {
	s.t.Helper()
	if out, err := s.Coppice(args...); err == nil || !strings.Contains(err.Error(), words) {
		s.t.Fatalf("%v should be refused with %q, and gave %q, %v", args, words, out, err)
	}
}

// The writers push throughout, so some of their packs are placed before the zones are added, and named after.
func TestAZoneMayGoTheMomentThatTheClusterIsHealthy(t *testing.T) {
	s := open(t, "--drain=0s")
	founders := s.Nodes
	for _, n := range founders[1:] {
		s.restartWith(n, "--zone=z1")
	}
	stop := s.startWriters()
	added := []*devcluster.Node{s.add("--zone=z2")}
	s.awaitStatus("a warning", advises("only two zones"))
	added = append(added, s.add("--zone=z3"))
	s.awaitStatus("health", healthy)
	s.cutPower(founders...)
	s.each(founders, func(n *devcluster.Node) error { return os.RemoveAll(n.Dir) })
	s.sendTo(added...)
	stop()
}

func TestStatusSaysHowFarRepairHasGot(t *testing.T) {
	s := open(t, "--drain=0s")
	s.startWriters()()
	// With no worker, nothing checks or copies a pack.
	for _, n := range s.Nodes {
		s.restartWith(n, "--roles=gateway,refs,packs")
	}
	s.add("--roles=gateway,refs,packs")
	s.awaitStatus("it to be repairing", func(status catalog.Status) bool {
		return status.Health == "repairing" && advises("No node has the worker role")(status)
	})
	if out := s.coppice("status"); !strings.Contains(out, "0 of 1024 slots") {
		t.Errorf("status does not say how far it has got:\n%s", out)
	}
	s.requireRefusal("have not yet been shown", "node", "can-stop", "n2")
	s.add("--roles=worker")
	s.awaitStatus("health", healthy)
}

func TestASecondNodeMayNotBeStopped(t *testing.T) {
	s := open(t)
	s.awaitStatus("health", healthy)
	s.coppice("node", "can-stop", "n2")
	s.requireRefusal("there is no node", "node", "can-stop", "n4")

	s.must(s.Nodes[2].Kill())
	s.await("the reason to be the quorum", func() bool { // If n3 led, it is at first that there is no leader.
		_, err := s.Coppice("node", "can-stop", "n2")
		if err == nil {
			t.Fatal("a second node may be stopped")
		}
		return strings.Contains(err.Error(), "shard-1 would lose its quorum")
	})
	s.awaitStatus("a warning", advises("Do not stop or restart n1 or n2"))
	s.await("leave to stop the node that is down", func() bool {
		_, err := s.Coppice("node", "can-stop", "n3")
		return err == nil
	})

	// What is left can serve nothing.
	s.must(s.Nodes[1].Kill())
	s.await("the last node not to be ready", func() bool { return !s.Nodes[0].Ready() })
	s.restart(s.Nodes[1:]...)
	s.await("it to be ready again", s.Nodes[0].Ready)
}

func TestOfTwoOrchestratorsOnlyOneMayStopANode(t *testing.T) {
	s := open(t)
	s.awaitStatus("health", healthy)
	allowed := make([]bool, len(s.Nodes))
	var asking sync.WaitGroup
	for i, n := range s.Nodes {
		asking.Go(func() {
			_, err := s.Coppice("node", "can-stop", n.Name, "--reserve=1h")
			allowed[i] = err == nil
		})
	}
	asking.Wait()
	i := slices.Index(allowed, true)
	if i < 0 || slices.Contains(allowed[i+1:], true) {
		t.Fatalf("the answers were %v", allowed)
	}
	first, next := s.Nodes[i], s.others(s.Nodes[i])[0]
	s.requireRefusal(first.Name+" is reserved", "node", "can-stop", next.Name)
	holder := s.Token
	s.Token = s.coppice("token", "create", "--admin")
	s.requireRefusal("has reserved it", "node", "can-stop", first.Name, "--reserve=1h")
	s.Token = holder

	mayStop := func(n *devcluster.Node, reserve string) {
		s.await(n.Name+"'s turn", func() bool {
			_, err := s.Coppice("node", "can-stop", n.Name, reserve)
			return err == nil
		})
	}
	s.restartWith(first)
	mayStop(next, "--reserve=1s")
	mayStop(first, "--reserve=1s") // The other orchestrator never came back.
}
