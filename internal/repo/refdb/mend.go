package refdb

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/refstore"
)

// Mending may put the roots of a lost pack in another order, which suits every record that its scan has found. So
// no other record may come to name those positions by the old order. The steps are those of a deletion (I5):
//
//	mark    the pack is marked as lost, and no writer who sees that rests on it
//	fence   FenceBorrowers stops those who looked earlier
//	scan    finds those who came before the fence
//	swap    a Rewrite, which fails if the mark has been off meanwhile
//
// The swap raises the line's count of mends, as does taking the mark off. A writer who is fenced looks again, and
// builds its change again if the count is not the one that it knew.
//
// The scan passes over roots that rest on a second marked pack, so that mark must not come off between the scan and
// the swap. Whoever finds such a pack calls InterruptMends, which stops a mend that began earlier, and then checks the
// roots. The fence of a mend that begins later stops MarkFound.
//
// Nor may that pack be mended meanwhile, or two mends would each leave the same root to the other. So a line is mended
// only once its own bases are sound, and a mend calls Overtake on the other bases of its borrowers.

// Mending is what the mending of a line went by.
type Mending struct {
	// Mends is the line's count, in a record from before the fence that had the mark.
	Mends uint32
	// Bases are those that the line rests on.
	Bases []line.Base
	// Fenced, if not zero, is what Overtake returned.
	Fenced cluster.Epoch
}

// FenceBorrowers returns once no update can be applied whose writer has not looked at its bases since the call
// began. It needs the catalog group and every shard. A caller who is one of many waits a moment, to share an epoch with the others.
func (db *DB) FenceBorrowers(ctx context.Context, oneOfMany bool) error {
	advance := db.catalog.AdvanceEpoch
	if oneOfMany {
		advance = db.catalog.NextEpoch
	}
	epoch, err := advance(ctx)
	if err != nil {
		return err
	}
	return db.store.Raise(ctx, refstore.Fence{Mends: epoch})
}

// Overtake fails with ErrOutdated if any of some lines has been mended since its record was read. It returns an epoch
// for the caller's swap to rely on. Of two mends that call it, the one with the later epoch either sees the other's swap,
// or stops it.
func (db *DB) Overtake(ctx context.Context, read []*Record) (cluster.Epoch, error) {
	if len(read) == 0 {
		return 0, nil
	}
	epoch, err := db.catalog.AdvanceEpoch(ctx) // No other caller gets the same.
	if err == nil {
		err = db.store.Raise(ctx, refstore.Fence{Mends: epoch})
	}
	if err != nil {
		return 0, err
	}
	names := make([]line.Name, len(read))
	for i, r := range read {
		names[i] = r.Line.Name
	}
	now, errs := db.Lines(ctx, read[0].Key.Repo, names)
	for i, err := range errs {
		if err == nil && now[i].Line.Mends != read[i].Line.Mends {
			return 0, ErrOutdated
		} else if err != nil && !errors.Is(err, ErrNoLine) {
			return 0, err
		}
	}
	return epoch, nil
}

// RemainingLines returns the current records of those of some lines that still exist. This node then uses no older copy.
func (db *DB) RemainingLines(ctx context.Context, repo cluster.RepoID, names []line.Name) ([]*Record, error) {
	if len(names) == 0 {
		return nil, nil
	}
	records, errs := db.Lines(ctx, repo, names)
	errs = slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, ErrNoLine) })
	return slices.DeleteFunc(records, func(r *Record) bool { return r == nil }), errors.Join(errs...)
}

// InterruptMends returns once no mend can be published that began before some records of its line were read.
func (db *DB) InterruptMends(ctx context.Context, records []*Record) error {
	for _, read := range records {
		_, err := db.amendLine(ctx, read.Key.Repo, read.Line.Name, nil, func(r *Record) (*refstore.Txn, error) {
			if r.Line.Mends != read.Line.Mends {
				return nil, nil
			}
			r.Line = new(*r.Line)
			r.Line.Mends++
			return &refstore.Txn{}, nil
		})
		if err != nil && !errors.Is(err, ErrNoLine) {
			return err
		}
	}
	return nil
}

// relyOnOrder checks that some bases are as their borrower knew them, by copies from the epoch since or later, and
// notes in txn how old those were. That goes for a base which the record names already, since each new root says
// how much of it it covers.
func (db *DB) relyOnOrder(
	ctx context.Context, repo cluster.RepoID, bases []line.Base, since cluster.Epoch, txn *refstore.Txn,
) error {
	for _, base := range bases {
		if base.Position == 0 {
			continue
		}
		fits := func(r *Record) bool { return r.shared() && r.Line.Mends == base.Mends && r.Line.Len() >= base.Position }
		r, err := db.recentLine(ctx, repo, base.Name, func(r *Record) bool { return r.Seen >= since && fits(r) })
		switch {
		case errors.Is(err, ErrNoLine), err == nil && !fits(r):
			return ErrOutdated
		case err != nil:
			return asUnavailable(err)
		}
		if err := r.Line.Intact(base.Position); err != nil {
			return err
		}
		txn.Relies.Mends = oldest(txn.Relies.Mends, r.Seen)
	}
	return nil
}
