package operations

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/catalog"
)

func TestNodesJoinAndANewShardTakesSlots(t *testing.T) {
	s := open(t)
	stop := s.startWriters()
	for range 3 {
		n, err := s.AddNode()
		s.must(err)
		s.await(n.Name+" to be ready", n.Ready)
		s.sendTo(s.Nodes...)
	}
	s.awaitStatus("two even shards", func(status catalog.Status) bool {
		return healthy(status) && len(status.Groups) == 3 && status.Groups[1].Slots == status.Groups[2].Slots
	})
	stop()
	s.requireNoFailure()
}

func TestARemovedNodeIsDrained(t *testing.T) {
	s := open(t, "--nodes=4", "--grace=2s")
	stop := s.startWriters()
	leaving := s.Nodes[1]
	s.sendTo(s.others(leaving)...)
	s.coppice("node", "remove", leaving.Name)
	s.awaitStatus("three nodes", func(status catalog.Status) bool { return healthy(status) && len(status.Nodes) == 3 })
	s.await("the node to stop by itself", func() bool { return leaving.Signal(0) != nil })
	stop()
	s.requireNoFailure()
	s.standsTheLossOf(2)
}

func TestADeadNodeIsReplaced(t *testing.T) {
	s := open(t, "--nodes=4", "--grace=2s", "--replace-after=2s")
	stop := s.startWriters()
	dead := s.Nodes[1]
	s.add("--zone=z2") // The other spare would give its own zone a quorum.
	s.sendTo(s.others(dead)...)
	s.must(dead.Kill())
	s.awaitStatus("its replacement", func(status catalog.Status) bool {
		degraded := slices.ContainsFunc(status.Groups, func(g catalog.GroupStatus) bool {
			return g.Health != catalog.Healthy
		})
		return !degraded && !holdsMember(status, dead) && status.Nodes[1].State == "dead"
	})
	s.awaitProgress()

	// If it does come back, it is a node like any other.
	s.restart(dead)
	s.sendTo(s.Nodes...)
	s.awaitStatus("health", healthy)
	stop()
}

// standsTheLossOf requires the cluster to have all its data, and to take pushes, without a node.
func (s *site) standsTheLossOf(i int) {
	s.must(s.Nodes[i].Kill())
	s.must(os.RemoveAll(s.Nodes[i].Dir))
	s.sendTo(s.Nodes[0])
	s.startWriters()()
}

func TestANewShardIsNotPlacedOnANodeThatHasJustDied(t *testing.T) {
	s := open(t, "--nodes=5")
	s.must(s.Nodes[4].Kill())
	n, err := s.AddNode()
	s.must(err)
	s.await(n.Name+" to be ready", n.Ready)
	time.Sleep(3 * time.Second)
	if status := s.awaitStatus("an answer", func(catalog.Status) bool { return true }); len(status.Groups) != 2 {
		t.Fatalf("with a node down, the groups are %+v", status.Groups)
	}
	s.restart(s.Nodes[4])
	s.awaitStatus("two shards", func(status catalog.Status) bool { return healthy(status) && len(status.Groups) == 3 })
}

func TestARemovalNeedsASpareNodeAndCanBeCalledOff(t *testing.T) {
	s := open(t)
	s.requireRefusal("add a node first", "node", "remove", "n2")

	// The spare is frozen, so that the removal cannot end by itself.
	spare := s.add()
	stop := s.startWriters()
	s.coppice("node", "remove", "n2")
	s.must(spare.Signal(syscall.SIGSTOP))
	s.requireRefusal("add a node first", "node", "remove", "n3")
	s.coppice("node", "remove", "--cancel", "n2")
	s.must(spare.Signal(syscall.SIGCONT))
	status := s.awaitStatus("health", healthy)
	if len(status.Nodes) != 4 || status.Nodes[1].Leaving {
		t.Errorf("the nodes are %+v", status.Nodes)
	}
	stop()
}

func TestAClusterOfOneMovesToAnotherMachine(t *testing.T) {
	s := open(t, "--nodes=1", "--replicas=1")
	stop := s.startWriters()
	first, second := s.Nodes[0], s.add()
	s.awaitStatus("both nodes to be healthy", func(status catalog.Status) bool {
		return healthy(status) && len(status.Nodes) == 2
	})
	s.sendTo(second)
	s.coppice("node", "remove", first.Name)
	s.await("the first node to leave", func() bool { return first.Signal(0) != nil })
	s.must(os.RemoveAll(first.Dir))
	s.Nodes = s.Nodes[1:]
	s.awaitStatus("the groups to have moved", func(status catalog.Status) bool {
		return healthy(status) && holdsMember(status, second) && !holdsMember(status, first)
	})
	stop()
}
