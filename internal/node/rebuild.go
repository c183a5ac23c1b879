package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/maintain"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// rebuildBudget is how long a node that still has its disk puts off being ready, to look for packs that
	// it missed. That takes a scan of every record, which a rolling restart of a large cluster cannot wait for.
	rebuildBudget = 10 * time.Second
	// It waits a little for a shard or a node that is down, as when all start at once; longer, if it is empty.
	rebuildTimeout = 3 * time.Second
	wipedTimeout   = 20 * time.Second
	// Between tries it rests for a quarter of the time that they have been failing, within these bounds.
	minRebuildPause, maxRebuildPause = 200 * time.Millisecond, 5 * time.Minute

	// wipedMark is a file that is there from before an empty pack store is made until it has been rebuilt.
	wipedMark = "wiped"
)

// noteWiped finds out whether the pack store is empty, or was and has not been rebuilt since.
func (n *node) noteWiped() error {
	if _, err := os.Stat(n.path("packs")); err != nil {
		// A new pack store syncs this folder.
		if err := os.WriteFile(n.path(wipedMark), nil, 0o600); err != nil {
			return err
		}
	}
	_, err := os.Stat(n.path(wipedMark))
	n.wiped = !errors.Is(err, fs.ErrNotExist)
	return nil
}

// rebuild gets back the packs and index entries that this node should have, so that another's disk can go. If the
// node is ready before it has every pack, it goes on, and the cluster's status says so.
func (n *node) rebuild(running context.Context) error {
	if !n.cfg.Roles.Has(cluster.RolePacks) || n.catalog.Newcomer() {
		return os.RemoveAll(n.path(wipedMark))
	}
	ctx, timeout := running, wipedTimeout
	if !n.wiped {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(running, rebuildBudget)
		defer cancel()
		timeout = rebuildTimeout
	}
	waiting, stopWaiting := context.WithCancel(ctx)
	n.rebuilding.Store(true)
	n.background(func(ctx context.Context) {
		defer stopWaiting()
		n.fetchPacks(ctx, timeout, stopWaiting)
	})
	<-waiting.Done()
	n.indexServer.Load().AwaitReady(ctx, timeout) // The index of commits is slow to rebuild.
	return running.Err()
}

// stillRebuilding reports whether this node may have packs to fetch, or index entries to fetch or to hand on.
func (n *node) stillRebuilding() bool {
	entries := n.indexServer.Load()
	return n.rebuilding.Load() || n.cfg.Roles.Has(cluster.RolePacks) && (entries == nil || !entries.Drained())
}

// fetchPacks tries until this node lacks no pack. It calls stalled once it has got nowhere for the timeout.
func (n *node) fetchPacks(ctx context.Context, timeout time.Duration, stalled func()) {
	rebuild := maintain.ReplicaRebuild{
		Self: n.self, Wiped: n.wiped, Catalog: n.catalog, Refs: n.refs, RefDB: n.refDB, Disks: n.packNodes,
	}
	var failingSince time.Time
	for pause := time.Duration(0); wait.For(ctx, pause); {
		copied, err := rebuild.Run(ctx)
		if copied > 0 || failingSince.IsZero() {
			failingSince = time.Now()
		}
		if copied > 0 {
			slog.Info("fetched packs that this node lacked", "count", copied)
		}
		if err == nil {
			_ = os.Remove(n.path(wipedMark)) // A mark that stays costs only a slower start.
			n.rebuilding.Store(false)
			return
		}
		failing := time.Since(failingSince)
		if failing > timeout && ctx.Err() == nil {
			slog.Info("this node may still lack packs, and will look again", "reason", err)
			stalled()
		}
		pause = min(max(failing/4, minRebuildPause), maxRebuildPause)
	}
}
