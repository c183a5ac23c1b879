package etcdgroup_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

// hangDisk has a node say that its disk has been syncing since now, until the test ends.
func hangDisk(t *testing.T, n *grouptest.Node) {
	go n.RPC.TimeDisk(func() { <-t.Context().Done() })
}

// commitUntil keeps a group busy until something holds.
func commitUntil(t *testing.T, g *grouptest.Group, what string, holds func() bool) {
	t.Helper()
	grouptest.Await(t, what, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		if server := g.Nodes[g.Leader()].Member.Server(); server != nil {
			server.InternalsForTest().Put(ctx, &pb.PutRequest{Key: []byte("busy")})
		}
		return holds()
	})
}

func TestASlowLeaderIsReplacedAndIsNotHandedTheLeadAgain(t *testing.T) {
	g := grouptest.Start(t, 3)
	slow := g.Leader()
	hangDisk(t, g.Nodes[slow])
	commitUntil(t, g, "another leader", func() bool { return g.Leader() != slow })

	aQuietMoment(t, "the transferee was the healthy member, time after time", func() bool {
		var leader int
		commitUntil(t, g, "a leader that knows who is slow", func() bool {
			leader = g.Leader()
			n := g.Nodes[leader]
			for _, peer := range g.Nodes {
				n.Client.Probe(peer.Addr)
			}
			return leader != slow && n.Client.Slow(g.Nodes[slow].Addr) && n.Client.Healthy(g.Nodes[3-leader-slow].Addr)
		})
		for range 20 {
			if g.Nodes[leader].Member.Transferee(t.Context()) == g.Nodes[slow].Addr {
				return false
			}
		}
		return true
	})

	// The followers were deaf to it only for a while: the group can now do without another member.
	spare := (slow + 1) % 3
	if spare == g.Leader() {
		spare = (slow + 2) % 3
	}
	g.Stop(spare)
	(&story{Group: g, t: t}).write(3)
}

func TestWhileRepliesQueueALeaderIsReplacedForItsDisk(t *testing.T) {
	g := grouptest.Start(t, 3)
	onEveryNode := func(holds func(*grouptest.Node) bool) func() bool {
		return func() bool {
			for _, n := range g.Nodes {
				for _, peer := range g.Nodes {
					n.Client.Probe(peer.Addr)
				}
			}
			return !slices.ContainsFunc(g.Nodes, func(n *grouptest.Node) bool { return !holds(n) })
		}
	}
	commitUntil(t, g, "prompt replies", onEveryNode(func(n *grouptest.Node) bool {
		return n.Client.UsualLag() > 0 && n.Client.UsualLag() < 10*time.Millisecond
	}))
	g.Lag.Store(int64(40 * time.Millisecond))
	defer g.Lag.Store(0)
	commitUntil(t, g, "replies to queue", onEveryNode(func(n *grouptest.Node) bool { return n.Client.Queueing() > 15*time.Millisecond }))
	slow := g.Leader()
	hangDisk(t, g.Nodes[slow])
	commitUntil(t, g, "another leader", onEveryNode(func(*grouptest.Node) bool { return g.Leader() != slow }))
}

func TestALeaderStaysUnlessAHealthyMajorityFindsItSlow(t *testing.T) {
	g := grouptest.Start(t, 3)
	slow := g.Leader()
	judge, other := g.Nodes[(slow+1)%3], g.Nodes[(slow+2)%3]
	member := func(n *grouptest.Node) uint64 { return n.Member.Server().ID() }
	leader := member(g.Nodes[slow])
	var verdict atomic.Pointer[[]uint64]
	verdict.Store(new([]uint64))
	other.Host.ClaimSlow(func() []uint64 { return *verdict.Load() })
	hangDisk(t, g.Nodes[slow])

	agreed := func(theirs ...uint64) bool {
		verdict.Store(&theirs)
		for _, peer := range g.Nodes {
			judge.Client.Probe(peer.Addr)
		}
		return judge.Member.MajorityFindsSlow(t.Context(), leader)
	}
	grouptest.Await(t, "two members to agree", func() bool { return agreed(leader) })
	for why, theirs := range map[string][]uint64{
		"the other follower finds it healthy":    nil,
		"the other follower is slow itself":      {leader, member(other)},
		"the other follower finds this one slow": {leader, member(judge)},
	} {
		if agreed(theirs...) {
			t.Error("the leader would be replaced, though", why)
		}
	}
	verdict.Store(new([]uint64))
	g.Stop((slow + 2) % 3)
	if agreed(leader) {
		t.Error("the leader would be replaced, though no quorum can do without it")
	}
}
