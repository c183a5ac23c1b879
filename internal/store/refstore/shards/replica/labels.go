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

// find returns the keys and labels of the latest refs of each group of a query's name, in the slots that the shard owns.
func (t *labelTable) find(q proto.LabelQuery, owned *proto.SlotSet) (found []refstore.Labelled) {
	name := proto.EncodeRow(refstore.Key{Repo: q.Repo}, refstore.Label{Name: q.Name})[:proto.RowNameEnd]
	for start := name; start != nil; {
		rows := t.rows.from(start, name)
		var group []byte
		var taken int
		start = nil
		for row := range rows {
			if !bytes.Equal(group, row[:proto.RowGroupEnd]) {
				group, taken = row[:proto.RowGroupEnd], 0
			}
			if ref := proto.DecodeRow(row); q.Within.Contains(ref.Key.Name) && owned.Has(ref.Key.Slot()) {
				found, taken = append(found, ref), taken+1
			}
			if taken == q.Depth {
				start = []byte(refstore.Below(string(group)).End) // A group may have millions more (I7).
				break
			}
		}
	}
	return q.Choose(found)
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
