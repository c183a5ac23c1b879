package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// commitBytes closes a log entry. One more swap of the greatest size still fits etcd's limit.
	commitBytes = 256 << 10
	// An entry's sideloads may be sideloadedPerCommitByte times that.
	sideloadedPerCommitByte = 4
	// stepBytes is a generous guess at what a step takes besides its name and value.
	stepBytes = 128
	// maxShardWriters bounds the swaps that wait for a log entry (I7).
	maxShardWriters = 4096
	// answerGrace lets the answer to an entry that has been applied reach its proposer.
	answerGrace = 50 * time.Millisecond
)

// proposal is a swap that has passed its checks, and is on its way to the log.
type proposal struct {
	// txn checks that the keys are as those checks saw them, and writes.
	txn        *etcdgroup.PlainTxn
	sideload   refstore.Sideload
	bytes      int
	tableRev   int64
	generation uint32

	done  chan struct{}
	reply proto.SwapReply
	err   error
}

func (p *proposal) Weight() int { return p.bytes }

// commit makes one log entry of many swaps, each of which succeeds or fails alone. etcd decides all
// their conditions before it writes, which is sound because no two share a key.
func (r *replica) commit(proposals []*proposal) {
	proposals, sideloads, conditions := r.checkSideloads(proposals)
	if len(proposals) == 0 {
		return
	}
	tableRev, ops := proposals[0].tableRev, make([]etcdgroup.Op, 0, 1+len(proposals))
	if signature := r.signature.Load(); signature != nil {
		ops = append(ops, *signature)
	}
	first := len(ops)
	for _, p := range proposals {
		tableRev, ops = min(tableRev, p.tableRev), append(ops, etcdgroup.Op{Nested: p.txn})
	}
	began := time.Now()
	done, err := r.propose(&etcdgroup.PlainTxn{If: append(conditions, unchanged(proto.TableKey, tableRev)), Then: ops}, sideloads...)
	if first > 0 && done.Succeeded() {
		r.signature.Store(nil)
	}
	commitSeconds.Observe(time.Since(began).Seconds())
	commitSwaps.Observe(float64(len(proposals)))
	for i, p := range proposals {
		switch {
		case errors.Is(err, proto.ErrNotNow):
			p.err = err
		case errors.Is(err, refstore.ErrBusy):
			p.reply.Verdict = proto.Busy
		case err != nil:
			p.reply.Verdict = proto.Unknown
		case !done.Succeeded(), !done.NestedSucceeded(first + i):
			p.reply.Verdict = proto.Overtaken
		default:
			p.reply = proto.SwapReply{Verdict: proto.Applied, Version: proto.VersionAt(p.generation, done.Revision())}
		}
		close(p.done)
	}
}

// checkSideloads refuses the proposals whose sideloads the log would not bring to a quorum of their nodes. It returns the other proposals,
// their sideloads, and the conditions on which that is so.
func (r *replica) checkSideloads(proposals []*proposal) (rest []*proposal, sideloads []etcdgroup.Sideload, conditions []etcdgroup.Condition) {
	if !slices.ContainsFunc(proposals, func(p *proposal) bool { return p.sideload.Data != nil }) {
		return proposals, nil, nil
	}
	var sameMembers etcdgroup.Condition
	var members []string
	if r.withSnapshot(brief, 0, func(v snapshot) (err error) { sameMembers, err = v.txn.SameMembers(); return err }) == nil {
		conditions, members = []etcdgroup.Condition{sameMembers}, r.etcd.InStep()
	}
	state := r.pool.Catalog.State()
	isStranger := func(id cluster.NodeID) bool { return !slices.Contains(members, state.Nodes[id].Addr) }
	areTheMembers := func(nodes []cluster.NodeID) bool {
		return len(nodes) == len(members) && !slices.ContainsFunc(nodes, isStranger)
	}
	for _, p := range proposals {
		switch {
		case p.sideload.Data == nil:
		case len(members) > 0 && areTheMembers(p.sideload.Nodes):
			sideloads = append(sideloads, etcdgroup.Sideload{Name: p.sideload.Name, Data: p.sideload.Data})
		default:
			p.reply.Verdict = proto.NoSideload
			close(p.done)
			continue
		}
		rest = append(rest, p)
	}
	return rest, sideloads, conditions
}

// propose puts a transaction through the log. After ErrNotNow or ErrBusy it is certainly not there.
func (r *replica) propose(txn *etcdgroup.PlainTxn, sideloads ...etcdgroup.Sideload) (done etcdgroup.Outcome, err error) {
	termCtx := r.termCtx.Load()
	if termCtx == nil || (*termCtx).Err() != nil || r.etcd.LeaderID() == 0 {
		return done, fmt.Errorf("%w: it knows no leader", proto.ErrNotNow)
	}
	ctx, cancel := timeouts.WithStretched(context.Background(), timeouts.Commit)
	defer cancel()
	stop := context.AfterFunc(*termCtx, func() {
		r.awaitInherited(ctx)
		cancel()
	})
	defer stop()
	done, err = r.etcd.Commit(ctx, txn, sideloads)
	switch {
	case errors.Is(err, etcdgroup.ErrDropped):
		return done, fmt.Errorf("%w: the leader is changing", proto.ErrNotNow)
	case errors.Is(err, etcdgroup.ErrBusy):
		return done, refstore.ErrBusy
	case err != nil:
		return done, fmt.Errorf("%w: %w", refstore.ErrUnknown, err)
	}
	return done, nil
}

// awaitInherited waits, after a leader's term has ended, for the next leader to commit the entries that it
// inherited. After a leadership transfer those are all that were in the log. They come before any read of the new
// leader's, so a proposal that has not been answered by the end of such a read is most likely lost.
func (r *replica) awaitInherited(ctx context.Context) {
	if r.readIndex(ctx) == nil {
		wait.For(ctx, answerGrace)
	}
}

// errOvertaken means that a write of the shard's own lost a race, and wrote nothing.
var errOvertaken = errors.New("another writer came first")

// write applies ops if the conditions hold, and returns their revision.
func (r *replica) write(conditions []etcdgroup.Condition, ops ...etcdgroup.Op) (int64, error) {
	done, err := r.propose(&etcdgroup.PlainTxn{If: conditions, Then: ops})
	if err != nil {
		return 0, err
	}
	if !done.Succeeded() {
		return 0, errOvertaken
	}
	return done.Revision(), nil
}

// unchanged requires that a key was last written at rev, or with rev zero that it is absent.
func unchanged(key []byte, rev int64) etcdgroup.Condition {
	return etcdgroup.Condition{Key: key, Revision: rev}
}

func put(key, value []byte) etcdgroup.Op { return etcdgroup.Op{Key: key, Value: value} }

func remove(key []byte) etcdgroup.Op { return etcdgroup.Op{Key: key, Deletes: true} }
