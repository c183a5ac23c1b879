package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/maintain/migrate"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	formatPoll = 500 * time.Millisecond

	runClustersRelease = "run the release that the cluster runs"
)

// checkFormat finds out which format the folder's contents are in, and refuses one that a later release has claimed.
func (n *node) checkFormat(context.Context) error {
	formats, err := migrate.Marks(n.cfg.Dir)
	if err != nil {
		return badKey("dir", "%w", err)
	}
	switch {
	case n.identity.Cluster != "":
		formats = append(formats, n.identity.Format)
	case !slices.ContainsFunc([]string{catalogFile, "groups", "packs"}, n.hasData):
		n.identity, formats = identity{}, []int{cluster.OldestServedFormat}
	case len(formats) == 0:
		formats = []int{0} // It has lost its identity, and only that format has no mark.
	}
	n.foundFormat = slices.Min(formats)
	n.format.Store(int64(max(slices.Max(formats), cluster.OldestServedFormat)))
	if n.folderFormat() > cluster.NewestFormat {
		return badKey("dir", "%s is in format %d, and has not been touched: this release reads formats up to %d, so run "+
			"the later release that wrote it", n.cfg.Dir, n.folderFormat(), cluster.NewestFormat)
	}
	return nil
}

func (n *node) folderFormat() int { return int(n.format.Load()) }

// migrateFolder is the first thing that changes the folder.
func (n *node) migrateFolder(ctx context.Context) error {
	err := n.refuseOlderCluster(ctx)
	if err == nil && n.gate != nil {
		err = n.gate.await(ctx)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("%w, so %s has not been touched: to upgrade to %s, stop every node, copy their folders, and then start each with it",
			err, n.cfg.Dir, cluster.ReleaseOf(cluster.NewestFormat))
	}
	defer func() { n.gate = nil }()
	n.front.await("it is migrating its folder")
	defer n.front.await(catchingUp)
	if err := migrate.Steps.Folder(n.cfg.Dir, n.foundFormat, n.folderFormat(), func() error { return n.assume(n.identity) }); err != nil {
		return badKey("dir", "%w", err)
	}
	return nil
}

// refuseOlderCluster fails if the node's cluster still runs a release that cannot run beside this one. Once a folder has
// been migrated, such a node is only kept apart, or one that was started by mistake would stop all the others.
func (n *node) refuseOlderCluster(ctx context.Context) error {
	if n.foundFormat < cluster.OldestServedFormat {
		return n.refuseRunningRelease(ctx, rpc.ErrOlderRelease)
	}
	if n.identity.Cluster != "" {
		return nil
	}
	poll := n.askPeers(ctx, timeouts.Probe)
	if errors.Is(poll.otherRelease, rpc.ErrOlderRelease) && len(countClusters(poll.answers)) == 0 {
		return poll.otherRelease
	}
	return nil
}

func refusedForRelease(addr string, peer rpc.Identity, reason error) error {
	return fmt.Errorf("%s runs %s: %w", addr, cluster.ReleaseOf(peer.NewestFormat), reason)
}

// refuseRunningRelease asks every node that this one knows of, and fails if one of its cluster is refused for that reason.
func (n *node) refuseRunningRelease(ctx context.Context, reason error) error {
	cached, _ := catalog.Cached(n.path(catalogFile)) // The peers will do if it cannot be read.
	addrs := n.cfg.otherPeers()
	for _, node := range cached.Nodes {
		addrs = append(addrs, node.Addr)
	}
	slices.Sort(addrs)
	ctx, cancel := context.WithTimeout(ctx, maxPatienceProbes*timeouts.Probe)
	defer cancel()
	asking, ctx := errgroup.WithContext(ctx)
	for _, addr := range slices.Compact(addrs) {
		asking.Go(func() error {
			peer, err := n.client.Identify(ctx, addr)
			if errors.Is(err, reason) && peer.Cluster == cmp.Or(n.identity.Cluster, peer.Cluster) {
				return refusedForRelease(addr, peer, reason)
			}
			return nil
		})
	}
	return asking.Wait()
}

// followFormat keeps the folder's format up with the cluster's, and stops a build that the cluster has left behind.
func (n *node) followFormat(ctx context.Context) error {
	if err := n.adoptFormat(ctx); err != nil {
		return err
	}
	n.background(func(ctx context.Context) {
		for wait.Beat(ctx, formatPoll) {
			if err := n.adoptFormat(ctx); err != nil {
				n.ready.Store(false)
				n.fail(err)
				return
			}
		}
	})
	return nil
}

// checkRelease fails if the cluster has left this build behind. With an old catalog or none, only other nodes' refusal shows that.
func (n *node) checkRelease(ctx context.Context) error {
	state := n.catalog.State()
	isNewer := func(addr string) bool { return errors.Is(n.client.Misconfiguration(addr), rpc.ErrNewerRelease) }
	if slices.ContainsFunc(slices.Concat(state.CatalogMembers, n.cfg.Peers), isNewer) {
		if err := n.refuseRunningRelease(ctx, rpc.ErrNewerRelease); err != nil {
			return fmt.Errorf("%w; %s", err, runClustersRelease)
		}
	}
	return nil
}

func (n *node) adoptFormat(ctx context.Context) error {
	if err := n.checkRelease(ctx); err != nil {
		return err
	}
	required := n.catalog.State().Version.Required()
	if required > cluster.NewestFormat {
		return fmt.Errorf("the cluster has been upgraded to format %d, which this release cannot read; %s", required, runClustersRelease)
	}
	if required <= n.folderFormat() {
		return nil
	}
	own := n.identity
	own.Format = required
	err := n.assume(own)
	if err == nil {
		n.format.Store(int64(required))
	}
	background.Note(ctx, "recording the format", err) // The upgrade waits for it, and the node can serve meanwhile.
	return nil
}

// migrateCluster is run by the controller.
func (n *node) migrateCluster(ctx context.Context, to int) error {
	stores := migrate.Stores{Catalog: n.catalog.Catalog, Refs: n.refs, Calls: n.client, ObjectDB: n.objectDB}
	return migrate.Steps.Cluster(ctx, stores, to)
}

// awaitMigration waits until the cluster is in a format that this build serves.
func (n *node) awaitMigration(ctx context.Context) error {
	for {
		changed := n.catalog.Changed()
		if n.catalog.State().Version.Serves() {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

const migrating = "its cluster is being migrated from an older release; see `coppice status`"

// repairPaths begin the requests with which an operator finds and mends whatever holds a migration up, such as a group
// that lost a disk while the nodes were stopped. None reads a repository.
var repairPaths = []string{"/api/v1/status", "/api/v1/nodes/", "/api/v1/groups/", "/api/v1/settings", "/api/v1/bucket/", "/metrics", "/debug/"}

// serveRepairsUntilMigrated is awaitMigration, and meanwhile lets only the repairPaths through to a handler.
func (n *node) serveRepairsUntilMigrated(ctx context.Context, handler http.Handler) error {
	if n.catalog.State().Version.Serves() {
		return nil
	}
	n.front.await(migrating)
	defer n.front.await(catchingUp)
	n.front.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slices.ContainsFunc(repairPaths, func(prefix string) bool { return strings.HasPrefix(r.URL.Path, prefix) }) {
			handler.ServeHTTP(w, r)
		} else {
			n.refuseWhileStarting(w)
		}
	}))))
	return n.awaitMigration(ctx)
}
