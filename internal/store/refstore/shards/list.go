package shards

import (
	"container/heap"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// List implements refstore.Store.
func (c *Client) List(ctx context.Context, r refstore.Range) iter.Seq2[refstore.Entry, error] {
	m, req := methodAllListed, rangeRequest{Range: r}
	switch _, confined := r.Slot(); {
	case confined:
		return c.listShards(ctx, r)
	case isPrefix(r) && c.Crowded():
		m, req.below, req.Prefix = methodAllBelow, r.Prefix, ""
	case !cacheable(r):
		return c.listShards(ctx, r)
	}
	return func(yield func(refstore.Entry, error) bool) {
		page, err := c.askAboutRange(ctx, m, req)
		if errors.Is(err, errAskShards) {
			c.listShards(ctx, r)(yield)
			return
		} else if err != nil {
			yield(refstore.Entry{}, err)
			return
		}
		for _, e := range page.Entries {
			if !yield(e, nil) {
				return
			}
		}
	}
}

// listShards reads each shard at one revision, so slots that migrate meanwhile are neither missed nor listed twice.
func (c *Client) listShards(ctx context.Context, r refstore.Range) iter.Seq2[refstore.Entry, error] {
	return func(yield func(refstore.Entry, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		req := firstPage(r)
		results, err := c.gather(ctx, r, func(s *shard, answers chan<- partialResult) {
			if cacheable(r) {
				s.listCache(r).request(answers)
			} else {
				s.askForPart(ctx, proto.MethodScan, req.Encode(), answers)
			}
		})
		scans := make(scanHeap, len(results))
		for i, part := range results {
			scans[i] = &scan{partialResult: part, req: req, rest: part.page.Entries, partial: r.Partial}
		}
		short, wanted := errors.Is(err, refstore.ErrPartial), true
		if err == nil || short {
			err = scans.merge(ctx, r.Limit, func(e refstore.Entry) bool {
				wanted = yield(e, nil)
				return wanted
			})
		}
		if err == nil && (short || slices.ContainsFunc(scans, func(s *scan) bool { return s.cutShort })) {
			err = refstore.ErrPartial
		}
		if err != nil && wanted {
			yield(refstore.Entry{}, err)
		}
	}
}

func firstPage(r refstore.Range) proto.ScanRequest {
	req := proto.ScanRequest{Span: proto.SpanOf(r), HeadBytes: r.HeadBytes, Limit: proto.PageEntries}
	if r.Limit > 0 {
		req.Limit = min(r.Limit, proto.MaxPageEntries)
	}
	if r.Except != nil {
		key := string(proto.EncodeKey(refstore.Key{Kind: r.Kind, Repo: r.Repo}))
		for _, names := range *r.Except {
			req.Except = append(req.Except, refstore.Interval{Start: key + names.Start, End: key + names.End})
		}
	}
	return req
}

// ScanShard implements refstore.Store.
func (c *Client) ScanShard(
	ctx context.Context, id cluster.ShardID, kind refstore.Kind, visit func(refstore.Entry) error, only ...cluster.Slot,
) (map[cluster.Slot]refstore.Fence, error) {
	s := c.shard(id)
	moment, err := s.Report(ctx)
	if err != nil {
		return nil, err
	}
	slots, keys := moment.Table.Owned, proto.SpanOfKind(kind)
	if len(only) > 0 {
		slots = cluster.SlotSet{}
		for _, slot := range only {
			if moment.Table.Owned.Has(slot) {
				slots.Add(slot)
			}
		}
	}
	all := scan{
		partialResult: partialResult{shard: s, page: &proto.Page{Rev: moment.Rev, Slots: slots, Next: keys.Start}, slots: slots},
		req:           proto.ScanRequest{Span: keys, Limit: proto.PageEntries},
	}
	for {
		if ok, err := all.advance(ctx); err != nil {
			return nil, err
		} else if !ok {
			break
		}
		if err := visit(all.entry); err != nil {
			return nil, err
		}
	}
	watermarks := make(map[cluster.Slot]refstore.Fence, slots.Len())
	for slot, state := range &moment.Table.Slots {
		if state.State == proto.Owned && slots.Has(cluster.Slot(slot)) {
			watermarks[cluster.Slot(slot)] = state.Watermark
		}
	}
	return watermarks, nil
}

// scan walks through one shard's part of a listing, a page at a time.
type scan struct {
	partialResult
	req proto.ScanRequest
	// A partial scan is cutShort by a page that fails, where another would fail.
	partial, cutShort bool

	entry refstore.Entry
	rest  []refstore.Entry
}

// advance moves to the next entry, if there is one.
func (s *scan) advance(ctx context.Context) (bool, error) {
	for {
		for len(s.rest) > 0 {
			s.entry, s.rest = s.rest[0], s.rest[1:]
			if s.slots == s.page.Slots || s.slots.Has(s.entry.Key.Slot()) {
				return true, nil
			}
		}
		if !s.page.More() || s.slots == (cluster.SlotSet{}) {
			return false, nil
		}
		s.req.Start, s.req.Rev, s.req.Slots = s.page.Next, s.page.Rev, s.slots
		s.req.Limit = min(4*s.req.Limit, proto.MaxPageEntries)
		p, err := s.shard.Page(ctx, proto.MethodScan, s.req.Encode())
		if err != nil && s.partial {
			s.cutShort = true
			return false, nil
		} else if err != nil {
			return false, fmt.Errorf("listing shard %d: %w", s.shard.ID, err)
		}
		s.page, s.rest = p, p.Entries
	}
}

// scanHeap has the scan with the least name first.
type scanHeap []*scan

func (h scanHeap) Len() int           { return len(h) }
func (h scanHeap) Less(i, j int) bool { return h[i].entry.Key.Name < h[j].entry.Key.Name }
func (h scanHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *scanHeap) Push(s any)        { *h = append(*h, s.(*scan)) }

func (h *scanHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// merge yields the entries of scans that have not begun, in name order, up to limit if that is set.
func (h scanHeap) merge(ctx context.Context, limit int, yield func(refstore.Entry) bool) error {
	var open scanHeap
	for _, s := range h {
		if ok, err := s.advance(ctx); err != nil {
			return err
		} else if ok {
			heap.Push(&open, s)
		}
	}
	for n := 1; len(open) > 0 && yield(open[0].entry) && n != limit; n++ {
		ok, err := open[0].advance(ctx)
		switch {
		case err != nil:
			return err
		case !ok:
			heap.Pop(&open)
		case len(open) > 1:
			heap.Fix(&open, 0)
		}
	}
	return nil
}
