package objectdb

import (
	"context"
	"errors"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
)

// Replan runs attempt, and runs it again from fresh records if it fails because a pack is gone. That happens
// to a request which is slower than the grace period, or which began with an old copy of a record: the pack
// has since been compacted away (I5). There are at most maxAttempts, and the last one's error is returned.
//
// If discard is not nil, it is called after each such failure. It drops whatever the caller has derived from
// the old records, and reports whether another attempt may follow.
func (r *Reader) Replan(maxAttempts int, attempt func() error, discard func() (again bool)) (err error) {
	for range maxAttempts {
		err = attempt()
		if !r.RestartIfGone(err) || discard != nil && !discard() {
			break
		}
	}
	return err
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
	r.opened = nil
}

// LeaseIfSlow keeps the packs of the lines that are open from being deleted, for a request that can no longer plan
// again.
func (r *Reader) LeaseIfSlow(ctx context.Context) (end func()) {
	opened := r.opened
	return r.RefDB.LeaseIfSlow(ctx, r.Repo.ID, func(yield func(packstore.Name, line.ID) bool) {
		for _, l := range opened {
			for _, layer := range l.Snapshot.Layers {
				if !yield(layer.Name, l.ID) {
					return
				}
			}
			for _, k := range l.Packs {
				if !yield(k.Name, l.ID) {
					return
				}
			}
		}
	})
}
