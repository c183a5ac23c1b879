package refdb

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// MarkRetiring is the first step in reclaiming a DirMarker: no writer that sees the mark depends on the
// record without taking the mark off. The caller then advances the epoch, raises the watermarks to it,
// looks for dependants, and calls Remove with the record returned here.
func (db *DB) MarkRetiring(ctx context.Context, r *Record) (*Record, error) {
	if r.Retiring {
		return r, nil
	}
	marked := *r
	marked.Retiring = true
	return db.replace(ctx, marked)
}

// AskToLeave asks the next push to give a ref a new line, unless the ref has left this one already.
func (db *DB) AskToLeave(ctx context.Context, repo cluster.RepoID, name line.Name) error {
	_, err := db.amendLine(ctx, repo, name, nil, func(r *Record) (*refstore.Txn, error) {
		if !r.Exists() || r.Retiring {
			return nil, nil
		}
		r.Retiring = true
		return &refstore.Txn{}, nil
	})
	return err
}

// EndGrace dates the pin of a line that its ref has left so far back that it has served its time, whatever the grace period.
func (db *DB) EndGrace(ctx context.Context, repo cluster.RepoID, name line.Name) error {
	longAgo := time.Unix(1, 0)
	_, err := db.amendLine(ctx, repo, name, nil, func(r *Record) (*refstore.Txn, error) {
		if r.Kind != FormerLine || r.Time.Equal(longAgo) {
			return nil, nil
		}
		r.Time = longAgo
		return &refstore.Txn{}, nil
	})
	return err
}

// SetOwners is for a migration. It changes nothing else, and fails if the record has changed since it was read.
func (db *DB) SetOwners(ctx context.Context, r *Record, owners []Owner) error {
	next := *r
	next.Owners = owners
	_, err := db.replace(ctx, next)
	return err
}

// Doubt is for the migration to format 3. It gives a line wider bases, by which its roots go from a position on. The line
// ends, so that those never widen again.
func (db *DB) Doubt(ctx context.Context, r *Record, from line.Position, bases []line.Base) (*Record, error) {
	next := *r
	next.Line = new(*r.Line)
	next.Line.Doubted, next.Line.Bases, next.Line.Born = from, bases, 0
	return db.replace(ctx, next)
}

// Hide is MarkRetiring for all of a FormerLine but needs, which is those of one of its roots, or nothing.
// No writer that sees the mark borrows what it hides, and none takes it off. The ref can no longer be
// restored, so the pin loses its tip. The last step is Cut, or Remove if nothing is left.
// The caller gives the grace period by which it judged what must be kept.
func (db *DB) Hide(ctx context.Context, r *Record, needs line.Frontier, grace time.Duration) (*Record, error) {
	relies, err := db.relyOnGrace(grace)
	if err != nil {
		return nil, err
	}
	return db.mark(ctx, r, needs, relies)
}

// Ease is Hide for a mark that is to show more than it does. The caller gives the repository's count of purges from before it found the
// borrower, since a later purge may have taken that away. A purge raises the policy watermark, which stops one who has not heard of it.
func (db *DB) Ease(ctx context.Context, r *Record, needs line.Frontier, grace time.Duration, purges uint32) (*Record, error) {
	relies, err := db.relyOnGrace(grace)
	if err != nil {
		return nil, err
	}
	if db.purges(r.Key.Repo) != purges {
		return nil, ErrOutdated
	}
	return db.mark(ctx, r, needs, relies)
}

func (db *DB) mark(ctx context.Context, r *Record, needs line.Frontier, relies refstore.Fence) (*Record, error) {
	marked := *r
	marked.Retiring, marked.Line, marked.Tip, marked.Peeled = true, r.Line.Hide(needs), object.ID{}, object.ID{}
	return db.replaceRelying(ctx, marked, relies)
}

// Cut makes a line's mark final, if the record is still as Hide left it. It returns the packs that were
// wholly hidden, which may now be deleted.
func (db *DB) Cut(ctx context.Context, marked *Record) (dropped []line.Pack, err error) {
	next := *marked
	next.Line, dropped = marked.Line.Cut()
	next.Retiring = false
	if _, err := db.replace(ctx, next); err != nil {
		return nil, err
	}
	return dropped, nil
}

// Punch puts a pack with holes in place of the last one of a line that has been cut, if the record is still as it was read.
func (db *DB) Punch(ctx context.Context, cut *Record, punched packstore.Location) (*Record, error) {
	return db.amendLine(ctx, cut.Key.Repo, cut.Line.Name, nil, func(r *Record) (*refstore.Txn, error) {
		if r.Version != cut.Version || r.Retiring {
			return nil, ErrOutdated
		}
		last := len(r.Line.Packs) - 1
		old := r.Line.Packs[last:]
		r.Line, _ = r.Line.Replace(old, punched)
		r.Line.Packs[last].Lost = old[0].Lost
		return &refstore.Txn{Steps: []refstore.Step{replacedPin(r.Key.Repo, r.Line.Ref, old).put()}}, nil
	})
}

// replace swaps the record that was read for r, once.
func (db *DB) replace(ctx context.Context, r Record) (*Record, error) {
	return db.replaceRelying(ctx, r, refstore.Fence{})
}

func (db *DB) replaceRelying(ctx context.Context, r Record, relies refstore.Fence) (_ *Record, err error) {
	r.Seen = db.epoch()
	r.Version, _, err = db.swap(ctx, refstore.Txn{Relies: relies, Steps: []refstore.Step{r.put()}})
	if err != nil {
		return nil, err
	}
	db.publish(ctx, &r)
	return &r, nil
}

// Remove deletes pins or markers of one slot, if all are still as they were read. Before that, the
// slot's pack watermark must have passed the birth of a FormerLine or AbortedLine, and a DirMarker or a shared line
// must have been retired.
//
// Once a FormerLine or ReplacedPacks pin is removed, its packs may be deleted. Those of a WriteLease may not: the
// lease can outlast the transaction that published its pack.
func (db *DB) Remove(ctx context.Context, records ...*Record) error {
	return db.remove(ctx, refstore.Fence{}, records)
}

// Expire is Remove for records that were judged by a grace period. It fails if that has since been made longer.
func (db *DB) Expire(ctx context.Context, grace time.Duration, records ...*Record) error {
	relies, err := db.relyOnGrace(grace)
	if err != nil {
		return err
	}
	return db.remove(ctx, relies, records)
}

// relyOnGrace returns the fence for a transaction that is right only if the grace period is no longer than this. A
// change of that setting raises the policy watermark, which stops a worker that has not heard of it.
func (db *DB) relyOnGrace(grace time.Duration) (refstore.Fence, error) {
	state := db.catalog.State()
	if state.Grace > grace {
		return refstore.Fence{}, ErrOutdated
	}
	return refstore.Fence{Policy: state.Revision}, nil
}

func (db *DB) remove(ctx context.Context, relies refstore.Fence, records []*Record) error {
	txn := refstore.Txn{Relies: relies}
	for _, r := range records {
		txn.Steps = append(txn.Steps, r.remove())
	}
	_, _, err := db.swap(ctx, txn)
	return err
}
