package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/timeouts"
)

// All the merges that are waiting become one proposal, and only one is in flight. So they need no locks, a hot set is written once
// for all its writers, and the proposal can wait a moment for a swap's log entry (journal/names-in-the-log.md).

// setsPerProposal keeps one within etcd's limit on a transaction.
const setsPerProposal = 512

// mergeCall is one request's merges.
type mergeCall struct {
	merges proto.MergeRequest
	reply  proto.MergeReply
	done   chan error
	// left is set once the caller waits no more.
	left atomic.Bool
}

func (c *mergeCall) Weight() int { return len(c.merges) }

func (r *replica) serveMerge(ctx context.Context, in []byte, out *proto.Response) error {
	call := &mergeCall{done: make(chan error, 1)}
	defer call.left.Store(true)
	if err := message.Decode(slices.Clone(in), call.merges.Fields); err != nil { // Its proposal may outlast this call.
		return err
	}
	// A merge that is Busy has not been tried, and its writer sends it again.
	call.reply = slices.Repeat(proto.MergeReply{{SwapReply: proto.SwapReply{Verdict: proto.Busy}}}, len(call.merges))
	if r.merges.Add(call) {
		select {
		case err := <-call.done:
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", proto.ErrNotNow, ctx.Err())
		}
	}
	out.SetBody(call.reply.Fields)
	return nil
}

func (r *replica) mergeAll(calls []*mergeCall) {
	err := r.merge(calls)
	for _, call := range calls {
		call.done <- err
	}
}

// merge answers from this member's copy only once the log has found that unchanged, or if there is nothing to write, after a barrier.
func (r *replica) merge(calls []*mergeCall) error {
	ctx, cancel := timeouts.WithStretched(context.Background(), timeouts.Commit)
	defer cancel()
	for pastBarrier := false; ; pastBarrier = true {
		var p *proposal
		err := r.withSnapshot(brief, 0, func(v snapshot) (err error) { p, err = v.planMerges(calls, r.currentRation()); return err })
		switch {
		case err != nil:
			return err
		case len(p.txn.Success) == 0 && pastBarrier:
			return nil
		case len(p.txn.Success) > 0 && r.commits.AddUnhurried(p, r.mergeRest()):
			if <-p.done; p.err != nil || p.reply.Verdict == proto.Applied {
				return p.err
			}
			if pastBarrier {
				return fmt.Errorf("%w: its log did not take the write", proto.ErrNotNow)
			}
		}
		if err := r.barrier(ctx); err != nil {
			return err
		}
	}
}

// mergeRest is how long after the last log entry a merge may wait for the next.
func (r *replica) mergeRest() time.Duration { return conn.Rest(len(r.pool.Catalog.State().Nodes)) }

// planMerges sets the calls' replies, and returns the proposal on which they stand.
func (v snapshot) planMerges(calls []*mergeCall, room ration) (_ *proposal, err error) {
	p := &proposal{txn: new(pb.TxnRequest), tableRev: v.table.Rev, done: make(chan struct{})}
	get := func(key refstore.Key) []byte {
		e, rev, failure := v.entry(key)
		p.txn.Compare, err = append(p.txn.Compare, unchanged(proto.EncodeKey(key), rev)), cmp.Or(err, failure)
		p.bytes += len(e.Value)
		return e.Value
	}
	var opened []*refstore.OpenSet
	sets := map[refstore.Set]*refstore.OpenSet{}
	for _, call := range calls {
		for i, m := range call.merges {
			a, slot := &call.reply[i], &v.table.Slots[m.Family.Slot()]
			switch *a = (proto.MergeAnswer{}); {
			case slot.State != proto.Owned:
				a.Verdict, a.Peer = proto.Moved, slot.Peer
			case !slot.Watermark.Admits(refstore.Fence{Policy: m.Policy}):
				a.Verdict, a.Watermark = proto.Fenced, slot.Watermark
			case !room.allows(m):
				a.Verdict = proto.Full
			case room.mustWait(m), p.bytes >= commitBytes || len(sets) == setsPerProposal:
				a.Verdict = proto.Busy
			default:
				if sets[m.Set] == nil {
					sets[m.Set] = &refstore.OpenSet{Set: m.Set, Get: get}
					opened = append(opened, sets[m.Set])
				}
				merged := sets[m.Set].Apply(m)
				a.Verdict, a.Held, p.bytes = proto.Applied, merged.Held, p.bytes+proto.MergeBytes(m)
				if merged.Err != nil {
					a.Verdict = proto.Conflict
				}
			}
		}
	}
	for _, set := range opened {
		steps := set.Writes()
		room.charge(set.Name, set.Growth(steps), refstore.Txn{Steps: steps}.Size())
		for i := range steps {
			steps[i].Expect = ^refstore.Absent // Any that is to be deleted exists.
		}
		p.txn.Success = append(p.txn.Success, writes(refstore.Txn{Steps: steps}, v.table.Slots[set.Family.Slot()].Generation)...)
	}
	return p, err
}
