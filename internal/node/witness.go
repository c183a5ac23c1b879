package node

import (
	"context"
	"maps"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	sightingsFile       = "sightings"
	storeSightingsEvery = time.Second
)

// startWitness has the node remember how far it has seen each shard get, so that no one resumes members that have less.
func (n *node) startWitness() {
	before := etcdgroup.ReadSightings(n.path(sightingsFile))
	lastSeen := func(shard cluster.ShardID) etcdgroup.Sighting {
		if seen := n.refs.Pool.Shard(shard).LastSeen(); seen != nil {
			return etcdgroup.Sighting(seen.Committed)
		}
		return before[shard]
	}
	n.catalog.Witness(lastSeen)
	n.background(func(ctx context.Context) {
		for stored := before; wait.Beat(ctx, storeSightingsEvery); {
			latest := etcdgroup.Sightings{}
			for shard := range n.catalog.State().Shards {
				latest[shard] = lastSeen(shard)
			}
			if len(latest) > 0 && !maps.Equal(latest, stored) && n.storeSightings(ctx, latest) {
				stored = latest
			}
		}
	})
}

// storeSightings lets the node stop though its disk hangs.
func (n *node) storeSightings(ctx context.Context, latest etcdgroup.Sightings) (stored bool) {
	written := make(chan error, 1)
	go func() { written <- latest.Write(n.path(sightingsFile)) }()
	select {
	case err := <-written:
		background.Note(ctx, "store_sightings", err)
		return err == nil
	case <-ctx.Done():
		return false
	}
}
