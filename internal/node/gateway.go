package node

import (
	"context"
	"log/slog"
	"net"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/maintain"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/server/activity"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/server/console"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/forward"
	"coppice.dev/coppice/internal/service/mergequeue"
	"coppice.dev/coppice/internal/service/offload"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/packstore/s3"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
)

// quotasFile has what credentials have spent, on a node that may be the tally.
const quotasFile = "quotas.json"

func (n *node) startQuotas(context.Context) error {
	n.quotas = quota.NewMeter(n.catalog)
	n.quotas.Load(n.path(quotasFile))
	n.quotas.Serve(n.server)
	n.background(func(ctx context.Context) { n.quotas.Save(ctx, n.path(quotasFile)) })
	n.background(func(ctx context.Context) { n.quotas.Run(ctx, n.client) })
	return nil
}

// startGateway opens the node to clients. Every node serves the API and its metrics; only a gateway
// serves Git.
func (n *node) startGateway(ctx context.Context) error {
	compactions := maintain.NewCompactionRequester(n.client, n.catalog)
	n.objectDB.RequestCompaction = compactions.RequestCompaction
	n.background(compactions.Run)

	forwarder := &forward.Forwarder{Catalog: n.catalog, RefDB: n.refDB, Leaders: n.refs, Client: n.client, Server: n.server, Self: n.self}
	pusher := push.New(n.objectDB, push.Config{
		Limits: packfile.DefaultLimits, ScratchDir: n.path(scratchDir), Forwarder: forwarder, Violations: &n.violations,
	})
	serveSigners(n.server, n.checker().ConfirmSigner)
	n.lander = mergequeue.New(mergequeue.Config{
		Store: n.objectDB, Pusher: pusher, Catalog: n.catalog, Policy: n.catalog, Quotas: n.quotas, Client: n.client, Server: n.server,
		Self: n.self, DiskFailed: n.diskFailed,
	})
	n.lister.Store(advertise.New(n.objectDB, n.catalog, n.refs.Down))
	n.fetcher.Store(n.newFetcher())
	gw := gateway.New(gateway.Config{
		Quotas:          n.quotas,
		Tokens:          n.checker(),
		Catalog:         n.catalog.Catalog,
		Lister:          n.lister.Load(),
		Pusher:          pusher,
		RefDB:           n.refDB,
		ObjectDB:        n.objectDB,
		PublicURL:       n.cfg.PublicURL,
		ShardDown:       n.refs.Down,
		LateShards:      n.refs.LateShards,
		PolicyWatermark: n.refs.PolicyWatermark,
		Touch:           n.refs.Touch,
		DiskFailed:      n.diskFailed,
		Forwarder:       forwarder,
		Offloader:       n.startOffloader(),
		Lander:          n.lander,
		Fetcher:         n.fetcher.Load(),
		SlowRequest:     n.cfg.SlowRequest,
		Activity:        activity.New(n.catalog, n.client, n.server, &n.violations),
	})
	checker := fsck.New(n.objectDB, n.packNodes, n.catalog)
	checker.Replace, checker.ReadSmall, checker.MaxLag = n.packNodes.CopyTo, n.packNodes.ReadSmall, 10*time.Second
	handler := api.New(api.Config{
		Catalog: n.catalog.Catalog, Cluster: n.catalog, Gateway: gw, Checker: checker,
		Mender: mend.New(n.objectDB, n.path(scratchDir)), Disks: n.packNodes, Bucket: n.bucket.Load(),
		ObjectDB: n.objectDB, Watcher: n.refs, Draining: n.front.draining,
	})
	if n.cfg.Roles.Has(cluster.RoleGateway) {
		handler = gw.Handler(handler)
	}
	handler = console.Handler(handler) // It comes first, since the page of a file may end as any of Git's paths does.
	n.onStop(n.drain)
	if err := n.serveRepairsUntilMigrated(ctx, handler); err != nil {
		return err
	}
	n.front.handler.Store(&handler)
	if n.cfg.SSH == "" || !n.cfg.Roles.Has(cluster.RoleGateway) {
		return nil
	}
	return n.startSSH(gw)
}

// startOffloader returns nil on a node that serves no Git.
func (n *node) startOffloader() *offload.Offloader {
	if !n.cfg.Roles.Has(cluster.RoleGateway) {
		return nil
	}
	n.offloader.Config = offload.Config{
		Catalog: n.catalog, Client: n.client, Server: n.server, Self: n.cfg.Advertise,
		Ready: func() bool { return n.unready() == "" }, Load: admit.Cores.Load,
	}
	n.background(n.offloader.Run)
	return &n.offloader
}

func (n *node) startSSH(gw *gateway.Gateway) error {
	server := gw.NewSSHServer()
	listener, err := net.Listen("tcp", n.cfg.SSH)
	if err != nil {
		return badKey("ssh", "%w", err)
	}
	slog.Info("serving SSH", "addr", n.cfg.SSH, "host_key", server.Fingerprint())
	n.front.ssh = server
	go server.Serve(listener)
	return nil
}

// newFetcher also starts the upkeep of the bucket's downloads, if the fetcher is to link to those.
func (n *node) newFetcher() *fetch.Fetcher {
	config := fetch.Config{
		LinkKey:    func() []byte { return n.catalog.Keys().Links },
		PackOrigin: n.cfg.PackURL, ScratchDir: n.path(scratchDir), Closing: n.front.closing,
	}
	if !n.cfg.BucketLinks {
		return fetch.New(n.objectDB, config)
	}
	downloads := s3.NewDownloads(n.bucket.Load())
	config.Mirror = downloads
	fetcher := fetch.New(n.objectDB, config)
	n.background(func(ctx context.Context) { downloads.Run(ctx, fetcher.Dropped) })
	return fetcher
}

func (n *node) crowded() []string {
	if lister := n.lister.Load(); lister != nil {
		return lister.Crowded()
	}
	return nil
}

// attachLastPush is the Fetcher's, once there is one.
func (n *node) attachLastPush(ctx context.Context, e refstore.Entry, held string) []byte {
	if fetcher := n.fetcher.Load(); fetcher != nil {
		return fetcher.AttachLastPush(ctx, e, held)
	}
	return nil
}

// checker is shared by the gateway and the worker, so that both go by the same reading of an issuer's keys.
func (n *node) checker() *auth.Checker {
	if n.tokens.Load() == nil {
		n.tokens.CompareAndSwap(nil, auth.NewChecker(n.catalog.Catalog))
	}
	return n.tokens.Load()
}
