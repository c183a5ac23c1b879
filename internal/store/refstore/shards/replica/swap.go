package replica

import (
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

func (r *replica) serveSwap(ctx context.Context, in []byte, out *proto.Response) error {
	var req proto.SwapRequest
	if err := message.Decode(in, req.Fields); err != nil {
		return err
	}
	if err := req.Check(); err != nil {
		return err
	}
	reply, err := r.swap(ctx, req.Txn)
	if err != nil {
		return err
	}
	swaps[reply.Verdict].Inc()
	out.SetBody(reply.Fields)
	return nil
}

// swap trusts this member's copy enough to propose a write, because the log checks it again. It
// refuses one only after a barrier, because the copy may be stale. So a winner needs no barrier, and
// a loser no write.
func (r *replica) swap(ctx context.Context, req refstore.Txn) (proto.SwapReply, error) {
	for pastBarrier := false; ; {
		reply, err := r.trySwap(ctx, req, pastBarrier)
		switch {
		case err != nil:
			return reply, err
		case reply.Verdict == proto.Overtaken:
			swaps[proto.Overtaken].Inc()
		case pastBarrier, reply.Verdict == proto.Applied, reply.Verdict == proto.Unknown, reply.Verdict == proto.Busy:
			return reply, nil
		default: // a refusal
			if err := r.barrier(ctx); err != nil {
				return reply, err
			}
			pastBarrier = true
		}
	}
}

// trySwap locks the transaction's keys, and proposes it if it still looks right.
func (r *replica) trySwap(ctx context.Context, req refstore.Txn, refusedOnce bool) (proto.SwapReply, error) {
	// A swap that has been found wanting once most likely is again, and need not queue to be told.
	if refusedOnce {
		if p, refusal, err := r.plan(req); p == nil {
			return refusal, err
		}
	}
	if !r.writers.lock(ctx, req.Steps) {
		if ctx.Err() != nil {
			return proto.SwapReply{}, fmt.Errorf("%w: %w", proto.ErrNotNow, ctx.Err())
		}
		if p, refusal, err := r.plan(req); p == nil {
			return refusal, err
		}
		return proto.SwapReply{Verdict: proto.Busy}, nil
	}
	defer r.writers.unlock(req.Steps)
	p, refusal, err := r.plan(req)
	if p == nil {
		return refusal, err
	}
	if !r.paysFor(req) {
		return proto.SwapReply{Verdict: proto.Busy, Rationed: true}, nil
	}
	if !r.enqueue(p) { // The batch goes to commitWithMerges.
		return proto.SwapReply{Verdict: proto.Busy}, nil
	}
	// The keys stay locked until the batch ends, whatever becomes of the caller.
	<-p.done
	return p.reply, p.err
}

// plan returns the proposal that carries out a swap, or else the reason to refuse it.
func (r *replica) plan(req refstore.Txn) (p *proposal, refusal proto.SwapReply, err error) {
	err = r.withSnapshot(brief, 0, func(v snapshot) (err error) {
		p, refusal, err = v.plan(req)
		return err
	})
	if p != nil && r.lacksRoomFor(req) {
		return nil, proto.SwapReply{Verdict: proto.Full}, nil
	}
	return p, refusal, err
}

func (r *replica) lacksRoomFor(req refstore.Txn) bool {
	if req.Steps[0].Key.Kind == refstore.KindNotice {
		return false // A deletion needs one, and it soon goes again.
	}
	if r.atLimit.Load() && !slices.ContainsFunc(req.Steps, func(step refstore.Step) bool { return step.Delete }) {
		return true
	}
	return r.full.Load() && slices.ContainsFunc(req.Steps, addsLastingKey)
}

func (v snapshot) plan(req refstore.Txn) (*proposal, proto.SwapReply, error) {
	slot := v.table.Slots[req.Slot()]
	if slot.State != proto.Owned {
		return nil, proto.SwapReply{Verdict: proto.Moved, Peer: slot.Peer}, nil
	}
	txn, current, conflicts := new(etcdgroup.PlainTxn), make([]refstore.Entry, len(req.Steps)), false
	for i, step := range req.Steps {
		e, rev, err := v.entry(step.Key)
		if err != nil {
			return nil, proto.SwapReply{}, err
		}
		current[i], conflicts = e, conflicts || !step.Meets(e)
		txn.If = append(txn.If, unchanged(proto.EncodeKey(step.Key), rev))
	}
	switch {
	case conflicts:
		return nil, proto.SwapReply{Verdict: proto.Conflict, Current: current}, nil
	case !slot.Watermark.Admits(req.Relies):
		return nil, proto.SwapReply{Verdict: proto.Fenced, Watermark: slot.Watermark}, nil
	}
	txn.Then = writes(req, slot.Generation)
	p := &proposal{txn: txn, tableRev: v.table.Rev, generation: slot.Generation, done: make(chan struct{})}
	p.sideload = req.Sideload
	p.bytes = 2*req.Size() + stepBytes*len(req.Steps) + len(req.Sideload.Data)/sideloadedPerCommitByte
	return p, proto.SwapReply{}, nil
}

func writes(txn refstore.Txn, generation uint32) []etcdgroup.Op {
	var ops []etcdgroup.Op
	for _, step := range txn.Steps {
		key := proto.EncodeKey(step.Key)
		if step.Put != nil {
			ops = append(ops, put(key, proto.EncodeValue(key, proto.VersionAt(generation, 0), step.Put)))
		} else if step.Delete && step.Expect != refstore.Absent {
			ops = append(ops, remove(key))
		}
	}
	return ops
}

// addsLastingKey reports whether a step adds a key of a kind that clients can pile up. A full shard goes on taking pins, since they
// expire, and a slow push to an old ref cannot do without its lease. Queues and outboxes have bounds of their own.
func addsLastingKey(step refstore.Step) bool {
	creates := step.Expect == refstore.Absent && step.Put != nil
	return creates && slices.Contains([]refstore.Kind{refstore.KindRef, refstore.KindMarker, refstore.KindLFS, refstore.KindStatus}, step.Key.Kind)
}
