package catalog

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

// startCrowdedShards puts three shards on the founders, and waits until they are whole. The other nodes have no member.
func startCrowdedShards(t *testing.T, size int) ([]*testNode, *controller) {
	nodes := startCluster(t, size)
	c := &controller{Agent: nodes[0].Agent}
	must(0, c.Update(t.Context(), func(s *cluster.State) error {
		var founders []cluster.NodeID
		for _, n := range nodes[:3] {
			node, _ := nodeNamed(s, n.name)
			founders = append(founders, node.ID)
		}
		for id := cluster.ShardID(1); id <= 3; id++ {
			s.Shards[id] = cluster.Shard{ID: id, Members: slices.Clone(founders)}
		}
		return nil
	}))
	ctx, cancel := context.WithCancel(t.Context())
	var hosting sync.WaitGroup
	for _, n := range nodes[:3] {
		hosting.Go(func() { n.HostShards(ctx, nil) })
	}
	t.Cleanup(func() { cancel(); hosting.Wait() })
	return nodes, c
}

// awaitMoves waits until a move is due in each of the three shards.
func (c *controller) awaitMoves(t *testing.T) (moves []move) {
	grouptest.Await(t, "a move to be due in every shard", func() bool {
		moves = c.dueMoves(t.Context(), c.State())
		return len(moves) == 3
	})
	return moves
}

func TestTheMovesOfSeveralShardsBeginInOneChange(t *testing.T) {
	_, c := startCrowdedShards(t, 6)
	// A newcomer that is late to answer is rightly passed over, and another then takes two members.
	grouptest.Await(t, "the moves to take account of each other", func() bool {
		newcomers := map[cluster.NodeID]bool{}
		for _, m := range c.awaitMoves(t) {
			newcomers[m.to.ID] = true
		}
		return len(newcomers) == 3
	})
	before := c.State()
	grouptest.Await(t, "a move to begin", func() bool {
		return c.moveMembers(t.Context()) == nil && c.State().Revision > before.Revision
	})
	if changes := c.State().Revision - before.Revision; changes != 1 {
		t.Errorf("it made %d changes of the catalog", changes)
	}

	// The newcomers run no members, so a group that has begun a move is never whole again.
	grouptest.Await(t, "every shard to begin a move", func() bool {
		_ = c.moveMembers(t.Context())
		return !slices.ContainsFunc(shardIDs(before), func(id cluster.ShardID) bool {
			return slices.Equal(before.Shards[id].Members, c.State().Shards[id].Members)
		})
	})
	if moves := c.dueMoves(t.Context(), c.State()); len(moves) > 0 {
		t.Errorf("a second member would move before the first has: %v", moves)
	}
}

func TestNoMemberIsMovedToANodeThatDoesNotAnswer(t *testing.T) {
	nodes, c := startCrowdedShards(t, 7)
	silent := nodes[3]
	silent.stop()
	for _, m := range c.awaitMoves(t) {
		if m.to.Name == silent.name {
			t.Errorf("shard %d would move to it", m.group)
		}
	}
}

// awaitController runs the nodes' controllers, and returns the first to act, with the context of its term.
func awaitController(t *testing.T, nodes []*testNode) (leader *testNode, term context.Context) {
	grouptest.Await(t, "a migration to be due", func() bool {
		return nodes[0].Update(t.Context(), func(s *cluster.State) error { s.Version = cluster.Version{Target: cluster.NewestFormat}; return nil }) == nil
	})
	var first sync.Once
	var running sync.WaitGroup
	acted := make(chan struct{})
	for _, n := range nodes {
		storage := Storage{Migrate: func(ctx context.Context, _ int) error {
			first.Do(func() { leader, term = n, ctx; close(acted) })
			return nil
		}}
		running.Go(func() { n.Control(t.Context(), storage) })
	}
	t.Cleanup(running.Wait)
	<-acted
	return leader, term
}

func TestADeposedControllerChangesNothing(t *testing.T) {
	nodes := startCluster(t, 3)
	deposed, term := awaitController(t, nodes)
	member := deposed.cfg.Host.Member(etcdgroup.Catalog)
	grouptest.Await(t, "another leader", func() bool {
		member.StepDown(t.Context())
		return !member.Leads()
	})
	unaware := context.WithoutCancel(term)
	var err error
	grouptest.Await(t, "an answer", func() bool {
		err = deposed.Update(unaware, func(s *cluster.State) error { s.Expect = 99; return nil })
		return !errors.Is(err, ErrUnavailable)
	})
	grouptest.Await(t, "the latest copy", func() bool { return deposed.Sync(t.Context()) == nil })
	if err == nil || deposed.State().Expect == 99 {
		t.Errorf("its change was made, and gave %v", err)
	}
}

func TestAControllerStopsWithoutHearingOfASuccessor(t *testing.T) {
	nodes := startCluster(t, 3)
	leader, term := awaitController(t, nodes)
	each(nodes, func(n *testNode) {
		if n != leader {
			n.stop()
		}
	})
	grouptest.Await(t, "its term to end", func() bool { return term.Err() != nil })
}

// A node's zone is the first letter of its name. All the nodes in from are dead or leaving, and the first is to move.
func TestWhenAMoveMayBegin(t *testing.T) {
	for name, c := range map[string]struct {
		planned, voters, stopped, from, to string
		dead, leaving, want                bool
	}{
		"a full node leaves":                 {"a1 b1 c1", "a1 b1 c1", "a1", "a1", "a2", false, true, true},
		"a node leaves beside a full one":    {"a1 b1 c1", "a1 b1 c1", "b1", "a1", "a2", false, true, false},
		"a full node would only shed load":   {"a1 b1 c1", "a1 b1 c1", "a1", "a1", "a2", false, false, false},
		"two full nodes leave":               {"a1 a2 b1 b2 c1", "a1 a2 b1 b2 c1", "a1 b1", "a1 b1", "a3", false, true, true},
		"one of two full nodes leaves":       {"a1 a2 b1 b2 c1", "a1 a2 b1 b2 c1", "a1 b1", "a1", "a3", false, true, true},
		"the second awaits the first's move": {"a3 a2 b1 b2 c1", "a1 a2 b1 b2 c1", "a1 b1", "b1 a1", "b3", false, true, false},
		"a node leaves with a full one":      {"a1 b1 c1", "a1 b1 c1", "b1", "a1 b1", "a2", false, true, true},
		"a lone member's successor leaves":   {"c1 a1", "c1", "a1", "c1 a1", "a1", false, true, false},
		"a full successor is removed":        {"a2 b1 c1", "a1 b1 c1", "a1 a2", "a2", "a3", false, true, true},
		"the first of a zone's two is dead":  {"a1 a2 b1 b2 c1", "a1 a2 b1 b2 c1", "a1 a2", "a1", "a3", true, false, true},
		"its successor is still joining":     {"a3 a2 b1 b2 c1", "a1 a2 b1 b2 c1", "a1 a2", "a2", "a4", true, false, false},
		"it has yet to be removed":           {"a3 a2 b1 b2 c1", "a1 a2 a3 b1 b2 c1", "a1 a2", "a2", "a4", true, false, false},
		"it has been removed":                {"a3 a2 b1 b2 c1", "a2 a3 b1 b2 c1", "a2", "a2", "a4", true, false, true},
		"the second is in another zone":      {"a3 a2 b1 b2 c1", "a1 a2 b1 b2 c1", "a1 b1", "b1", "b3", true, false, true},
	} {
		state, named := &cluster.State{Nodes: map[cluster.NodeID]cluster.Node{}}, map[string]cluster.Node{}
		reports := etcdgroup.Reports{}
		for i, addr := range strings.Fields("a1 a2 a3 a4 b1 b2 b3 c1") {
			node := cluster.Node{ID: cluster.NodeID(i + 1), Name: addr, Addr: addr, Zone: addr[:1], Roles: cluster.RoleRefs}
			node.Dead, node.Leaving = c.dead && strings.Contains(c.from, addr), c.leaving && strings.Contains(c.from, addr)
			state.Nodes[node.ID], named[addr] = node, node
			if !strings.Contains(c.stopped, addr) {
				reports[addr] = etcdgroup.Report{Phase: etcdgroup.Serving}
			}
		}
		shard, plan, leader := cluster.Shard{ID: 1}, etcdgroup.Plan{}, etcdgroup.Report{Phase: etcdgroup.Serving, Leads: true}
		for addr := range strings.FieldsSeq(c.planned) {
			shard.Members, plan.Peers = append(shard.Members, named[addr].ID), append(plan.Peers, etcdgroup.Peer{Addr: addr})
		}
		for addr := range strings.FieldsSeq(c.voters) {
			leader.Members = append(leader.Members, etcdgroup.MemberInfo{Addr: addr})
		}
		state.Replicas, state.Shards, reports["c1"] = len(plan.Peers), map[cluster.ShardID]cluster.Shard{1: shard}, leader
		if got := mayBegin(state, move{1, named[strings.Fields(c.from)[0]], named[c.to]}, plan, reports); got != c.want {
			t.Errorf("%s: the move may begin: %t", name, got)
		}
	}
}

func TestARemovalDoesNotWaitForADeadZone(t *testing.T) {
	for _, dead := range []bool{false, true} {
		state, plan := emptyState(), etcdgroup.Plan{}
		leader := etcdgroup.Report{Phase: etcdgroup.Serving, Leads: true}
		for i, addr := range []string{"a1", "b1", "c1", "a2"} {
			id := cluster.NodeID(i + 1)
			state.Nodes[id] = cluster.Node{
				ID: id, Addr: addr, Zone: addr[:1], Roles: cluster.RoleRefs, Leaving: addr == "a1", Dead: dead && addr == "c1",
			}
			if addr != "a2" {
				plan.Peers, leader.Members = append(plan.Peers, etcdgroup.Peer{Addr: addr}), append(leader.Members, etcdgroup.MemberInfo{Addr: addr})
			}
		}
		state.Replicas, state.Shards[1] = 3, cluster.Shard{ID: 1, Members: []cluster.NodeID{1, 2, 3}}
		reports := etcdgroup.Reports{"a1": {Phase: etcdgroup.Serving}, "b1": leader}
		if got := mayBegin(state, move{1, state.Nodes[1], state.Nodes[4]}, plan, reports); got != dead {
			t.Errorf("the silent member is dead: %t; the move may begin: %t", dead, got)
		}
	}
}

func TestTheOldestReleaseRisesOnlyOnceEveryNodeHasSaidSo(t *testing.T) {
	s, polls := zoned(3, "abc"), newFollowers()
	hear := func(node string, release, want int) {
		t.Helper()
		polls.hear(question{Addr: node, Release: release})
		if s.SetOldestRelease(polls.oldestRelease(s)); s.OldestRelease != want {
			t.Errorf("once %s runs release %d, the oldest is %d", node, release, s.OldestRelease)
		}
	}
	hear("n1", cluster.Release, 0)
	hear("n2", cluster.Release, 0)
	hear("n3", 0, 0)
	hear("n3", cluster.Release, cluster.Release)
	polls.reset()
	hear("n1", cluster.Release, cluster.Release)
	hear("n2", 0, 0)
}

func TestSlotsWaitForTheRowsToGoAheadOfThem(t *testing.T) {
	nodes := startCluster(t, 6)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	c := &controller{Agent: nodes[0].Agent}
	must(0, c.Update(ctx, func(s *cluster.State) error {
		for i, node := range sortedNodes(s) {
			id := cluster.ShardID(1 + i/3)
			s.Shards[id] = cluster.Shard{ID: id, Members: append(s.Shards[id].Members, node.ID)}
		}
		for slot := range s.Owners {
			s.Owners[slot] = 1
		}
		return nil
	}))
	for _, n := range nodes {
		running.Go(func() { n.HostShards(ctx, nil) })
	}
	grouptest.Await(t, "the shards to be founded", func() bool { return c.markFounded(ctx) == nil && len(c.State().FoundedShards()) == 2 })
	var steps, offers atomic.Int64
	c.storage.Balance = func(_ context.Context, takers []cluster.ShardID) ([cluster.Slots]cluster.ShardID, bool, error) {
		offers.Add(int64(len(takers)))
		steps.Add(1)
		return c.State().Owners, false, nil
	}
	running.Go(func() { c.balance(ctx) })
	if grouptest.Await(t, "the slots to be looked at", func() bool { return steps.Load() > 0 }); offers.Load() > 0 {
		t.Fatal("slots were offered before the rows were built")
	}
	must(0, c.Update(ctx, func(s *cluster.State) error {
		due, _ := s.DueRowLayout()
		due.ID = 1
		s.Rows = cluster.Rows{Layouts: []cluster.RowLayout{due}, Read: due.ID}
		return nil
	}))
	grouptest.Await(t, "slots to move", func() bool { return offers.Load() > 0 })
}
