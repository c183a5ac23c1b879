package operations

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/test/devcluster"
)

// starve lets a node run for a fifth of the time, in spells too short for it to be taken for silent.
func (s *site) starve(n *devcluster.Node) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var starving sync.WaitGroup
	starving.Go(func() {
		for ctx.Err() == nil {
			_ = n.Signal(syscall.SIGSTOP)
			time.Sleep(80 * time.Millisecond)
			_ = n.Signal(syscall.SIGCONT)
			time.Sleep(20 * time.Millisecond)
		}
	})
	s.t.Cleanup(starving.Wait)
	return func() { cancel(); starving.Wait() }
}

func TestALeaderStarvedOfCPUIsReplacedAndNoPushIsLost(t *testing.T) {
	s := open(t)
	leaderOf := func(status catalog.Status) string { return status.Groups[len(status.Groups)-1].Leader }
	name := leaderOf(s.awaitStatus("health", healthy))
	leader := s.Nodes[slices.IndexFunc(s.Nodes, func(n *devcluster.Node) bool { return n.Name == name })]
	s.sendTo(s.others(leader)...)
	stopWriters := s.startWriters()
	stopStarving := s.starve(leader)
	replaced, deadline := false, time.Now().Add(timeout)
	for !replaced && time.Now().Before(deadline) {
		now := leaderOf(s.awaitStatus("an answer", func(catalog.Status) bool { return true }))
		replaced = now != "" && now != name
	}
	s.awaitProgress()
	stopStarving()
	s.sendTo(s.Nodes...)
	stopWriters()
	if !replaced {
		t.Error("the starved node still leads")
	}
}
