package refdb

import (
	"context"
	"errors"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/refstore"
)

// A restore fills a hidden repository, which no push can reach and retirement leaves alone. So it writes records as a
// backup has them, and need not look at their bases. Each swap relies on a catalog in which the repository is still
// being restored, and the policy watermark stops it once that is over.
//
// A line that keeps its id has ended, as after a recovery. The original may have grown since the backup, and one
// position must never name two roots. Such a line has no epoch of birth.

// RestoreRef creates the record of a ref. Its line has one pack, which is pending, or else none.
func (db *DB) RestoreRef(ctx context.Context, repo cluster.RepoID, r Record, pending *PendingPack) error {
	r.Key, r.Kind = refKey(repo, r.Line.Ref), Live
	if pending == nil { // No pack holds its id, so it can have a new one, and go on.
		r.Line = new(*r.Line)
		r.Line.ID, r.Line.Born, r.Line.Doubted = line.NewID(), db.epoch(), 0
	}
	return db.restore(ctx, &r, pending)
}

// RestoreShared creates the pin of a shared line, whose one pack is pending.
func (db *DB) RestoreShared(ctx context.Context, repo cluster.RepoID, l *line.Line, pending *PendingPack) error {
	return db.restore(ctx, &Record{Key: pinKey(repo, l.Ref, l.ID), Kind: FormerLine, Time: clock.Now(), Line: l}, pending)
}

func (db *DB) restore(ctx context.Context, r *Record, pending *PendingPack) error {
	r.Ops = []Op{newOp()}
	for range maxAttempts {
		relies, err := db.relyOnRestoring(r.Key.Repo)
		if err == nil && r.Exists() {
			if relies.Tags, _, err = db.unseal(ctx, r.Key, 0); err == nil {
				relies.Names, err = db.claimDirectories(ctx, r.Key.Repo, r.Ref())
			}
		}
		if err != nil {
			return err
		}
		txn := refstore.Txn{Relies: relies, Steps: []refstore.Step{r.put()}}
		pending.guard(&txn)
		r.Seen = db.epoch()
		var found []*Record
		if r.Version, found, err = db.swap(ctx, txn); err == nil {
			db.publish(ctx, r)
		}
		leaseChanged := found != nil && found[0].Version == refstore.Absent
		if _, fenced := errors.AsType[*refstore.FencedError](err); !fenced && !leaseChanged {
			return err
		}
		pending.observe(found)
	}
	return ErrOutdated
}

// RestorePack appends a pack, with the positions after after up to last, to a line that is being restored.
func (db *DB) RestorePack(ctx context.Context, name line.Name, pending *PendingPack, after, last line.Position) (*Record, error) {
	repo := pending.at.Name.Repo
	return db.amendLine(ctx, repo, name, pending, func(r *Record) (*refstore.Txn, error) {
		if r.Line.Len() >= last {
			return nil, nil
		}
		if r.Line.Len() != after {
			return nil, ErrOutdated
		}
		relies, err := db.relyOnRestoring(repo)
		txn := &refstore.Txn{Relies: relies}
		r.Line = r.Line.Append(pending.at, int(last-after))
		pending.guard(txn)
		return txn, err
	})
}

func (db *DB) relyOnRestoring(id cluster.RepoID) (refstore.Fence, error) {
	state := db.catalog.State()
	if !state.RepoByID(id).Is(cluster.Restoring) || state.Revision < db.watermark.Load().Policy {
		return refstore.Fence{}, ErrOutdated
	}
	return refstore.Fence{Policy: state.Revision}, nil
}
