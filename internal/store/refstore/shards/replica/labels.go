package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/wait"
)

// labelInterval is how often a member that no one asks brings its table up to date, so that it is ready to lead.
const labelInterval = time.Second

// labelScanKeys is how many refs the table takes in under one snapshot.
var labelScanKeys = limit.Of(1024, 7)

var allRefs = proto.SpanOfKind(refstore.KindRef)

// labelTable finds refs by their labels. It is derived, and only in memory: each member builds it by a scan as it starts,
// and keeps it from the shard's log.
//
// Its invariant is that rows has exactly the labels that the refs before unscanned had at rev. So the scan goes on at
// whatever revision the table has reached, and holds back no compaction. A query first brings the table up to its own
// snapshot, and so gets what a scan of that snapshot would (I4).
//
// The table has every ref that etcd has, even those of a slot that is arriving or has left. A query leaves those out by the
// slot table, so a migration needs no code here. Nor does a recovery, which starts a new replica.
type labelTable struct {
	labeler refstore.Labeler

	mu   sync.Mutex
	rows rowSet
	// rev is zero if the scan is yet to begin.
	rev       int64
	unscanned []byte
}

// keepLabels builds the table, and keeps it close to the log.
func (r *replica) keepLabels(ctx context.Context) {
	for running := true; running; running = wait.For(ctx, labelInterval) {
		if err := r.withLabels(ctx, func(snapshot) error { return nil }); err != nil {
			r.log.Debug("the table of labels is behind", "err", r.explain(err))
		}
	}
}

// withLabels calls see with the latest snapshot, while the table is complete and agrees with that snapshot.
func (r *replica) withLabels(ctx context.Context, see func(snapshot) error) error {
	for ctx.Err() == nil {
		if seen, err := r.stepLabels(see); seen || err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: it is still reading the owners of its refs", proto.ErrNotNow)
}

// stepLabels follows the log and scans some more refs. If none are left, it calls see.
func (r *replica) stepLabels(see func(snapshot) error) (seen bool, _ error) {
	t := &r.labels
	t.mu.Lock()
	defer t.mu.Unlock()
	err := r.withSnapshot(lengthy, 0, func(v snapshot) error {
		if t.rev == 0 || v.rev < t.rev {
			t.rows, t.rev, t.unscanned = rowSet{}, v.rev, allRefs.Start
		}
		err := r.followLabels(v)
		if errors.Is(err, etcdgroup.ErrCompacted) {
			t.rev = 0
			return nil
		}
		if err == nil {
			err = t.scan(v)
		}
		seen = bytes.Equal(t.unscanned, allRefs.End)
		if err != nil || !seen {
			return err
		}
		return see(v)
	})
	return seen, err
}

// followLabels brings the table up to a snapshot. If it fails, the table is right for some earlier revision.
func (r *replica) followLabels(v snapshot) error {
	t := &r.labels
	scanned := proto.Span{Start: allRefs.Start, End: t.unscanned}
	for t.rev < v.rev {
		var before, after []refstore.Entry
		until, err := r.readLog(v, t.rev, func(c change) error {
			if !scanned.Contains(c.key) {
				return nil
			}
			e, err := c.entry(0)
			after = append(after, e)
			return err
		})
		if err != nil {
			return err
		}
		after = latest(after)
		for _, e := range after {
			old, err := v.at(t.rev).state(e.Key)
			if err != nil {
				return err
			}
			before = append(before, old)
		}
		for i := range after {
			t.eachRow(before[i], t.rows.remove)
			t.eachRow(after[i], t.rows.add)
		}
		t.rev = until
	}
	return nil
}

// scan takes in the next refs of the snapshot that the table has reached.
func (t *labelTable) scan(v snapshot) error {
	if bytes.Equal(t.unscanned, allRefs.End) {
		return nil
	}
	left := labelScanKeys
	for found, err := range v.walk(proto.Span{Start: t.unscanned, End: allRefs.End}, true) {
		if err != nil || left == 0 {
			return err
		}
		e, err := change{rev: found.ModRevision, key: found.Key, value: found.Value}.entry(0)
		if err != nil {
			return err
		}
		t.eachRow(e, t.rows.add)
		t.unscanned = append(bytes.Clone(found.Key), 0)
		left--
	}
	t.unscanned = allRefs.End
	return nil
}

func (t *labelTable) eachRow(e refstore.Entry, visit func(row []byte)) {
	if e.Version != refstore.Absent {
		for _, label := range t.labeler(e) {
			visit(proto.EncodeRow(e.Key, label))
		}
	}
}

// find returns the keys and labels of the refs that a query chooses, in the slots that the shard owns. A name may have
// millions in thousands of groups, so it looks no deeper into each than it takes to fill the answer (I7).
func (t *labelTable) find(q proto.LabelQuery, owned *proto.SlotSet) []refstore.Labelled {
	counts := func(key refstore.Key) bool { return q.Within.Contains(key.Name) && owned.Has(key.Slot()) }
	for depth := 1; ; depth = min(4*depth, q.Depth) {
		found, more := t.latestOfEachGroup(q, depth, counts)
		distinct := make(map[string]bool, len(found))
		for _, ref := range found {
			distinct[ref.Key.Name] = true
		}
		if filled := len(distinct) >= q.Limit || depth == q.Depth; filled || !more {
			return q.Choose(found)
		}
	}
}

// latestOfEachGroup returns so many refs of each group that could have a place, beside the reserved ones. It reports whether
// some group may have more.
func (t *labelTable) latestOfEachGroup(q proto.LabelQuery, depth int, counts func(refstore.Key) bool) (found []refstore.Labelled, more bool) {
	take := func(group []byte, most int) (taken int) {
		for row := range t.rows.from(group, group) {
			if ref := proto.DecodeRow(row); counts(ref.Key) {
				found, taken = append(found, ref), taken+1
			}
			if taken == most {
				more = true
				break
			}
		}
		return taken
	}
	own := proto.EncodeRow(refstore.Key{Repo: q.Repo}, refstore.Label{Name: q.Name, Group: q.Group})[:proto.RowGroupEnd]
	take(own, min(depth+q.Reserved, q.Depth))
	groups := 0
	for group := range t.rows.distinct(own[:proto.RowNameEnd], proto.RowGroupEnd) {
		if !bytes.Equal(group, own) && take(group, depth) > 0 {
			groups++
		}
		if groups == q.Limit {
			break
		}
	}
	return found, more
}

func (r *replica) serveLabelled(ctx context.Context, in []byte, out *proto.Response) error {
	var req proto.LabelRequest
	if err := message.Decode(in, req.Fields); err != nil {
		return err
	}
	return r.withLabels(ctx, func(v snapshot) error {
		p := &proto.Page{Rev: v.rev, Slots: v.table.Owned}
		for _, q := range req {
			found, entry := r.labels.find(q, &p.Slots), snapshot.state
			if len(found) >= proto.WideKeys {
				r.updateReadCache(v)
				entry = r.readCache.entry
			}
			for i, ref := range found {
				e, err := entry(v, ref.Key)
				if err != nil {
					return err
				}
				found[i].Entry = e.Head(q.HeadBytes)
			}
			p.Labelled = append(p.Labelled, found)
		}
		out.SetPage(p)
		return nil
	})
}

func (r *replica) serveLabelDigest(ctx context.Context, in []byte, out *proto.Response) error {
	var q proto.LabelQuery
	if err := message.Decode(in, q.Fields); err != nil {
		return err
	}
	repo := proto.EncodeRow(refstore.Key{Repo: q.Repo}, refstore.Label{})[:proto.RowRepoEnd]
	return r.withLabels(ctx, func(v snapshot) error {
		p := &proto.Page{Rev: v.rev, Slots: v.table.Owned}
		for row := range r.labels.rows.from(repo, repo) {
			if p.Slots.Has(proto.DecodeRow(row).Key.Slot()) {
				p.Digest += xxhash.Sum64(row)
			}
		}
		out.SetPage(p)
		return nil
	})
}
