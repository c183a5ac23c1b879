package catalog

import (
	"context"
	"slices"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster"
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
