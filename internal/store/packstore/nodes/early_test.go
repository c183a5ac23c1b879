package nodes_test

import (
	"context"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
	"coppice.dev/coppice/internal/store/packstore/storetest"
)

// startShard returns nodes of which the first few are the members of the one shard.
func startShard(t *testing.T, zones string, members int) *nodestest.Cluster {
	c := start(t, zones, members)
	c.Update(func(state *cluster.State) {
		shard := cluster.Shard{ID: 1}
		for _, n := range c.Nodes[:members] {
			shard.Members = append(shard.Members, n.ID)
		}
		state.Shards = map[cluster.ShardID]cluster.Shard{shard.ID: shard}
		for slot := range state.Owners {
			state.Owners[slot] = shard.ID
		}
	})
	return c
}

func commitEarly(ctx context.Context, writer *nodestest.Node) (packstore.Location, packstore.Shortfall, error) {
	w := writer.Packs.Create(ctx, packstore.NewName(1, 7, 1))
	w.Write(storetest.Random(small))
	return packstore.CommitEarly(w)
}

func TestAnEarlyCommitIsNotDurableUntilASecondNodeHasSynced(t *testing.T) {
	c := startShard(t, "abc", 3)
	writer, second, third := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	second.Freeze()
	third.Freeze()
	at, lacking, err := commitEarly(t.Context(), writer)
	if err != nil || lacking == nil {
		t.Fatalf("with only its own copy, the writer gave %v and the shortfall %x", err, lacking)
	}
	// Any member may be the leader. The writer has a copy, and the second can see that one.
	for _, leader := range []*nodestest.Node{writer, second} {
		if leader.Packs.Await(t.Context(), lacking) == nil {
			t.Errorf("node %d took one copy for a quorum", leader.ID)
		}
	}

	second.Thaw()
	rpctest.Eventually(t, "a second copy", func() bool { return c.Packs.CopyTo(t.Context(), second.ID, at) == nil })
	for _, leader := range c.Nodes { // The third has no receipt, and must ask.
		rpctest.Eventually(t, "the leader sees it", func() bool { return leader.Packs.Await(t.Context(), lacking) == nil })
	}
}

func TestALeaderNeedsNoCallToSeeAPackDurable(t *testing.T) {
	c := startShard(t, "abc", 3)
	var lacking packstore.Shortfall
	rpctest.Eventually(t, "the writer's copy is synced first", func() bool {
		_, lacking, _ = commitEarly(t.Context(), c.Nodes[0])
		return lacking != nil
	})
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, leader := range c.Nodes {
		rpctest.Eventually(t, "a receipt", func() bool { return leader.Packs.Await(ended, lacking) == nil })
	}
}

func TestTwoCopiesAreTooFewInOneZoneOrOfFive(t *testing.T) {
	for zones, members := range map[string]int{"aabc": 3, "abcde": 5} {
		t.Run(zones, func(t *testing.T) {
			c := startShard(t, zones, members)
			for _, n := range c.Nodes[members:] { // or the writer would choose this one, for its zone
				n.Stop()
				rpctest.Eventually(t, "the writer misses it", func() bool {
					_, err := c.Nodes[0].Packs.Stat(t.Context(), n.ID, packstore.Name{})
					return err != nil && !c.Nodes[0].Calls.Healthy(n.Addr)
				})
			}
			for _, n := range c.Nodes[2:] {
				n.Freeze()
			}
			// The writer's own copy comes first if the second's is held back a little.
			c.Nodes[1].Freeze()
			time.AfterFunc(100*time.Millisecond, c.Nodes[1].Thaw)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, lacking, err := commitEarly(ctx, c.Nodes[0])
			if err == nil && (lacking == nil || c.Nodes[1].Packs.Await(ctx, lacking) == nil) {
				t.Error("the pack passed for durable")
			}
		})
	}
}
