package quorum_test

import (
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/quorum"
	"coppice.dev/coppice/internal/quorum/quorumtest"
)

func slowly() { time.Sleep(400 * time.Millisecond) }

// followers returns the hosts of all nodes but one.
func (s *story) followers(leader int) (hosts []*quorum.Host) {
	for i, n := range s.Nodes {
		if i != leader {
			hosts = append(hosts, n.Host)
		}
	}
	return hosts
}

func TestALeaderThatAloneIsSlowGivesWay(t *testing.T) {
	s := begin(t, 3)
	slow := s.Leader()
	var probesBeforeAsking atomic.Int64
	for _, h := range s.followers(slow) {
		var probes atomic.Int64
		h.ClaimReach(func() time.Duration {
			probesBeforeAsking.CompareAndSwap(0, probes.Load())
			return time.Millisecond
		})
		h.DelayReports(func() { probes.Add(1); slowly() })
	}
	quorumtest.Await(t, "another leader", func() bool { return s.Leader() != slow })
	if n := probesBeforeAsking.Load(); n > 3 {
		t.Errorf("the group waited for %d slow probes before the others were even asked", n)
	}
	s.write(3)
	// It was silent only for a while: the group can now do without another member.
	s.Stop((slow + 1) % 3)
	s.write(3)
}

func TestALeaderStaysWhenEveryoneIsSlow(t *testing.T) {
	s := begin(t, 3)
	for _, n := range s.Nodes {
		n.Host.DelayReports(slowly)
	}
	if s.Nodes[s.Leader()].Member.Outpaced(t.Context()) {
		t.Error("it would give way to members that are no quicker")
	}
}

func TestALeaderStaysWhenNoQuorumCanDoWithoutIt(t *testing.T) {
	s := begin(t, 3)
	s.Stop((s.Leader() + 1) % 3)
	leader := s.Leader()
	for _, h := range s.followers(leader) {
		if h != nil {
			h.DelayReports(slowly)
		}
	}
	if s.Nodes[leader].Member.Outpaced(t.Context()) {
		t.Error("it would give way, and leave the group without a leader")
	}
}

func TestALeaderStaysThroughABusySpellThatEndsBeforeTheOthersAreAsked(t *testing.T) {
	s := begin(t, 3)
	leader := s.Leader()
	var over atomic.Bool
	for _, h := range s.followers(leader) {
		h.ClaimReach(func() time.Duration { over.Store(true); return 45 * time.Millisecond })
		h.DelayReports(func() {
			if !over.Load() {
				slowly()
			}
		})
	}
	// On a busy machine it may blame its CPU, and ask no one.
	quorumtest.Await(t, "the leader to ask the others", func() bool {
		if s.Nodes[leader].Member.Outpaced(t.Context()) {
			t.Error("it would give way, though it is as quick as the others again")
		}
		return over.Load()
	})
}
