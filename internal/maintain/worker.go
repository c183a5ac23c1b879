package maintain

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/service/mergequeue"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/webhook"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/keylock"
)

// Disks is the copies that pack nodes hold. *nodes.Client is one.
type Disks interface {
	List(ctx context.Context, id cluster.NodeID, slots []cluster.Slot, after packstore.Name, limit int) (
		[]nodes.Copy, error)
	Stat(ctx context.Context, id cluster.NodeID, names ...packstore.Name) ([]nodes.Copy, error)
	DeleteOn(ctx context.Context, id cluster.NodeID, names ...packstore.Name) error
	CopyTo(ctx context.Context, id cluster.NodeID, at packstore.Location) error
	CopyAll(ctx context.Context, id cluster.NodeID, packs []packstore.Location) []bool
	Spares(ctx context.Context, at packstore.Location, holders []cluster.NodeID) []cluster.NodeID
	Usage(ctx context.Context, ids []cluster.NodeID) map[cluster.NodeID]cluster.DiskUsage
	Shed(ctx context.Context, id cluster.NodeID, at packstore.Location) error
}

// Bucket is where aged packs go. *s3.Bucket is one.
type Bucket interface {
	packstore.Store
	List(ctx context.Context, slot cluster.Slot, after packstore.Name, limit int) ([]packstore.Location, error)
	AbortStale(ctx context.Context, stale func(packstore.Name) bool) (aborted int, err error)
	// Problem returns why packs cannot go there just now. Renew raises the serial number of the bucket marker.
	Problem() error
	Renew(ctx context.Context) error
}

// Config is what a Worker works on.
type Config struct {
	Self    cluster.NodeID
	Catalog cluster.Catalog
	// Edit changes the catalog, to begin a redundancy check, and Attest records what one has shown.
	Edit   func(context.Context, func(*cluster.State) error) error
	Attest func(context.Context, cluster.Attestation) error
	// ForgetRepo takes a repository out of the catalog, once it has been purged.
	ForgetRepo func(context.Context, cluster.RepoID) error
	Calls      *rpc.Client
	Refs       refstore.Store
	// ObjectDB's pack store must read and delete packs wherever they are.
	ObjectDB *objectdb.Store
	Disks    Disks
	// Bucket may be nil.
	Bucket Bucket
	// Queues, if not nil, runs the queues of the branches that require checks.
	Queues *mergequeue.Lander
	// Webhooks, if not nil, sends their events.
	Webhooks *webhook.Service
	// MayHaveForked, if not nil, reports whether a shard's members or some other nodes may have records that the shard lacks.
	MayHaveForked func(context.Context, cluster.ShardID, []cluster.NodeID) bool
	// AnyMayHaveForked, if not nil, reports that of every shard and the catalog group.
	AnyMayHaveForked func(context.Context) bool
	// RecountFleets, if not nil, mends the credentials that an earlier release declared as fleets'.
	RecountFleets func(context.Context) error
	// Trouble, if not nil, says why this node is of no use just now, or nothing.
	Trouble func() string
	// ScratchDir is for files that have no name.
	ScratchDir string
}

// Worker does one node's share of the background work.
type Worker struct {
	Config
	// Lines wait in a queue for each kind of rewrite, so that slow ones never hold up quick ones.
	small, large, cold, bulk, snapshots *rewriteQueue
	coldPace                            *rate.Limiter
	// resting holds the lines whose snapshots have just been renewed.
	resting keylock.Locks[lineKey]
	// repairers and movers are the sets of those at work here.
	repairers, movers sync.Map
	released          released
	// room is set while this worker is the cluster's owner.
	room atomic.Pointer[roomMaker]
	// readingBack holds the packs that are being read back.
	readingBack keylock.Locks[packstore.Name]
	// lost holds, for each shard whose maintenance this worker owns, the totals that say what is lost.
	lost sync.Map
	// forkedBy holds, for each shard that may have forked, an epoch that is no earlier than the fork.
	forkedBy sync.Map
	// copiesRenewed is, while this worker is the cluster's owner, the State under which it last renewed every standby copy.
	copiesRenewed atomic.Pointer[cluster.State]
	// rebuilding holds the lines of refs that pusher is to give new ones.
	rebuilding *queue
	pusher     *push.Pusher
	notifier   *owners.Notifier
	minZones   cluster.Memo[int]
	workerSet  cluster.Memo[workerSet]
}

// New returns a Worker that does nothing until Run.
func New(config Config) *Worker {
	w := &Worker{Config: config, rebuilding: newQueue("rebuild")}
	w.pusher = push.New(config.ObjectDB, push.Config{ScratchDir: config.ScratchDir})
	w.notifier = owners.NewNotifier(config.ObjectDB.RefDB)
	w.small = newRewriteQueue("small", smallCompactors, w.smallTask)
	w.large = newRewriteQueue("large", largeCompactors, w.largeTask)
	w.cold = newRewriteQueue("cold", coldRewriters, w.coldTask)
	w.coldPace = rate.NewLimiter(coldPerSecond, coldPerSecond)
	w.bulk = newRewriteQueue("bulk", bulkRewriters, w.bulkTask)
	w.snapshots = newRewriteQueue("snapshot", snapshotters, w.snapshotTask)
	return w
}

// Run works until ctx ends. It takes other nodes' calls from server.
func (w *Worker) Run(ctx context.Context, server *rpc.Server) {
	server.Handle(methodCompact, w.compactionRequested)
	rpc.HandleJSON(server, methodCollect, w.collect)
	w.answerPings(ctx, server)
	var running sync.WaitGroup
	for _, q := range w.rewriteQueues() {
		running.Go(func() { q.serve(ctx, q.width, func(key lineKey) bool { return w.tend(ctx, q, key) }) })
	}
	running.Go(func() { w.rebuilding.serve(ctx, rebuilders, func(key lineKey) bool { return w.rebuild(ctx, key) }) })
	running.Go(func() { w.repeat(ctx, "sweep", w.sweep) })
	w.runElections(ctx)
	running.Wait()
}

// LostPacks returns how many packs are known to be lost, in the shards that this worker looks after, and some of their repositories.
func (w *Worker) LostPacks() (n int, in []cluster.RepoID) {
	for _, last := range w.lost.Range {
		t := last.(totals)
		n, in = n+t.lostPacks, withRepos(in, t.lostIn...)
	}
	return n, in
}

func (w *Worker) pace() pace { return pace{w.Catalog.State().Grace} }

// repo returns nil for a repository that this node has not heard of yet.
func (w *Worker) repo(id cluster.RepoID) *cluster.Repo { return w.Catalog.State().RepoByID(id) }

// note records how a task ended. Nothing more is needed, as a later round finds whatever is left.
func note(ctx context.Context, task string, err error) { noteOf(ctx, task, "", err) }

// noteOf is note for a task on one ref.
func noteOf(ctx context.Context, task, ref string, err error) {
	outcome := "failed"
	switch {
	case ctx.Err() != nil:
		return
	case err == nil:
		outcome = "done"
	case overtaken(err):
		outcome, err = "overtaken", nil
	}
	tasks.WithLabelValues(task, outcome).Inc()
	background.NoteOf(ctx, task, ref, err)
}
