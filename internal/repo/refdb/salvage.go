package refdb

import (
	"context"
	"errors"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/refstore"
)

// Restorable reports whether a record is a pin from which its ref may still be restored.
func (db *DB) Restorable(r *Record) bool {
	hasTip := r.Discarded && !r.Tip.IsZero()
	return hasTip && !r.Retiring && clock.Since(r.Time) < db.Grace()
}

// Repin is Update for a Restorable pin, u.From, which keeps its tip. A new pin with the same time takes over the undo, and
// the old one only keeps its line. So the records are as if the ref had changed lines just before it was forced or deleted.
func (db *DB) Repin(ctx context.Context, u Update) error {
	if u.PendingPack != nil && u.PendingPack.sideloaded != nil {
		if _, err := u.PendingPack.Commit(); err != nil {
			return err
		}
	}
	current := u.From
	for range maxAttempts {
		if !db.Restorable(current) {
			return ErrMoved
		}
		var txn refstore.Txn
		u.PendingPack.guard(&txn)
		built, err := db.buildLine(ctx, u, current, &txn)
		if err != nil {
			return err
		}
		old, next := *current, *current
		old.Discarded, old.ByRestore, old.Seen = false, false, db.epoch()
		next.Key, next.Version, next.Seen = pinKey(old.Key.Repo, old.Ref(), built.ID), refstore.Absent, old.Seen
		next.Line = built
		txn.Steps = append([]refstore.Step{old.put(), next.put()}, txn.Steps...)
		version, found, err := db.swap(ctx, txn)
		switch _, fenced := errors.AsType[*refstore.FencedError](err); {
		case err == nil:
			old.Version, next.Version = version, version
			db.publish(ctx, &old, &next)
			return nil
		case fenced:
			return ErrOutdated
		case found == nil:
			return err
		default:
			current = found[0]
			u.PendingPack.observe(found)
		}
	}
	return refstore.ErrBusy
}
