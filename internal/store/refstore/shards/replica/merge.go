package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// Merges are planned as a log entry leaves, all that are waiting as one proposal. So a hot set is written once for all its writers,
// and a merge that waits for a swap's entry holds up no other (journal/names-in-the-log.md).

// setsPerProposal keeps one within etcd's limit on a transaction.
const setsPerProposal = 512

func (r *replica) serveMerge(ctx context.Context, in []byte, out *proto.Response) error {
	call := new(mergeCall)
	if err := message.Decode(slices.Clone(in), call.merges.Fields); err != nil { // Its proposal may outlast this call.
		return err
	}
	if err := r.merge(ctx, call); err != nil {
		return err
	}
	out.SetBody(call.reply.Fields)
	return nil
}

// merge answers from this member's copy only once the log has found that unchanged, or if there is nothing to write, after a barrier.
func (r *replica) merge(ctx context.Context, call *mergeCall) error {
	call.reply, call.planned = make(proto.MergeReply, len(call.merges)), make(chan *proposal, 1)
	defer call.left.Store(true)
	for pastBarrier := false; r.merges.add(call); pastBarrier = true {
		r.callForEntry()
		var p *proposal
		select {
		case p = <-call.planned:
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", proto.ErrNotNow, ctx.Err())
		}
		switch {
		case p.err != nil || p.reply.Verdict == proto.Applied:
			return p.err
		case pastBarrier && len(p.txn.Then) == 0:
			return nil
		case pastBarrier:
			return fmt.Errorf("%w: its log did not take the write", proto.ErrNotNow)
		}
		if err := r.barrier(ctx); err != nil {
			return err
		}
	}
	for i := range call.reply {
		call.reply[i] = proto.MergeAnswer{SwapReply: proto.SwapReply{Verdict: proto.Busy}} // Its writer sends it again.
	}
	return nil
}

// forMerges stands in the queue of swaps for the merges that wait.
var forMerges = new(proposal)

func (r *replica) callForEntry() {
	r.merges.callFor(func() bool { return r.enqueue(forMerges) })
}

// commitWithMerges commits some swaps, with the merges that are waiting if the entry has room.
func (r *replica) commitWithMerges(batch []*proposal) {
	swaps, room, bytes := slices.DeleteFunc(batch, func(p *proposal) bool { return p == forMerges }), setsPerProposal, 0
	for _, p := range swaps {
		if bytes += p.bytes; bytes >= commitBytes {
			room = 0
		}
	}
	calls := r.merges.take(room, len(swaps) < len(batch))
	if len(calls)+len(swaps) == 0 {
		return // Whichever entry has their sets will call for another.
	}
	defer r.callForEntry()
	r.noteEntry(len(calls) + len(swaps))
	if len(calls) == 0 {
		r.commit(swaps)
		return
	}
	p := r.proposeMerges(calls)
	if p.err == nil && len(swaps)+len(p.txn.Then) > 0 { // A barrier costs less than an entry.
		swaps = append(slices.Clip(swaps), p)
	}
	r.commit(swaps)
	r.merges.release(calls)
	for _, call := range calls {
		call.planned <- p
	}
}

// proposeMerges returns a proposal with only an error if it cannot plan them.
func (r *replica) proposeMerges(calls []*mergeCall) (p *proposal) {
	r.rationing.Lock()
	defer r.rationing.Unlock()
	err := r.withSnapshot(brief, 0, func(v snapshot) (err error) {
		p, err = v.planMerges(calls, r.currentRation())
		return err
	})
	if err != nil {
		return &proposal{err: err}
	}
	return p
}

// planMerges sets the calls' replies, and returns the proposal on which they stand.
func (v snapshot) planMerges(calls []*mergeCall, room ration) (_ *proposal, err error) {
	p := &proposal{txn: new(etcdgroup.PlainTxn), tableRev: v.table.Rev, done: make(chan struct{})}
	get := func(key refstore.Key) []byte {
		e, rev, failure := v.entry(key)
		p.txn.If, err = append(p.txn.If, unchanged(proto.EncodeKey(key), rev)), cmp.Or(err, failure)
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
			case room.isPastShare(m):
				a.Verdict, a.PastShare = proto.Full, true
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
		p.txn.Then = append(p.txn.Then, writes(refstore.Txn{Steps: steps}, v.table.Slots[set.Family.Slot()].Generation)...)
	}
	return p, err
}
