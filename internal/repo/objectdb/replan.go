package objectdb

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
)

// Replan runs attempt, and runs it again from fresh records if it fails because a pack is gone. That happens
// to a request which is slower than the grace period, or which began with an old copy of a record: the pack
// has since been compacted away (I5). There are at most maxAttempts, and the last one's error is returned.
// Each has the context that [Reader.Persist] gives.
//
// If discard is not nil, it is called after each such failure. It drops whatever the caller has derived from
// the old records, and reports whether another attempt may follow.
func (r *Reader) Replan(ctx context.Context, maxAttempts int, attempt func(context.Context) error, discard func() (again bool)) (err error) {
	try := func(gone int) error {
		reading, endLease := r.Persist(ctx, gone)
		defer endLease()
		return attempt(reading)
	}
	for gone := range maxAttempts {
		err = try(gone)
		if !r.RestartIfGone(err) || discard != nil && !discard() {
			break
		}
	}
	return err
}

// Persist returns the context for an attempt of a request that has no lease as a rule, once so many of its attempts have found
// a pack gone. After one it takes a lease, since it may be too slow. After two it doubts the copies of records as well.
func (r *Reader) Persist(ctx context.Context, gone int) (reading context.Context, end func()) {
	if gone == 0 {
		return ctx, func() {}
	}
	if gone > 1 {
		ctx = refdb.Patiently(ctx)
	}
	return r.LeaseIfSlow(ctx)
}

// RestartIfGone calls Restart if err says that a pack is gone, and reports whether it did. It is for a caller
// whose next attempt comes later, from a loop of its own.
func (r *Reader) RestartIfGone(err error) bool {
	gone := errors.Is(err, packstore.ErrGone)
	if gone {
		r.Restart()
	}
	return gone
}

// Restart forgets every line that the Reader has opened, and this node's copies of their records.
func (r *Reader) Restart() {
	for _, l := range r.lines {
		r.RefDB.Forget(r.Repo.ID, l.Name)
	}
	clear(r.lines)
	r.leasing.Lock()
	defer r.leasing.Unlock()
	r.opened, r.confined = nil, nil
}

// leasedLine is a copy of a line, and how far the request may go in it. Only the Reader's goroutine extends that.
type leasedLine struct {
	*line.Line
	reach atomic.Uint32
}

func (l *leasedLine) extend(to line.Position) {
	if uint32(to) > l.reach.Load() {
		l.reach.Store(uint32(to))
	}
}

func (r *Reader) noteOpened(l *line.Line) *leasedLine {
	leased := &leasedLine{Line: l}
	r.leasing.Lock()
	defer r.leasing.Unlock()
	r.opened = append(r.opened, leased)
	return leased
}

// Confine says that the request gives out no more of a scope's lines than the scope has. Its lease then holds though the
// rest of those lines is dropped.
func (r *Reader) Confine(s Scope) {
	confined := make([]line.Mark, len(s))
	for i, span := range s {
		confined[i] = line.Mark{Line: span.Line.ID, Position: span.Last}
	}
	r.leasing.Lock()
	defer r.leasing.Unlock()
	r.confined = confined
}

// LeaseIfSlow keeps the packs of the lines that are open, or come to be, from being deleted. They must be read in the
// context that it returns. If ctx is one of those already, that lease serves.
func (r *Reader) LeaseIfSlow(ctx context.Context) (reading context.Context, end func()) {
	if ctx.Value(leaseHolderKey{}) == r {
		return ctx, func() {}
	}
	return r.RefDB.LeaseIfSlow(context.WithValue(ctx, leaseHolderKey{}, r), r.Repo.ID, r.leasedPacks)
}

type leaseHolderKey struct{}

func (r *Reader) leasedPacks(yield func(packstore.Name, refdb.Reach) bool) {
	r.leasing.Lock()
	opened, confined := r.opened, r.confined
	r.leasing.Unlock()
	upTo := make(map[line.ID]line.Position, len(confined))
	for _, m := range confined {
		upTo[m.Line] = m.Position
	}
	for _, l := range opened {
		reach := refdb.Reach{Line: l.Name, Position: cmp.Or(upTo[l.ID], line.Position(l.reach.Load()))}
		for _, layer := range l.Snapshot.Layers {
			if !yield(layer.Name, reach) {
				return
			}
		}
		for _, k := range l.Packs {
			if !yield(k.Name, reach) {
				return
			}
		}
	}
}
