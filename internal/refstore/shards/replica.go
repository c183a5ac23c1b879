package shards

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/refstore"
)

// barrierTimeout is how long a member waits for a quorum before it says that it has none. It
// outlasts an election.
const barrierTimeout = time.Second

// replica serves one shard from one run of its etcd member.
type replica struct {
	id     cluster.ShardID
	member Member
	etcd   *etcdserver.EtcdServer
	client *Client
	log    *slog.Logger

	// reading is held by every view, so that etcd does not close its database under one.
	reading sync.RWMutex
	open    bool

	// table is the latest that any view has decoded.
	table atomic.Pointer[table]

	// reign ends when another leader is known, for what was proposed before may then be lost.
	reign atomic.Pointer[context.Context]

	writers keyQueues
	commits batcher[*plan]
	full    atomic.Bool

	// scanning admits one page of a long scan at a time.
	scanning chan struct{}
	pins     pins
	census   census
	// wake tells the chores that there may be work.
	wake chan struct{}
}

func newReplica(id cluster.ShardID, member Member, etcd *etcdserver.EtcdServer, client *Client) *replica {
	r := &replica{
		id: id, member: member, etcd: etcd, client: client, log: slog.With("shard", id),
		writers:  keyQueues{queues: map[refstore.Key]*keyQueue{}},
		scanning: make(chan struct{}, 1), wake: make(chan struct{}, 1),
	}
	r.commits = batcher[*plan]{
		lanes: commitLanes, maxWaiting: maxShardWriters, maxWeight: commitBytes, work: r.commit,
	}
	return r
}

// run keeps the replica open until ctx ends, or its etcd stops or is distrusted.
func (r *replica) run(ctx context.Context) {
	// etcd waits for an attached goroutine before it closes, and starts none once it is stopping.
	start, done := make(chan struct{}), make(chan struct{})
	defer close(done)
	r.etcd.GoAttach(func() { close(start); <-done })
	select {
	case <-start:
	case <-r.etcd.StoppingNotify():
		return
	}

	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	background.Go(func() { r.trackLeader(ctx) })
	background.Go(func() { r.keepUp(ctx) })
	r.setOpen(true)
	r.awaitEnd(ctx)
	cancel()
	r.setOpen(false)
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
		case <-r.etcd.StoppingNotify():
			return
		case <-ctx.Done():
			return
		}
	}
}

// trackLeader starts a reign for each leader, and runs the chores during this member's own.
func (r *replica) trackLeader(ctx context.Context) {
	var chores sync.WaitGroup
	defer chores.Wait()
	for ctx.Err() == nil {
		changed := r.etcd.LeaderChangedNotify()
		reign, cancel := context.WithCancel(ctx)
		r.reign.Store(&reign)
		chores.Go(func() { r.doChores(reign) })
		select {
		case <-changed:
		case <-ctx.Done():
		}
		cancel()
	}
}

func (r *replica) leads() bool { return r.etcd.Leader() == r.etcd.MemberID() }

func (r *replica) heading() heading {
	h := heading{leads: r.leads()}
	if t := r.table.Load(); t != nil {
		h.epoch = t.highest
	}
	return h
}

// barrier returns once this member has applied every write that was acknowledged before the call
// (I4). etcd shares one round of heartbeats among all who are waiting.
func (r *replica) barrier(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	for {
		err := r.etcd.LinearizableReadNotify(ctx)
		if err == nil {
			return nil
		}
		if !errors.Is(err, etcderrors.ErrLeaderChanged) {
			return fmt.Errorf("%w: it cannot reach a quorum", errNotNow)
		}
	}
}

// explain turns an error into one that tells a client what to do next.
func (r *replica) explain(err error) error {
	switch {
	case errors.Is(err, mvcc.ErrCompacted):
		return errCompacted
	case errors.Is(err, errCorrupt):
		r.member.Distrust(err)
		return fmt.Errorf("%w: %w", errNotNow, err)
	}
	return err
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
