// Package node is the composition root of a Coppice process. It owns the configuration, the data folder and the
// node's identity, and wires the other packages together by the node's roles. To see how they fit, read live.
//
// Parts start from the bottom up, in the order of live, and stop in the opposite order. A node refuses a folder that
// is another node's or another cluster's, and says that it is ready only once its members of groups have caught up.
package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/maintain"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/mergequeue"
	"coppice.dev/coppice/internal/service/offload"
	"coppice.dev/coppice/internal/service/rules"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes"
	"coppice.dev/coppice/internal/store/packstore/s3"
	"coppice.dev/coppice/internal/store/refstore/shards"
	"coppice.dev/coppice/internal/store/refstore/shards/replica"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// catalogTimeout is how long a node that has a cached catalog waits for a fresh one before it serves.
	catalogTimeout = 3 * time.Second
	joinPause      = 100 * time.Millisecond
	readyPoll      = 10 * time.Millisecond
)

// catalogFile holds the cached copy of the catalog.
const catalogFile = "catalog"

// node is the parts of a process. Each is set by the step of live that starts it.
type node struct {
	cfg      *Config
	self     cluster.NodeID
	identity identity
	// foundFormat is the format of the folder's contents at the start, and format the one that it now requires.
	foundFormat int
	format      atomic.Int64
	// gate is set until the node knows that its cluster has stopped running an earlier release.
	gate *upgradeGate

	creds     *rpc.Credentials
	server    *rpc.Server
	client    *rpc.Client
	offloader offload.Offloader
	host      *etcdgroup.Host
	catalog   *catalog.Agent

	refs        *shards.Client
	shardServer atomic.Pointer[replica.Server]
	disk        atomic.Pointer[nodes.Disk]
	sideloads   *sideloads
	packNodes   *nodes.Client
	bucket      atomic.Pointer[s3.Bucket]
	packs       packstore.Store
	refDB       *refdb.DB
	objectDB    *objectdb.Store
	worker      atomic.Pointer[maintain.Worker]
	lister      atomic.Pointer[advertise.Lister]
	fetcher     atomic.Pointer[fetch.Fetcher]
	tokens      atomic.Pointer[auth.Checker]
	lander      *mergequeue.Lander
	violations  rules.Log
	quotas      *quota.Meter
	// reposOpened is closed once objectDB is set.
	reposOpened chan struct{}

	// wiped means that the pack store had to be made afresh, and empty that this process made it.
	wiped, empty bool
	// rebuild is set while it may lack packs.
	rebuild atomic.Pointer[maintain.ReplicaRebuild]

	// diskOwes is when the disk was asked for a write that it has yet to make, or nil.
	diskOwes atomic.Pointer[time.Time]

	front  *front
	joined chan struct{}
	ready  atomic.Bool
	// fail ends the process with an error, from any goroutine.
	fail  context.CancelCauseFunc
	stops []func()
	// closeDisk is called out of turn, once no other node's call can be using the disk.
	closeDisk func()
}

// Run is a node's whole life. When ctx ends it drains, and returns nil. After an error the process must exit, since parts may still run.
func Run(ctx context.Context, cfg *Config) error {
	for {
		// Every part of a node depends on who it is. One that was superseded goes no further while its successor answers.
		err := run(ctx, cfg)
		startsAgain := errors.Is(err, catalog.ErrStaleID) || errors.Is(err, rpc.ErrSuperseded) || errors.Is(err, rpc.ErrForgot)
		if !startsAgain {
			return err
		}
		slog.Warn("starting again", "reason", err)
		wait.For(ctx, joinPause)
	}
}

func run(ctx context.Context, cfg *Config) error {
	n := &node{cfg: cfg, joined: make(chan struct{}), sideloads: newSideloads(), reposOpened: make(chan struct{}), closeDisk: func() {}}
	running, fail := context.WithCancelCause(ctx)
	n.fail = fail
	return stopWithin(running, cfg.Drain+finishTimeout+closeTimeout, func() error { return n.live(ctx, running) })
}

// live starts the parts, and stops them when running ends. That is a failure unless ctx has ended too.
func (n *node) live(ctx, running context.Context) error {
	defer n.stop()
	for _, step := range []func(context.Context) error{
		n.lock, n.checkFolder, n.checkFormat, n.listen, n.connect, n.identify, n.startCatalog, n.startClock, n.startRefs, n.join,
		n.followFormat, n.openBucket, n.startPacks, n.openRepositories, n.startController, n.startQuotas, n.startWorker,
		n.awaitCatalog, n.startGateway, n.catchUp, n.compareClocks, n.serve,
	} {
		if err := step(running); err != nil {
			n.fail(err)
			break
		}
	}
	switch err := context.Cause(running); {
	case errors.Is(err, catalog.ErrRemoved):
		slog.Info("this node has been removed from the cluster, and stays out of it unless an administrator runs " +
			"`coppice node admit " + n.cfg.Name + "`")
	case ctx.Err() == nil:
		return err
	}
	return nil
}

// onStop adds to what is done when the node stops, ahead of all that was added before.
func (n *node) onStop(stop func()) { n.stops = append(n.stops, stop) }

func (n *node) stop() {
	for _, stop := range slices.Backward(n.stops) {
		stop()
	}
}

// background runs a job until its turn comes to stop.
func (n *node) background(job func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		job(ctx)
	}()
	n.onStop(func() { cancel(); <-done })
}

func (n *node) path(name string) string { return filepath.Join(n.cfg.Dir, name) }

func (n *node) lock(context.Context) error {
	lock, err := LockDir(n.cfg.Dir)
	if err != nil {
		return badKey("dir", "%w", err)
	}
	n.onStop(func() { lock.Close() })
	slog.Info("starting", "node", n.cfg.Name, "version", Version(), "roles", n.cfg.Roles, "addr", n.cfg.Advertise)
	return nil
}

// connect opens the port that other nodes call.
func (n *node) connect(ctx context.Context) (err error) {
	if n.creds, err = rpc.NewCredentials(n.cfg.Secret, n.cfg.secrets[1:]...); err != nil {
		return badKey("secret-file", "%w", err)
	}
	if err := n.creds.WatchGeneration(rpc.VMClock); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Info("this node cannot ask its hypervisor whether it was loaded from a snapshot", "error", err)
	}
	n.gate = n.findGate()
	if err := n.prove(); err != nil {
		return err
	}
	n.server = rpc.NewServer(n.creds)
	n.client = rpc.NewClient(n.creds, n.cfg.Advertise, n.server)
	timeouts.FollowStrain(n.client.Strain)
	n.onStop(n.client.Close)
	n.onStop(func() { n.closeDisk() })
	n.onStop(n.server.Close)
	n.background(n.yieldAddress)
	n.background(n.watchCores)
	n.background(func(ctx context.Context) {
		if err := admit.Cores.Run(ctx); err != nil {
			n.fail(fmt.Errorf("pacing clients: %w", err))
		}
	})
	if err := n.checkAddress(ctx); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", n.cfg.Listen)
	if err != nil {
		return badKey("listen", "%w", err)
	}
	go func() {
		if err := n.server.Serve(listener); err != nil {
			n.fail(fmt.Errorf("serving other nodes: %w", err))
		}
	}()
	if err := n.migrateFolder(ctx); err != nil {
		return err
	}
	n.background(n.timeDisk)
	return nil
}

func (n *node) startCatalog(context.Context) (err error) {
	cfg := n.cfg
	if n.host, err = etcdgroup.NewHost(n.path("groups"), cfg.Advertise, n.creds, n.server, n.client); err != nil {
		return err
	}
	n.host.Sideloads, n.host.Fail, n.host.DiskFailed = n.sideloads, n.fail, n.diskFailed
	n.host.NameWrite, n.host.Load = nameWrite, &n.offloader
	n.onStop(n.host.Close)
	n.onStop(n.sideloads.abandon)
	n.catalog, err = catalog.Open(catalog.Config{
		Self:    cluster.Node{Name: cfg.Name, Zone: cfg.Zone, Roles: cfg.Roles, Addr: cfg.Advertise, URL: cfg.PublicURL},
		Cluster: n.identity.Cluster, Founding: n.identity.Founding,
		Peers: cfg.seeds(), Expect: cfg.Expect, AllowOneReplica: cfg.AllowOneReplica, Flags: cfg.Settings(),
		Secrets: cfg.secrets, Rotating: cfg.rotating(),
		Version: Version(), Ready: n.ready.Load, Rebuilding: n.stillRebuilding, Rebuild: n.rebuildProgress, Disk: n.diskUsage,
		Stopping: n.front.stopping, Progress: n.checkProgress, Store: n.storeReport, DiskFailed: n.diskFailed, FolderFormat: n.folderFormat, Crowded: n.crowded,
		CachePath: n.path(catalogFile), Host: n.host, Server: n.server, Client: n.client,
	})
	if err == nil {
		n.background(n.catalog.Run)
	}
	return err
}

func (n *node) startClock(context.Context) error {
	n.background(clock.Start(n.cfg.Advertise, n.catalog, n.client, n.server).Run)
	return nil
}

// compareClocks keeps the first requests from being stamped by this node's clock alone. One that reaches no other can store nothing.
func (n *node) compareClocks(ctx context.Context) error {
	_, _, _ = clock.Stamp(ctx, 0)
	return nil
}

// join finds out which node this is. One that has a cached catalog knows, and joins in the background.
func (n *node) join(ctx context.Context) error {
	n.front.awaited.Store(new(n.describeCatalogWait))
	n.background(func(ctx context.Context) {
		for ctx.Err() == nil {
			switch err := n.catalog.Join(ctx); {
			case err == nil:
				n.front.await(catchingUp)
				close(n.joined)
				return
			case !errors.Is(err, catalog.ErrUnavailable):
				n.fail(err)
				return
			}
			if err := n.checkRelease(ctx); err != nil {
				n.fail(err)
				return
			}
			slog.Info("waiting for the catalog group", "peers", n.cfg.Peers,
				"advertise", n.cfg.Advertise, "founder", n.cfg.founder())
			time.Sleep(joinPause)
		}
	})
	for {
		changed := n.catalog.Changed()
		self, ok := n.catalog.Self()
		// The catalog is about to refuse that. Meanwhile its members must not be told that it never had a pack.
		givesUpPacks := self.Roles.Has(cluster.RolePacks) && !n.cfg.Roles.Has(cluster.RolePacks)
		if ok && !givesUpPacks {
			n.self = self.ID
			return n.assume(identity{Cluster: n.identity.Cluster, Name: self.Name, Addr: self.Addr})
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// describeCatalogWait says why a node that knows its cluster has not joined it yet.
func (n *node) describeCatalogWait() string {
	reason := "it is waiting for the catalog group, whose members are down, out of reach or still starting"
	for _, addr := range n.cfg.otherPeers() {
		if err := n.client.Misconfiguration(addr); errors.Is(err, rpc.ErrWrongSecret) {
			reason += fmt.Sprintf("; %s: %v", addr, err)
		}
	}
	return reason
}

// awaitCatalog keeps clients from an old copy of the tokens and policy, if a fresh one can be had.
func (n *node) awaitCatalog(ctx context.Context) error {
	select {
	case <-n.joined:
	case <-time.After(catalogTimeout):
		slog.Warn("the catalog group does not answer; serving from the cached catalog")
	case <-ctx.Done():
	}
	return ctx.Err()
}

// awaitGroups waits until pushes can be served, and every member on this node has caught up. So a
// rolling restart that waits for each node to be ready never costs a group its quorum.
func (n *node) awaitGroups(ctx context.Context) error {
	for !hasShards(n.catalog.State()) || len(n.catalog.Behind()) > 0 {
		if !wait.For(ctx, readyPoll) {
			return ctx.Err()
		}
	}
	return ctx.Err()
}

func hasShards(s *cluster.State) bool {
	return !slices.ContainsFunc(s.Owners[:], func(id cluster.ShardID) bool { return !s.Shards[id].Founded })
}

// serve says that the node is ready, and returns when the node should stop.
func (n *node) serve(ctx context.Context) error {
	n.ready.Store(true)
	slog.Info("ready", "id", n.self, "url", n.cfg.PublicURL)
	for {
		changed := n.catalog.Changed()
		if err := n.catalog.CheckID(n.self); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
