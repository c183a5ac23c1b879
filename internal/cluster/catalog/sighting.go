package catalog

import (
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
)

const methodSighting rpc.Method = "catalog.sighting"

// latestSighting returns the furthest that any running node has seen a group get, which no member within reach may know of.
// The latest copy of the catalog says that for its own group. Of a shard it has only the last recovery, so every node is asked.
func (a *Agent) latestSighting(ctx context.Context, latest *replica, g etcdgroup.Group) etcdgroup.Sighting {
	if g == etcdgroup.Catalog {
		return latest.sighting()
	}
	state := latest.State()
	seen := make([]etcdgroup.Sighting, len(state.Nodes))
	forEach(sortedNodes(state), func(i int, node cluster.Node) {
		ctx, cancel := context.WithTimeout(ctx, timeouts.LastChance)
		defer cancel()
		seen[i], _ = rpc.CallJSON[etcdgroup.Sighting](ctx, a.cfg.Client, node.Addr, methodSighting, g)
	})
	return slices.MaxFunc(append(seen, etcdgroup.SightingOfRecovery(state.Shards[g].RecoveryEpoch)), etcdgroup.Sighting.Compare)
}

// MayHaveForked reports whether a member of a shard, or one of some nodes, may have records that the shard has gone on without.
// So may a dead node. Its members are replaced after a while, but only an operator gives up what it has.
func (a *Agent) MayHaveForked(ctx context.Context, shard cluster.ShardID, nodes []cluster.NodeID) bool {
	state := a.State()
	var addrs []string
	for _, id := range nodes {
		addrs = append(addrs, state.Nodes[id].Addr)
	}
	for _, node := range deadRefNodes(state) {
		addrs = append(addrs, node.Addr)
	}
	return etcdgroup.MayHaveForked(ctx, a.cfg.Client, shard, a.plan(state, shard).Addrs(), addrs)
}

// deadRefNodes leaves out those that an operator has removed.
func deadRefNodes(state *cluster.State) []cluster.Node {
	return slices.DeleteFunc(state.Staying(cluster.RoleRefs), func(node cluster.Node) bool { return !node.Dead })
}

// adviseOnHeldOrphans says what MayHaveForked costs, and how to end that.
func adviseOnHeldOrphans(state *cluster.State, groups []GroupStatus) (advice []string) {
	isResumedShard := func(g GroupStatus) bool { return g.wasResumed && g.Name != etcdgroup.Name(etcdgroup.Catalog) }
	if !slices.ContainsFunc(groups, isResumedShard) {
		return nil
	}
	for _, node := range deadRefNodes(state) {
		advice = append(advice, fmt.Sprintf("%s may have pushes that a resume went on without, so packs that only it may name are kept. "+
			"If it is gone for good, run `coppice node remove %[1]s`.", node.Name))
	}
	return advice
}

// Witness has this node tell those who ask what it last saw of a shard.
func (a *Agent) Witness(lastSeen func(cluster.ShardID) etcdgroup.Sighting) {
	rpc.HandleJSON(a.cfg.Server, methodSighting, func(_ context.Context, shard cluster.ShardID) (etcdgroup.Sighting, error) {
		return lastSeen(shard), nil
	})
}

func (m *replica) sighting() etcdgroup.Sighting {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.MaxFunc([]etcdgroup.Sighting{m.seen, etcdgroup.SightingOfRecovery(m.head.LeaptIn)}, etcdgroup.Sighting.Compare)
}
