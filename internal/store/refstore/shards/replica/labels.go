package replica

import (
	"bytes"
	"context"
	"iter"

	"github.com/cespare/xxhash/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/tables"
)

// findLabelled returns the keys and labels of the refs that a query chooses, in the slots that the shard owns. A name may have
// millions in thousands of groups, so it looks no deeper into each than it takes to fill the answer (I7).
func findLabelled(rows tables.Rows, q proto.LabelQuery, owned *cluster.SlotSet) []refstore.Labelled {
	counts := func(key refstore.Key) bool { return q.Counts(key.Name) && owned.Has(key.Slot()) }
	own := proto.EncodeRow(refstore.Key{Repo: q.Repo}, refstore.Label{Name: q.Name, Group: q.Group})[:proto.RowGroupEnd]
	tooLarge := map[string]bool{}
	isOther := func(group []byte) bool {
		if bytes.Equal(group, own) {
			return false
		}
		if _, known := tooLarge[string(group)]; !known && q.Most > 0 {
			tooLarge[string(group)] = exceeds(rows(group, group), q.Most)
		}
		return !tooLarge[string(group)]
	}
	if q.ByAge {
		return latestOfAll(rows, q, own, isOther, counts)
	}
	for depth := 1; ; depth = min(4*depth, q.Depth) {
		found, more := latestOfEachGroup(rows, q, depth, own, isOther, counts)
		distinct := make(map[string]bool, len(found))
		for _, ref := range found {
			distinct[ref.Key.Name] = true
		}
		filled := len(distinct) >= q.Limit || depth == q.Depth
		if filled || !more {
			return q.Choose(found)
		}
	}
}

func exceeds(rows iter.Seq[[]byte], most int) bool {
	for range rows {
		if most--; most < 0 {
			return true
		}
	}
	return false
}

// latestOfAll merges the groups by age. It leaves each at the first ref that is too old for a place.
func latestOfAll(rows tables.Rows, q proto.LabelQuery, own []byte, isOther func(group []byte) bool, counts func(refstore.Key) bool) (found []refstore.Labelled) {
	var oldest uint64
	take := func(group []byte, deepest int) {
		left := q.Depth
		for row := range rows(group, group) {
			ref := proto.DecodeRow(row)
			if ref.Label.Time < oldest {
				break
			} else if counts(ref.Key) {
				found, left = append(found, ref), left-1
			}
			if deepest--; left == 0 || deepest == 0 {
				break
			}
		}
	}
	take(own, 0)
	if len(found) == q.Limit && q.Reserved >= q.Limit {
		return found
	}
	chosen := 0
	for group := range distinct(rows, own[:proto.RowNameEnd], proto.RowGroupEnd) {
		if isOther(group) {
			take(group, q.Deepest)
		}
		if len(found) > chosen+q.Limit {
			found = q.Choose(found)
			chosen = len(found)
			if _, all, _ := q.Tally(found); all == q.Limit {
				oldest = found[chosen-1].Label.Time
			}
		}
	}
	return q.Choose(found)
}

// latestOfEachGroup returns so many refs of each group that could have a place, beside the reserved ones. It reports whether
// some group may have more.
func latestOfEachGroup(
	rows tables.Rows, q proto.LabelQuery, depth int, own []byte, isOther func(group []byte) bool, counts func(refstore.Key) bool,
) (found []refstore.Labelled, more bool) {
	take := func(group []byte, most, deepest int) {
		for row := range rows(group, group) {
			if ref := proto.DecodeRow(row); counts(ref.Key) {
				found, most = append(found, ref), most-1
			}
			if deepest--; most == 0 || deepest == 0 {
				more = more || most == 0
				break
			}
		}
	}
	take(own, min(depth+q.Reserved, q.Depth), 0)
	firsts := map[string]bool{} // Several groups may have one ref for their latest.
	for group := range distinct(rows, own[:proto.RowNameEnd], proto.RowGroupEnd) {
		first := len(found)
		if isOther(group) {
			take(group, depth, q.Deepest)
		}
		if first < len(found) {
			firsts[found[first].Key.Name] = true
		}
		if len(firsts) == q.Limit {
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
	return r.withTables(ctx, func(v snapshot, view *tables.View) error {
		p := &proto.Page{Rev: v.rev, Slots: v.table.Owned}
		for _, q := range req {
			found, entry := findLabelled(view.Owners(), q, &p.Slots), snapshot.state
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
	return r.withTables(ctx, func(v snapshot, view *tables.View) error {
		p := &proto.Page{Rev: v.rev, Slots: v.table.Owned}
		for row := range view.Owners()(repo, repo) {
			if p.Slots.Has(proto.DecodeRow(row).Key.Slot()) {
				p.Digest += xxhash.Sum64(row)
			}
		}
		out.SetPage(p)
		return nil
	})
}

// distinct yields once each the first so many bytes of the rows that begin with a prefix. It seeks from one to the next.
func distinct(rows tables.Rows, prefix []byte, length int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for start := prefix; ; {
			var next []byte
			for row := range rows(start, prefix) {
				next = bytes.Clone(row[:length])
				break
			}
			if next == nil || !yield(next) {
				return
			}
			start = []byte(refstore.Below(string(next)).End)
		}
	}
}
