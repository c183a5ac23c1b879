package shards

import (
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/message"
)

var errRecovering = fmt.Errorf("%w: it was recovered, and must first hear from every other shard", errNotNow)

func (r *replica) era() uint64 { return etcdgroup.RecoveryEpoch(r.etcd.Term()) }

// recovering reports whether the shard's table is from before a recovery, and so cannot be believed.
func (r *replica) recovering() bool {
	era := r.era()
	if known := r.table.Load(); era == 0 || known != nil && known.era >= era {
		return false
	}
	current := false
	_ = r.look(brief, 0, func(v view) error { current = v.table.era >= era; return nil })
	return !current
}

// enterEra gives every slot one owner again after a recovery. The other shards' parts come first, so
// that if this member fails meanwhile, the next does it all again.
func (r *replica) enterEra(ctx context.Context) error {
	err := r.lookNow(ctx, brief, func(view) error { return nil })
	if err != nil || !r.recovering() {
		return err
	}
	all, err := r.inquireUntilStill(ctx)
	if err != nil {
		return err
	}
	s := all.afterRecovery(r.id)
	for id, c := range s.claims {
		if id == r.id {
			continue
		}
		if err := r.client.shard(id).call(ctx, methodClaim, c.encode(), ignored); err != nil {
			return err
		}
	}
	if s.lost > 0 {
		r.log.Error("no shard has a whole copy of some slots; push their missing branches again", "slots", s.lost)
	}
	_, err = r.editTable(ctx, func(v view, e *tableEdit) error {
		if v.table.rev != all[r.id].rev {
			return errOvertaken
		}
		e.era = r.era()
		err := s.claims[r.id].apply(e)
		for slot, heir := range s.heirs {
			if heir != r.id {
				e.slots[slot].yield(heir, all[heir].slots[slot].generation)
			}
		}
		return err
	})
	return err
}

// yield points a row at the slot's heir. A frozen one waits to be released as usual.
func (s *slotState) yield(heir cluster.ShardID, generation uint32) {
	if s.tenure == owned {
		s.tenure = stale
	}
	if s.tenure != frozen {
		s.peer, s.generation = heir, max(s.generation, generation)
	}
}

// inquireUntilStill asks until two rounds agree, which shows that they are of one moment.
func (r *replica) inquireUntilStill(ctx context.Context) (tables, error) {
	req := message.Encode((&inquireRequest{r.id}).fields)
	for last := tables(nil); ; {
		now := tables{}
		for id, shard := range r.client.catalog.State().Shards {
			if id == r.id || !shard.Founded {
				continue
			}
			theirs, err := r.client.shard(id).askForReport(ctx, methodInquire, req)
			if err != nil {
				return nil, err
			}
			now[id] = theirs.table
		}
		if err := r.look(brief, 0, func(v view) error { now[r.id] = v.table; return nil }); err != nil {
			return nil, err
		}
		if now.same(last) {
			return now, now.whole()
		}
		last = now
	}
}

// serveInquire gives a recovered shard this one's table. A move from that shard ends first, since it
// may rest on a freeze that has been forgotten.
func (r *replica) serveInquire(ctx context.Context, in []byte, out *response) error {
	var req inquireRequest
	if err := message.Decode(in, req.fields); err != nil {
		return err
	}
	now, err := r.editTable(ctx, func(_ view, e *tableEdit) error {
		if slices.ContainsFunc(e.slots[:], func(s slotState) bool { return s.tenure == arriving && s.peer == req.recovered }) {
			e.dropMove()
		}
		return nil
	})
	if err == nil {
		out.setBody(now.reply().fields)
	}
	return err
}

func (r *replica) serveClaim(ctx context.Context, in []byte, _ *response) error {
	c, err := decodeClaim(in)
	if err != nil {
		return err
	}
	_, err = r.editTable(ctx, func(_ view, e *tableEdit) error { return c.apply(e) })
	return err
}
