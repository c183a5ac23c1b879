package shards

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
)

func (r *replica) serveSwap(ctx context.Context, in []byte, out *response) error {
	var req swapRequest
	if err := message.Decode(in, req.fields); err != nil {
		return err
	}
	if err := req.Check(); err != nil {
		return err
	}
	reply, err := r.swap(ctx, req.Txn)
	if err != nil {
		return err
	}
	swaps[reply.verdict].Inc()
	out.setBody(reply.fields)
	return nil
}

// swap trusts this member's copy enough to propose a write, because the log checks it again. It
// refuses one only after a barrier, because the copy may be stale. So a winner needs no barrier, and
// a loser no write.
func (r *replica) swap(ctx context.Context, req refstore.Txn) (swapReply, error) {
	if len(req.After) > 0 && r.client.precondition(ctx, req.After) != nil {
		return r.refuseUnmet(ctx, req)
	}
	for fresh := false; ; {
		reply, err := r.trySwap(ctx, req, fresh)
		switch {
		case err != nil:
			return reply, err
		case reply.verdict == overtaken:
			swaps[overtaken].Inc()
		case fresh || reply.verdict == applied || reply.verdict == unknown || reply.verdict == busy:
			return reply, nil
		default:
			if err := r.barrier(ctx); err != nil {
				return reply, err
			}
			fresh = true
		}
	}
}

// refuseUnmet prefers any other refusal, since a conflict may show that an earlier send was applied.
func (r *replica) refuseUnmet(ctx context.Context, req refstore.Txn) (swapReply, error) {
	if err := r.barrier(ctx); err != nil {
		return swapReply{}, err
	}
	if p, refusal, err := r.plan(req); p == nil {
		return refusal, err
	}
	return swapReply{verdict: unmet}, nil
}

// trySwap takes a turn at the transaction's keys, and proposes it if it still looks right.
func (r *replica) trySwap(ctx context.Context, req refstore.Txn, doomed bool) (swapReply, error) {
	// A swap that has been found wanting once most likely is again, and need not queue to be told.
	if doomed {
		if p, refusal, err := r.plan(req); p == nil {
			return refusal, err
		}
	}
	if !r.writers.enter(ctx, req.Steps) {
		if ctx.Err() != nil {
			return swapReply{}, fmt.Errorf("%w: %w", errNotNow, ctx.Err())
		}
		if p, refusal, err := r.plan(req); p == nil {
			return refusal, err
		}
		return swapReply{verdict: busy}, nil
	}
	defer r.writers.leave(req.Steps)
	p, refusal, err := r.plan(req)
	if p == nil {
		return refusal, err
	}
	if !r.commits.add(p) {
		return swapReply{verdict: busy}, nil
	}
	// The keys stay taken until the batch ends, whatever becomes of the caller.
	<-p.done
	return p.reply, p.err
}

// plan returns the write that carries out a swap, or else the reason to refuse it.
func (r *replica) plan(req refstore.Txn) (p *plan, refusal swapReply, err error) {
	err = r.look(brief, 0, func(v view) (err error) {
		p, refusal, err = v.plan(req)
		return err
	})
	if p != nil && onlyCreates(req) && r.full.Load() {
		return nil, swapReply{verdict: full}, nil
	}
	return p, refusal, err
}

func (v view) plan(req refstore.Txn) (*plan, swapReply, error) {
	slot := v.table.slots[req.Slot()]
	if slot.tenure != owned {
		return nil, swapReply{verdict: moved, peer: slot.peer}, nil
	}
	txn, current, lost := new(pb.TxnRequest), make([]refstore.Entry, len(req.Steps)), false
	for i, step := range req.Steps {
		e, rev, err := v.entry(step.Key)
		if err != nil {
			return nil, swapReply{}, err
		}
		current[i], lost = e, lost || e.Version != step.Expect
		txn.Compare = append(txn.Compare, unchanged(encodeKey(step.Key), rev))
	}
	switch {
	case lost:
		return nil, swapReply{verdict: conflict, current: current}, nil
	case !slot.watermark.Admits(req.Relies):
		return nil, swapReply{verdict: fenced, watermark: slot.watermark}, nil
	}
	txn.Success = writes(req, slot.generation)
	p := &plan{txn: txn, tableRev: v.table.rev, generation: slot.generation, done: make(chan struct{})}
	p.bytes = 2*req.Size() + stepBytes*len(req.Steps)
	return p, swapReply{}, nil
}

func writes(txn refstore.Txn, generation uint32) []*pb.RequestOp {
	var ops []*pb.RequestOp
	for _, step := range txn.Steps {
		key := encodeKey(step.Key)
		if step.Put != nil {
			ops = append(ops, put(key, encodeValue(key, versionAt(generation, 0), step.Put)))
		} else if step.Delete && step.Expect != refstore.Absent {
			ops = append(ops, remove(key))
		}
	}
	return ops
}

// onlyCreates reports whether a transaction adds keys, and leaves alone every key that exists.
func onlyCreates(txn refstore.Txn) bool {
	creates := false
	for _, step := range txn.Steps {
		if step.Expect != refstore.Absent && (step.Put != nil || step.Delete) {
			return false
		}
		creates = creates || step.Put != nil
	}
	return creates
}
