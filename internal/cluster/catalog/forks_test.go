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
	"coppice.dev/coppice/internal/cluster/rpc"
)

func TestOnlyAnOperatorGivesUpWhatADeadNodeMayHaveOfAResumedShard(t *testing.T) {
	for name, c := range map[string]struct {
		node    cluster.Node
		resumed bool
		held    int
	}{
		"it has been replaced":      {cluster.Node{Roles: cluster.RoleRefs, Dead: true}, true, 1},
		"it is only silent":         {cluster.Node{Roles: cluster.RoleRefs}, true, 1},
		"it has been removed":       {cluster.Node{Roles: cluster.RoleRefs, Dead: true, Leaving: true}, true, 0},
		"it never had a member":     {cluster.Node{Roles: cluster.RoleGateway, Dead: true}, true, 0},
		"no shard has been resumed": {cluster.Node{Roles: cluster.RoleRefs, Dead: true}, false, 0},
	} {
		state := &cluster.State{Nodes: map[cluster.NodeID]cluster.Node{0: c.node}}
		status := Status{Nodes: []NodeStatus{nodeStatus(c.node, nil)}, Groups: []GroupStatus{{Name: "shard-1", awaitsAnswers: c.resumed}}}
		if advice := adviseOnHolds(state, status); len(advice) != c.held {
			t.Errorf("if %s, the advice is %q", name, advice)
		}
	}
}

func TestTheAdviceOnHoldsDoesNotTakeEverySilentNodeForTheMissingOne(t *testing.T) {
	node := cluster.Node{Name: "n0", Roles: cluster.RoleRefs}
	state := &cluster.State{Nodes: map[cluster.NodeID]cluster.Node{0: node}}
	advice := adviseOnHolds(state, Status{Nodes: []NodeStatus{nodeStatus(node, nil)}, Groups: []GroupStatus{{awaitsAnswers: true}}})
	if len(advice) != 1 || strings.Contains(advice[0], "n0 may have pushes") || !strings.Contains(advice[0], "none if it took part") {
		t.Errorf("the advice is %q", advice)
	}
}

// resumeWithout has the catalog group go on without its third founder.
func resumeWithout(nodes []*testNode) {
	stop(nodes[:3]...)
	each(nodes[:2], (*testNode).start)
	nodes[0].awaitStuck(2)
	must(nodes[0].Resume(nodes[0].t.Context(), "catalog", nodes[0].Credentials()[0].Issue()))
	each(nodes[:2], (*testNode).join)
}

// Only the catalog group is resumed, and the missing node is replaced in it.
func TestNoShardIsAddedAndNoSlotMovesUntilTheMissingNodeIsHeard(t *testing.T) {
	nodes := startCluster(t, 9)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	resumeWithout(nodes)
	c, missing := &controller{Agent: nodes[3].Agent}, nodes[2]
	must(0, c.Update(ctx, func(s *cluster.State) error {
		s.CatalogMembers[2] = nodes[3].addr
		var members []cluster.NodeID
		for _, n := range nodes[3:6] {
			node, _ := nodeNamed(s, n.name)
			members = append(members, node.ID)
		}
		s.Shards[1], s.Shards[2] = cluster.Shard{ID: 1, Members: members}, cluster.Shard{ID: 2, Members: members}
		for slot := range s.Owners {
			s.Owners[slot] = 1
		}
		return nil
	}))
	awaitVoters(nodes[0], nodes[1], nodes[3])
	for _, n := range nodes[3:6] {
		running.Go(func() { n.HostShards(ctx, nil) })
	}
	grouptest.Await(t, "the shards to be founded", func() bool { return c.markFounded(ctx) == nil && len(c.State().FoundedShards()) == 2 })
	var steps, moves atomic.Int64
	c.storage.Balance = func(_ context.Context, takers []cluster.ShardID) ([cluster.Slots]cluster.ShardID, bool, error) {
		moves.Add(int64(len(takers)))
		steps.Add(1)
		return c.State().Owners, false, nil
	}
	running.Go(func() { c.balance(ctx) })
	grouptest.Await(t, "the slots to be looked at", func() bool { return steps.Load() > 0 })
	if err := c.addShards(ctx); err != nil || len(c.State().Shards) != 2 || moves.Load() > 0 {
		t.Fatalf("there are %d shards, and %d were offered slots: %v", len(c.State().Shards), moves.Load(), err)
	}
	missing.start()
	grouptest.Await(t, "slots to move", func() bool { return moves.Load() > 0 })
	grouptest.Await(t, "a shard to be added", func() bool { return c.addShards(ctx) == nil && len(c.State().Shards) > 2 })
}

func TestTwoHistoriesGiveOutNoIDTwice(t *testing.T) {
	for range 1000 {
		var resumed, kept cluster.State
		for range 8 {
			resumeLeap.apply(&resumed)
		}
		recoveryLeap.apply(&kept)
		const room = 1000
		if kept.LastNode < resumed.LastNode+room || kept.LastShard < resumed.LastShard+room || kept.LastRepo <= resumed.LastRepo {
			t.Fatalf("the kept history goes on from %d, %d and %d, and the other from %d, %d and %d",
				kept.LastNode, kept.LastShard, kept.LastRepo, resumed.LastNode, resumed.LastShard, resumed.LastRepo)
		}
	}
}

func TestANodeWhoseIDIsAnothersJoinsAgain(t *testing.T) {
	nodes := startCluster(t, 3)
	other, _ := nodes[1].Self()
	must(0, nodes[0].Sync(t.Context()))
	if err := nodes[0].CheckID(other.ID); !errors.Is(err, ErrStaleID) {
		t.Errorf("it is told %v", err)
	}
}

// The controller's copy has shards that the catalog lacks, as that of a history which was given up would.
func TestAShardOfAnotherHistoryIsNotMarkedAsFounded(t *testing.T) {
	_, c := startCrowdedShards(t, 3)
	for id := range c.State().Shards {
		grouptest.Await(t, "a leader", func() bool { return c.memberReports(t.Context(), id).Leader() != "" })
	}
	kept := c.State().Shards[1]
	raced := &Catalog{replica: c.replica, secrets: c.secrets, origin: interposed{c.follower, sync.OnceFunc(func() {
		must(c.follower.commit(t.Context(), proposal{Stamp: "kept", Rows: []row{{Key: shardPrefix + "2"}, {Key: shardPrefix + "3"}}}))
	})}}
	c.Agent = &Agent{Catalog: raced, cfg: c.cfg, follower: c.follower} // The node's own is running.
	grouptest.Await(t, "a shard to be founded", func() bool { return c.markFounded(t.Context()) == nil && c.State().Shards[kept.ID].Founded })
	if shards := c.State().Shards; len(shards) != 1 {
		t.Errorf("the shards are %v", shards)
	}
}

// interposed does something before each sync.
type interposed struct {
	*follower
	before func()
}

func (i interposed) sync(ctx context.Context) error {
	i.before()
	return i.follower.sync(ctx)
}

func TestAShardWithNeitherMembersNorSlotsIsDropped(t *testing.T) {
	state := emptyState()
	state.Shards[1], state.Shards[2], state.Owners[0] = cluster.Shard{Founded: true}, cluster.Shard{Founded: true}, 1
	state.Shards[3] = cluster.Shard{Founded: true, Members: []cluster.NodeID{1}}
	if dropped := unfoundable(state); !slices.Equal(dropped, []cluster.ShardID{2}) {
		t.Errorf("%v are dropped", dropped)
	}
}

func TestAControllerDoesNotActOnTheCopyOfAnotherHistory(t *testing.T) {
	nodes := startCluster(t, 3)
	var c *controller
	grouptest.Await(t, "the leader's own copy to do", func() bool {
		return slices.ContainsFunc(nodes, func(n *testNode) bool { c = &controller{Agent: n.Agent}; return c.hasLedHistory(t.Context()) })
	})
	other := c.whole()
	other.Stamp = "another"
	c.Agent = &Agent{Catalog: &Catalog{replica: must(replicaOf(other))}, leader: c.leader}
	if c.hasLedHistory(t.Context()) {
		t.Error("it would act")
	}
}

func TestACatalogIsNotKeptIfSlotsHaveLeftForShardsThatItLacks(t *testing.T) {
	nodes, c := startCrowdedShards(t, 3)
	ctx, absent := t.Context(), nodes[0].add("absent")
	grouptest.Await(t, "a leader", func() bool { return c.memberReports(ctx, 2).Leader() != "" })
	must(0, c.Update(ctx, func(s *cluster.State) error { s.Owners[0], s.Owners[1] = 1, 2; return nil }))
	state := *c.State()
	state.Shards, state.Owners[1] = map[cluster.ShardID]cluster.Shard{1: state.Shards[1]}, 1
	before := change{head: c.position(), Whole: true, Rows: stateRows(&state)}
	before.Stamp = "another"
	rpc.HandleJSON(absent.cfg.Server, methodCopy, (&Agent{Catalog: &Catalog{replica: must(replicaOf(before))}}).giveCopy)

	heads := map[string]head{absent.addr: before.head, nodes[0].addr: c.position()}
	if _, refused := errors.AsType[Refusal](c.requireShards(ctx, heads, absent.addr)); !refused {
		t.Error("the catalog that lacks the shard can be kept")
	}
	if err := c.requireShards(ctx, heads, nodes[0].addr); err != nil {
		t.Errorf("the catalog that has it cannot be kept: %v", err)
	}
}

func TestOnceEveryNodeHasAnsweredForAResumeNoSilenceRaisesADoubt(t *testing.T) {
	ctx, nodes := t.Context(), startCluster(t, 3)
	isInDoubt := func(n *testNode) bool { return n.MayHaveForked(ctx, etcdgroup.Catalog, nil) }
	hear := func() {
		before := nodes[1].State().HeardJumps[etcdgroup.Catalog]
		if !isInDoubt(nodes[1]) {
			t.Fatal("the missing node is known to have nothing of its own")
		}
		nodes[2].start()
		awaitVoters(nodes...)
		for _, n := range nodes {
			grouptest.Await(t, "the answers to be noted", func() bool { return n.State().HeardJumps[etcdgroup.Catalog] > before })
		}
	}
	resumeWithout(nodes)
	hear()
	stop(nodes[0])
	grouptest.Await(t, "the doubt to end", func() bool { return !isInDoubt(nodes[2]) })

	nodes[0].start()
	awaitVoters(nodes...)
	resumeWithout(nodes)
	hear()
}
