package replica

import (
	"context"
	"sort"
	"sync"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

const (
	// maxCatchUpRevisions is how far behind a checkpoint may be. Past that, to read the log would cost
	// more than to scan ten thousand keys.
	maxCatchUpRevisions = 32 * LogWindow
	// maxRangeLogs bounds the ranges that a replica follows (I7).
	maxRangeLogs = 64
)

// maxCatchUpChanges bounds the same in writes, to whatever keys, since a revision may have a thousand (I7). A catch-up that
// outlasted its call would be begun again and again, from the same checkpoint.
var maxCatchUpChanges = 1 << 16

// rangeLog is the part of a shard's log that concerns one range. Every gateway follows the same listed refs, which few swaps
// change. So the log is read once for them all.
type rangeLog struct {
	mu sync.Mutex
	// It has every change after the revision from, up to to.
	from, to int64
	changes  []datedEntry
}

type datedEntry struct {
	rev int64
	refstore.Entry
}

// serveChanges sends what has changed since the caller's checkpoint, or else only where the shard stands.
func (r *replica) serveChanges(_ context.Context, in []byte, out *proto.Response) error {
	req, err := proto.DecodeScanRequest(in)
	if err != nil {
		return err
	}
	asked := proto.ScanRequest{Span: req.Span, Except: req.Except, HeadBytes: req.HeadBytes, RecoveryEpoch: req.RecoveryEpoch}
	log, _ := r.rangeLogs.SetIfAbsent(string(asked.Encode()), new(rangeLog))
	return r.withSnapshot(lengthy, 0, func(v snapshot) error {
		p, ok := r.changesSince(v, req, log, maxCatchUpRevisions)
		if !ok {
			p = &proto.Page{Rev: v.rev, RecoveryEpoch: v.table.RecoveryEpoch, Slots: v.table.Owned}
		}
		out.SetPage(p)
		return nil
	})
}

// changesSince returns the swaps from req.Since up to the snapshot, if they are few, no slot has come or gone meanwhile, and
// it need read only so many revisions.
func (r *replica) changesSince(v snapshot, req *proto.ScanRequest, l *rangeLog, revisions int64) (*proto.Page, bool) {
	sameSlots := req.Since >= v.table.StableSince && req.Slots == v.table.Owned
	sameHistory := req.Since <= v.rev && req.RecoveryEpoch == v.table.RecoveryEpoch
	if !sameSlots || !sameHistory {
		return nil, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	overlaps := l.from <= req.Since && req.Since <= l.to+LogWindow
	if !overlaps || l.from == 0 {
		if v.rev-req.Since > revisions {
			return nil, false
		}
		l.from, l.to, l.changes = req.Since, req.Since, nil
	}
	if v.rev-l.to > revisions || !r.extend(v, req, l) {
		l.from, l.to, l.changes = 0, 0, nil
		return nil, false
	}
	p := &proto.Page{Rev: v.rev, RecoveryEpoch: v.table.RecoveryEpoch, Slots: req.Slots, Delta: true}
	for _, c := range l.changes[l.after(req.Since):l.after(v.rev)] {
		if req.Slots.Has(c.Key.Slot()) {
			p.Entries = append(p.Entries, c.Entry)
		}
	}
	return p, l.from <= req.Since
}

// after returns the place of the first change that is later than a revision.
func (l *rangeLog) after(rev int64) int {
	return sort.Search(len(l.changes), func(i int) bool { return l.changes[i].rev > rev })
}

// extend brings a range's log up to a snapshot, and drops its oldest changes if it has over a page.
func (r *replica) extend(v snapshot, req *proto.ScanRequest, l *rangeLog) bool {
	for read := 0; l.to < v.rev; {
		reached, err := r.readLog(v, l.to, func(c change) error {
			read++
			followedChanges.Inc()
			if c.task || !req.Contains(c.key) {
				return nil
			}
			e, err := c.entry(req.HeadBytes)
			l.changes = append(l.changes, datedEntry{c.rev, e})
			return err
		})
		if err != nil || read > maxCatchUpChanges {
			return false // The scan that follows will meet any error, if it is the shard's.
		}
		l.to = reached
		if over := len(l.changes) - proto.MaxPageEntries; over > 0 {
			l.from = l.changes[over-1].rev
			l.changes = l.changes[l.after(l.from):]
		}
	}
	return true
}
