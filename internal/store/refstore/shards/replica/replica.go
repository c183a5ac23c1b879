package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/batch"
	"github.com/maypok86/otter/v2"
)

// replica serves one shard from one run of its etcd member. A member that restarts or rejoins gets a new replica,
// so nothing cached here outlives the database that it came from.
type replica struct {
	id         cluster.ShardID
	member     Member
	etcd       *etcdgroup.Server
	pool       *conn.Pool
	recoveries Recoveries
	attacher   refstore.Attacher
	log        *slog.Logger

	// recoveryFence is set once this replica has told the catalog of its shard's recovery.
	recoveryFence atomic.Pointer[refstore.Fence]

	// reading is held by every snapshot, so that etcd does not close its database under one.
	reading sync.RWMutex
	open    bool

	// table is the latest that any snapshot has decoded.
	table     atomic.Pointer[proto.Table]
	lastTable atomic.Pointer[datedTable]
	// seenRev is the revision of a recent snapshot.
	seenRev atomic.Int64
	// stuckLocalReads counts the local reads that timed out and still wait for a snapshot.
	stuckLocalReads atomic.Int32

	// termCtx ends when the leader is lost, since what was proposed in its term may then be lost too.
	termCtx atomic.Pointer[context.Context]

	readCache readCache
	rangeLogs *otter.Cache[string, *rangeLog]
	derived   *derived
	writers   keyLocks
	commits   batch.Batcher[*proposal]
	pace      pace
	merges    mergeQueue
	// full is set once the database has more than fullBytes in use, and atLimit once it has more than limitBytes.
	full, atLimit         atomic.Bool
	fullBytes, limitBytes atomic.Int64
	// These are a ration's. rationing is held to use the maps.
	rationed  atomic.Bool
	rationing sync.Mutex
	paidAt    map[string]time.Time
	grown     map[string]int64
	weights   *weights
	// signature is the write to proto.WriterKey that goes with each commit, until one has been applied.
	signature atomic.Pointer[etcdgroup.Op]

	// scanning admits one page of a long scan at a time.
	scanning chan struct{}
	pins     pins
	// wake tells the tasks that there may be work.
	wake chan struct{}
	// feeds are by their consumers' names.
	feeds map[string]*feed
}

func newReplica(id cluster.ShardID, member Member, etcd *etcdgroup.Server, server *Server) *replica {
	r := &replica{
		id: id, member: member, etcd: etcd,
		pool: server.pool, recoveries: server.Recoveries, log: slog.With("shard", id),
		derived:   newDerived(etcd.Folder(), server.schema),
		attacher:  server.Attacher,
		rangeLogs: otter.Must(&otter.Options[string, *rangeLog]{MaximumSize: maxRangeLogs}),
		writers:   keyLocks{locks: map[refstore.Key]*keyLock{}},
		scanning:  make(chan struct{}, 1), wake: make(chan struct{}, 1), feeds: newFeeds(server.Consumers),
	}
	r.fullBytes.Store(etcdgroup.QuotaBytes / 4 * 3)
	r.limitBytes.Store(etcdgroup.QuotaBytes / 16 * 15)
	r.signature.Store(new(put(proto.WriterKey, proto.AddChecksum(proto.WriterKey, binary.BigEndian.AppendUint64(nil, rand.Uint64())))))
	r.merges.taken = map[refstore.Set]bool{}
	r.commits = batch.Batcher[*proposal]{
		MaxInFlight: batch.PipelineDepth, Plenty: plentyOfSwaps,
		MaxWaiting: maxShardWriters, MaxWeight: commitBytes, Start: batch.InBackground(r.commitWithMerges),
	}
	return r
}

// run keeps the replica open until ctx ends, or its etcd stops or is distrusted.
func (r *replica) run(ctx context.Context) {
	release, ok := r.etcd.KeepOpen()
	if !ok {
		return
	}
	defer release()

	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	r.setOpen(true)
	defer r.setOpen(false)
	background.Go(func() { r.trackLeader(ctx) })
	background.Go(func() { r.keepUp(ctx) })
	background.Go(func() { r.keepWeights(ctx) })
	background.Go(func() { r.keepTables(ctx) })
	r.awaitEnd(ctx)
	cancel()
	background.Wait()
}

func (r *replica) setOpen(open bool) {
	r.reading.Lock()
	defer r.reading.Unlock()
	r.open = open
}

func (r *replica) awaitEnd(ctx context.Context) {
	for changed := r.member.Changed(); r.member.Server() == r.etcd; changed = r.member.Changed() {
		select {
		case <-changed:
		case <-r.etcd.Stopping():
			return
		case <-ctx.Done():
			return
		}
	}
}

// trackLeader starts a new termCtx for each leader, and runs the background tasks while this member leads.
func (r *replica) trackLeader(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for ctx.Err() == nil {
		elected, leader := r.etcd.Elected(), r.etcd.LeaderID()
		termCtx, cancel := context.WithCancel(ctx)
		r.termCtx.Store(&termCtx)
		tasks.Go(func() { r.runTasks(termCtx) })
		for _, f := range r.feeds {
			tasks.Go(func() { r.runFeed(termCtx, f) })
		}
		// etcd tells of a new leader at once, and the member tells when there is none.
		for changed := r.member.Changed(); termCtx.Err() == nil && r.etcd.LeaderID() == leader; changed = r.member.Changed() {
			select {
			case <-elected:
				cancel()
			case <-changed:
			case <-ctx.Done():
			}
		}
		cancel()
	}
}

// Addr implements conn.Local.
func (r *replica) Addr() string { return r.etcd.Addr() }

func (r *replica) leads() bool { return r.etcd.Leads() }

// header is what the replica says of itself in a reply.
func (r *replica) header(cl proto.LeaderClaim) proto.Header {
	h := proto.Header{Leads: r.leads(), Claim: cl, Committed: proto.Entry(r.etcd.Sighting())}
	if t := r.table.Load(); t != nil {
		h.Epoch, h.Policy = t.Highest.Highest(), t.Highest.Policy
		h.Reached = proto.Place{Rev: r.seenRev.Load(), RecoveryEpoch: t.RecoveryEpoch}
	}
	return h
}

// explain turns an error into one that tells a client what to do next.
func (r *replica) explain(err error) error {
	switch {
	case errors.Is(err, etcdgroup.ErrCompacted):
		return proto.ErrCompacted
	case errors.Is(err, etcdgroup.ErrFutureRevision):
		return fmt.Errorf("%w: it is behind the member that began the scan", proto.ErrNotNow)
	case errors.Is(err, etcdgroup.ErrCorrupt):
		return fmt.Errorf("%w: %w", proto.ErrNotNow, err)
	case errors.Is(err, proto.ErrCorrupt):
		r.member.Distrust(err)
		return fmt.Errorf("%w: %w", proto.ErrNotNow, err)
	}
	return err
}
