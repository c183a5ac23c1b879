package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/maintain"
	"coppice.dev/coppice/internal/maintain/migrate"
	"coppice.dev/coppice/internal/maintain/names"
	"coppice.dev/coppice/internal/repo/encoded"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/mergequeue"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/webhook"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes"
	"coppice.dev/coppice/internal/store/packstore/relay"
	"coppice.dev/coppice/internal/store/packstore/s3"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards"
	"coppice.dev/coppice/internal/store/refstore/shards/replica"
	"coppice.dev/coppice/internal/store/refstore/shards/tables"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/durable"
)

// scratchDir is the folder for files that need not outlive the process.
const scratchDir = "scratch"

// startRefs serves whichever shards the catalog places here. A node that has given up the refs role
// still does, until others have taken them over.
func (n *node) startRefs(context.Context) error {
	n.refs = shards.NewClient(n.client, n.catalog)
	n.refs.Allowance = &n.client.Allowance
	n.refs.ServeRelays(n.server)
	n.startWitness()
	server := replica.NewServer(n.server, n.refs.Pool, tables.Schema{
		Labels: owners.Labels, Holdings: refdb.Holdings, Roots: objectdb.RootReader(n.awaitObjectDB),
	})
	server.Recoveries, server.Attacher = n.catalog, n.attachLastPush
	server.Consumers = []refstore.Consumer{{Name: webhook.Consumer, Take: n.enqueueEvents}}
	n.shardServer.Store(server)
	n.background(func(ctx context.Context) {
		var serving sync.WaitGroup
		defer serving.Wait()
		n.catalog.HostShards(ctx, func(member *etcdgroup.Member) {
			serving.Go(func() { server.Run(ctx, member.Group(), member) })
		})
	})
	return nil
}

// awaitObjectDB is for the work of a shard's member, which may run before the node can read a pack.
func (n *node) awaitObjectDB(ctx context.Context) (*objectdb.Store, error) {
	select {
	case <-n.reposOpened:
		return n.objectDB, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// enqueueEvents goes by a catalog that has every webhook whose adding was acknowledged, since the shards have been told of that.
func (n *node) enqueueEvents(ctx context.Context, batch refstore.Batch) error {
	if _, err := n.awaitObjectDB(ctx); err != nil {
		return err
	}
	state, err := n.catalog.Reach(ctx, max(batch.Policy, n.refs.PolicyWatermark()))
	if err != nil {
		return err
	}
	return webhook.Enqueue(ctx, n.refDB, state, batch)
}

// openBucket follows the cluster's setting, which may be empty now and be set later.
func (n *node) openBucket(context.Context) error {
	bucket := s3.NewBucket(n.catalog)
	n.bucket.Store(bucket)
	n.background(bucket.Run)
	return nil
}

// storeReport is this node's part of what the cluster's status says of the bucket, lost packs and background work.
func (n *node) storeReport() (report catalog.StoreReport) {
	if bucket := n.bucket.Load(); bucket != nil {
		if err := bucket.Problem(); err != nil && !errors.Is(err, s3.ErrNone) {
			report.BucketProblem = err.Error()
		} else if err := bucket.BadWrite(); err != nil {
			report.BucketProblem = err.Error()
		}
	}
	if worker := n.worker.Load(); worker != nil {
		report.LostPacks, report.LostIn = worker.LostPacks()
		report.BytesToMove, report.CopiesBehind = worker.BytesToMove(), worker.CopiesBehind()
		report.Forfeits = worker.Forfeits()
	}
	if server := n.shardServer.Load(); server != nil {
		report.Reindexing, report.FullShards = server.Building(), server.FullShards()
	}
	report.Failing = background.Failing()
	return report
}

// startPacks reaches the cluster's packs, and on a pack node keeps a share of those and of the cache.
func (n *node) startPacks(context.Context) error {
	n.packNodes = nodes.NewClient(n.client, n.catalog, n.self)
	if n.cfg.Roles.Has(cluster.RolePacks) {
		if err := n.noteWiped(); err != nil {
			return fmt.Errorf("checking the pack store: %w", err)
		}
		disk, err := nodes.OpenDisk(n.path("packs"))
		if err != nil {
			return fmt.Errorf("opening the pack store: %w", err)
		}
		if err := n.stampPacks(); err != nil {
			disk.Close()
			return fmt.Errorf("stamping the pack store: %w", err)
		}
		disk.Held = n.host.Held
		disk.SetRefilling(n.empty && !n.catalog.Newcomer())
		n.disk.Store(disk)
		nodes.Serve(n.server, disk, n.packNodes)
		cache.Serve(n.server)
		migrate.ServeOldIndex(n.server, disk.DB())
		n.closeDisk = func() { disk.Close() }
		n.background(func(ctx context.Context) {
			if n.awaitMigration(ctx) == nil {
				background.Note(ctx, "delete_old_index", migrate.DeleteOldIndex(ctx, disk.DB()))
			}
		})
	}
	tiers := packstore.Tiered{Nodes: n.packNodes, Bucket: n.bucket.Load()}
	relayed := &relay.Store{Store: tiers, Calls: n.client, Catalog: n.catalog, Self: n.self}
	packs, err := packstore.NewCache(relayed, packstore.CacheConfig{
		MemoryBytes: n.cfg.CacheMemoryMiB << 20 * 2 / 3, // The rest is for objects.
		Dir:         n.path("cache"), DiskBytes: n.cfg.CacheDiskMiB << 20, Self: n.self,
	})
	if err != nil {
		return fmt.Errorf("opening the cache: %w", err)
	}
	n.onStop(func() { packs.Close() })
	n.packs = packs
	n.sideloads.open(n.disk.Load(), packs, n.wiped)
	relay.Serve(n.server, packs)
	return nil
}

func (n *node) diskUsage() *cluster.DiskUsage {
	if disk := n.disk.Load(); disk != nil {
		if usage, err := disk.Usage(); err == nil {
			return &usage
		}
	}
	return nil
}

// openRepositories gives the records and packs their meaning.
func (n *node) openRepositories(context.Context) error {
	scratch := n.path(scratchDir)
	if err := errors.Join(durable.Empty(scratch), os.MkdirAll(scratch, 0o700)); err != nil {
		return fmt.Errorf("emptying the scratch folder: %w", err)
	}
	n.refDB = refdb.New(n.refs, cache.NewClient(n.client, n.catalog), n.catalog)
	n.objectDB = objectdb.NewStore(n.refDB, n.packs, n.cfg.CacheMemoryMiB<<20/3)
	n.objectDB.Keys = n.catalog.Keys
	n.objectDB.TakeShortcuts(encoded.New(scratch, n.cfg.CheckoutDiskMiB<<20))
	n.objectDB.ConfirmPack = n.packNodes.Confirm
	close(n.reposOpened)
	return nil
}

func (n *node) startWorker(context.Context) error {
	if n.cfg.Roles.Has(cluster.RoleWorker) {
		pusher := push.New(n.objectDB, push.Config{ScratchDir: n.path(scratchDir), Violations: &n.violations})
		worker := maintain.New(maintain.Config{
			Self: n.self, Catalog: n.catalog, Edit: n.catalog.Update, Attest: n.catalog.Attest, Calls: n.client, Refs: n.refs, ObjectDB: n.objectDB,
			Queues: mergequeue.New(mergequeue.Config{
				Store: n.objectDB, Pusher: pusher, Catalog: n.catalog, Policy: n.catalog, Quotas: n.quotas,
				ConfirmSigner: signers{n.client, n.catalog, n.checker().ConfirmSigner}.confirm,
			}),
			Disks: n.packNodes, Bucket: n.bucket.Load(), ScratchDir: n.path(scratchDir), ForgetRepo: n.catalog.ForgetRepo, Trouble: n.catalog.Trouble,
			MayHaveForked: n.catalog.MayHaveForked, AnyMayHaveForked: n.catalog.AnyMayHaveForked,
			RecountFleets: func(ctx context.Context) error {
				return migrate.RecountFleets(ctx, migrate.Stores{Catalog: n.catalog.Catalog, Refs: n.refs})
			},
			Webhooks: &webhook.Service{
				Store: n.objectDB, Refs: n.refs, Catalog: n.catalog, RoomBytes: webhook.UsualRoomBytes, Calls: n.client, Self: n.self,
			},
		})
		webhook.ServeRelay(n.server)
		n.worker.Store(worker)
		n.background(func(ctx context.Context) {
			if n.awaitMigration(ctx) == nil {
				worker.Run(ctx, n.server)
			}
		})
	}
	return nil
}

func (n *node) checkProgress() cluster.CheckProgress {
	if worker := n.worker.Load(); worker != nil {
		return worker.CheckProgress()
	}
	return cluster.CheckProgress{}
}

// startController stands by to control the cluster, should this node come to lead the catalog group.
func (n *node) startController(context.Context) error {
	repairer := names.Repairer{Store: n.objectDB, Pusher: push.New(n.objectDB, push.Config{ScratchDir: n.path(scratchDir)}), Catalog: n.catalog}
	storage := catalog.Storage{
		Migrate: n.migrateCluster,
		Balance: n.refs.Balance, Drained: maintain.NewDrains(n.refs, n.refDB, n.packNodes, n.catalog).Drained,
		Fence:       func(ctx context.Context, epoch cluster.Epoch) error { return maintain.FenceWriters(ctx, n.refs, epoch) },
		RepairNames: repairer.Repair,
	}
	n.background(func(ctx context.Context) { n.catalog.Control(ctx, storage) })
	return nil
}
