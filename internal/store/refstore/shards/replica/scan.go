package replica

import (
	"context"
	"fmt"
	"iter"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// scan reads a page of a span. It looks at no more than req.limit keys, so a page may be empty and
// still have a next.
func (v snapshot) scan(req *proto.ScanRequest) (*proto.Page, error) {
	p := &proto.Page{Rev: v.rev, RecoveryEpoch: v.table.RecoveryEpoch, Slots: req.Slots}
	if p.Slots == (cluster.SlotSet{}) {
		p.Slots = v.table.Owned
	}
	// Values come cheaper with their keys, unless most of the keys are not wanted.
	withValues := 2*p.Slots.Len() > v.table.Owned.Len()
	seen, bytes := 0, 0
	for found, err := range v.walkAll(req.Spans, withValues) {
		if err != nil {
			return nil, err
		}
		seen++
		if seen > req.Limit || bytes >= proto.PageBytes {
			p.Next = found.Key
			break
		}
		key, ok := proto.DecodeKey(found.Key)
		if !ok || !p.Slots.Has(key.Slot()) {
			continue
		}
		e := refstore.Entry{Key: key}
		if withValues {
			e.Version, e.Value, err = proto.DecodeValue(found.Key, found.Value, found.ModRevision)
		} else {
			e, _, err = v.entry(key)
		}
		if err != nil {
			return nil, err
		}
		e = e.Head(req.HeadBytes)
		p.Entries, bytes = append(p.Entries, e), bytes+len(key.Name)+len(e.Value)
	}
	return p, nil
}

// walkAll is walk for one span after another.
func (v snapshot) walkAll(spans iter.Seq[proto.Span], withValues bool) iter.Seq2[etcdgroup.KeyValue, error] {
	return func(yield func(etcdgroup.KeyValue, error) bool) {
		for s := range spans {
			for found, err := range v.walk(s, withValues) {
				if !yield(found, err) {
					return
				}
			}
		}
	}
}

// serveScan reads a page at the present revision, or one more page at an earlier one.
func (r *replica) serveScan(ctx context.Context, in []byte, out *proto.Response) error {
	req, err := proto.DecodeScanRequest(in)
	if err != nil {
		return err
	}
	if req.Rev != 0 {
		r.pins.pin(req.Rev)
		done, err := r.takeScanPermit(ctx)
		if err != nil {
			return err
		}
		defer done()
	}
	return r.withSnapshot(lengthy, req.Rev, func(v snapshot) error {
		p, err := v.scan(req)
		if err == nil {
			out.SetPage(p)
		}
		return err
	})
}

// takeScanPermit keeps all long scans together to half of one core. There is one permit, and after each page it is
// withheld for as long as the page took.
func (r *replica) takeScanPermit(ctx context.Context) (done func(), err error) {
	const maxRest = 20 * time.Millisecond
	select {
	case r.scanning <- struct{}{}:
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", proto.ErrNotNow, ctx.Err())
	}
	began := time.Now()
	return func() { time.AfterFunc(min(time.Since(began), maxRest), func() { <-r.scanning }) }, nil
}

// serveRefresh brings the caller's copy of a first page up to date. It sends only the changes if they
// are few and no slot has come or gone, and otherwise the page.
func (r *replica) serveRefresh(_ context.Context, in []byte, out *proto.Response) error {
	req, err := proto.DecodeScanRequest(in)
	if err != nil {
		return err
	}
	copied := *req
	if len(req.CopyEnd) > 0 {
		copied.End = req.CopyEnd
	}
	return r.withSnapshot(lengthy, 0, func(v snapshot) error {
		if p, ok := r.changesSince(v, &copied, new(rangeLog), LogWindow); ok {
			out.SetPage(p)
			return nil
		}
		req.Slots = cluster.SlotSet{}
		p, err := v.scan(req)
		if err == nil {
			out.SetPage(p)
		}
		return err
	})
}

// changes reads a page of the swaps made after req.since.
func (r *replica) changes(v snapshot, req *proto.ScanRequest) (_ *proto.Page, err error) {
	p, bytes := &proto.Page{RecoveryEpoch: v.table.RecoveryEpoch, Slots: req.Slots, Delta: true}, 0
	p.Rev, err = r.readLog(v, req.Since, func(c change) error {
		if c.number == 0 && bytes >= proto.PageBytes {
			return errEnough
		}
		if c.task || !req.Contains(c.key) {
			return nil
		}
		e, err := c.entry(req.HeadBytes)
		if err == nil && req.Slots.Has(e.Key.Slot()) {
			p.Entries, bytes = append(p.Entries, e), bytes+len(c.key)+len(e.Value)
		}
		return err
	})
	p.Behind = p.Rev < v.rev
	return p, err
}

// latest keeps the last change to each key.
func latest(changes []refstore.Entry) []refstore.Entry {
	last := make(map[refstore.Key]int, len(changes))
	var entries []refstore.Entry
	for _, e := range changes {
		if i, ok := last[e.Key]; ok {
			entries[i] = e
		} else {
			last[e.Key], entries = len(entries), append(entries, e)
		}
	}
	return entries
}
