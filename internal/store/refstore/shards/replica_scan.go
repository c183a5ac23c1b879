package shards

import (
	"context"
	"fmt"
	"iter"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"coppice.dev/coppice/internal/store/refstore"
)

// scan reads a page of a span. It looks at no more than req.limit keys, so a page may be empty and
// still have a next.
func (v view) scan(req *scanRequest) (*page, error) {
	p := &page{rev: v.rev, era: v.table.era, slots: req.slots}
	if p.slots == (slotSet{}) {
		p.slots = v.table.owned
	}
	// Values come cheaper with their keys, unless most of the keys are not wanted.
	withValues := 2*p.slots.len() > v.table.owned.len()
	seen, bytes := 0, 0
	for found, err := range v.walkAll(req.spans, withValues) {
		if err != nil {
			return nil, err
		}
		seen++
		if seen > req.limit || bytes >= pageBytes {
			p.next = found.Key
			break
		}
		key, ok := decodeKey(found.Key)
		if !ok || !p.slots.has(key.Slot()) {
			continue
		}
		e := refstore.Entry{Key: key}
		if withValues {
			e.Version, e.Value, err = decodeValue(found.Key, found.Value, found.ModRevision)
		} else {
			e, _, err = v.entry(key)
		}
		if err != nil {
			return nil, err
		}
		e = e.Head(req.headBytes)
		p.entries, bytes = append(p.entries, e), bytes+len(key.Name)+len(e.Value)
	}
	return p, nil
}

// walkAll is walk for one span after another.
func (v view) walkAll(spans iter.Seq[span], withValues bool) iter.Seq2[*mvccpb.KeyValue, error] {
	return func(yield func(*mvccpb.KeyValue, error) bool) {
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
func (r *replica) serveScan(ctx context.Context, in []byte, out *response) error {
	req, err := decodeScanRequest(in)
	if err != nil {
		return err
	}
	if req.rev != 0 {
		r.pins.hold(req.rev)
		done, err := r.takeScanTurn(ctx)
		if err != nil {
			return err
		}
		defer done()
	}
	return r.look(lengthy, req.rev, func(v view) error {
		p, err := v.scan(req)
		if err == nil {
			out.setPage(p)
		}
		return err
	})
}

// takeScanTurn keeps all long scans together to half of one core: after each page, the turn rests
// for as long as the page took.
func (r *replica) takeScanTurn(ctx context.Context) (done func(), err error) {
	const maxRest = 20 * time.Millisecond
	select {
	case r.scanning <- struct{}{}:
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", errNotNow, ctx.Err())
	}
	began := time.Now()
	return func() { time.AfterFunc(min(time.Since(began), maxRest), func() { <-r.scanning }) }, nil
}

// serveMirror brings the caller's copy of a first page up to date. It sends only the changes if they
// are few and no slot has come or gone, and otherwise the page.
func (r *replica) serveMirror(_ context.Context, in []byte, out *response) error {
	req, err := decodeScanRequest(in)
	if err != nil {
		return err
	}
	copied := *req
	if len(req.copyEnd) > 0 {
		copied.end = req.copyEnd
	}
	return r.look(lengthy, 0, func(v view) error {
		if p, ok := r.allChanges(v, copied, logWindow); ok {
			out.setPage(p)
			return nil
		}
		req.slots = slotSet{}
		p, err := v.scan(req)
		if err == nil {
			out.setPage(p)
		}
		return err
	})
}

// maxCatchUpRevisions is how far behind a checkpoint may be. Past that, to read the log would cost
// more than to scan ten thousand keys.
const maxCatchUpRevisions = 32 * logWindow

// serveChanges sends what has changed since the caller's checkpoint, or else only where the shard stands.
func (r *replica) serveChanges(_ context.Context, in []byte, out *response) error {
	req, err := decodeScanRequest(in)
	if err != nil {
		return err
	}
	return r.look(lengthy, 0, func(v view) error {
		p, ok := r.allChanges(v, *req, maxCatchUpRevisions)
		if !ok {
			p = &page{rev: v.rev, era: v.table.era, slots: v.table.owned}
		}
		out.setPage(p)
		return nil
	})
}

// allChanges reads the swaps from req.since up to the view, if they are few, are within some revisions,
// and no slot has come or gone meanwhile.
func (r *replica) allChanges(v view, req scanRequest, revisions int64) (all *page, ok bool) {
	recent := max(v.table.moved, v.rev-revisions) <= req.since && req.since <= v.rev
	if !recent || req.era != v.table.era || req.slots != v.table.owned {
		return nil, false
	}
	for entries := []refstore.Entry(nil); len(entries) <= maxPageEntries; req.since = all.rev {
		var err error
		if all, err = r.changes(v, &req); err != nil {
			return nil, false // The scan that follows will meet the error, if it is the shard's.
		}
		entries = append(entries, all.entries...)
		if !all.behind {
			all.entries = entries
			return all, true
		}
	}
	return nil, false
}

// changes reads a page of the swaps made after req.since.
func (r *replica) changes(v view, req *scanRequest) (*page, error) {
	p, bytes := &page{era: v.table.era, slots: req.slots, delta: true}, 0
	var err error
	p.rev, err = r.readLog(v, req.since, func(c change) error {
		if c.number == 0 && bytes >= pageBytes {
			return errEnough
		}
		if c.chore || !req.contains(c.key) {
			return nil
		}
		e, err := c.entry(req.headBytes)
		if err == nil && req.slots.has(e.Key.Slot()) {
			p.entries, bytes = append(p.entries, e), bytes+len(c.key)+len(e.Value)
		}
		return err
	})
	p.behind = p.rev < v.rev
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
