package node

import (
	"context"
	"log/slog"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/maintain"
	"coppice.dev/coppice/internal/support/wait"
)

// The bounds of rebuildPause.
const minRebuildPause, usualRebuildPause, maxRebuildPause = 200 * time.Millisecond, 10 * time.Second, 5 * time.Minute

// catchUp waits for this node's groups, and gets back the packs that it should have, so that another's
// disk can go (I8). It waits for those for as long as that is getting somewhere. If not, the node becomes ready and goes
// on trying, and the cluster's status says so.
func (n *node) catchUp(running context.Context) error {
	if !n.cfg.Roles.Has(cluster.RolePacks) || n.catalog.Newcomer() {
		n.endRefilling()
		if err := n.awaitGroups(running); err != nil {
			return err
		}
		return n.noteRebuilt()
	}
	rebuild := &maintain.ReplicaRebuild{
		Self: n.self, Wiped: n.wiped, Catalog: n.catalog, Refs: n.refs, RefDB: n.refDB, Disks: n.packNodes,
	}
	waiting, stopWaiting := context.WithCancel(running)
	groups, groupsCaughtUp := context.WithCancel(running)
	n.rebuild.Store(rebuild)
	n.background(func(ctx context.Context) {
		defer stopWaiting()
		// Members take a while to catch up, and the packs need only the others. But the rebuild's patience does
		// not begin until the groups are there, since without them a try may well get nowhere.
		if hasShards(n.catalog.State()) {
			_, _ = n.tryRebuild(ctx, rebuild) // If it fails, the node is still rebuilding.
		}
		n.endRefilling()
		if n.rebuild.Load() != nil {
			<-groups.Done()
			n.fetchPacks(ctx, rebuild, stopWaiting)
		}
	})
	err := n.awaitGroups(running)
	groupsCaughtUp()
	if err != nil {
		return err
	}
	n.front.await(catchingUp + " on its packs")
	<-waiting.Done()
	return running.Err()
}

// endRefilling lets workers repair what this node still lacks.
func (n *node) endRefilling() {
	if disk := n.disk.Load(); disk != nil {
		disk.SetRefilling(false)
	}
}

// stillRebuilding reports whether this node may have packs to fetch.
func (n *node) stillRebuilding() bool {
	return n.rebuild.Load() != nil || n.cfg.Roles.Has(cluster.RolePacks) && n.disk.Load() == nil
}

func (n *node) rebuildProgress() *cluster.RebuildProgress {
	if rebuild := n.rebuild.Load(); rebuild != nil {
		return new(rebuild.Progress())
	}
	return nil
}

// fetchPacks tries until this node lacks no pack. It calls stalled once the rebuild's patience has run out.
func (n *node) fetchPacks(ctx context.Context, rebuild *maintain.ReplicaRebuild, stalled func()) {
	var failingSince time.Time
	for pause := time.Duration(0); wait.For(ctx, pause); {
		began := time.Now()
		copied, err := n.tryRebuild(ctx, rebuild)
		if copied > 0 || failingSince.IsZero() {
			failingSince = time.Now()
		}
		if err == nil {
			return
		}
		failing := time.Since(failingSince)
		if failing > rebuild.Patience() && ctx.Err() == nil {
			slog.Info("this node may still lack packs, and will look again", "reason", err)
			stalled()
		}
		pause = rebuildPause(failing, time.Since(began))
	}
}

// tryRebuild makes one try, and notes it if this node then lacks no pack.
func (n *node) tryRebuild(ctx context.Context, rebuild *maintain.ReplicaRebuild) (copied int64, err error) {
	before := rebuild.Progress().Fetched
	err = rebuild.Run(ctx)
	copied = rebuild.Progress().Fetched - before
	if copied > 0 {
		slog.Info("fetched packs that this node lacked", "count", copied)
	}
	if err == nil {
		_ = n.noteRebuilt() // A mark that stays costs only a slower start.
		n.rebuild.Store(nil)
	}
	return copied, err
}

// rebuildPause is the rest between tries: a quarter of the time for which they have been failing. The cluster is not
// healthy until a try succeeds, so the rest grows long only if the last try was long too, as a scan of many refs is.
func rebuildPause(failing, lastTry time.Duration) time.Duration {
	return min(max(failing/4, minRebuildPause), max(4*lastTry, usualRebuildPause), maxRebuildPause)
}
