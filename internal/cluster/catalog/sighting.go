package catalog

import (
	"context"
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
