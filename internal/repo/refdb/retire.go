package refdb

import (
	"context"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/refstore"
)

// MarkRetiring is the first step in reclaiming a DirMarker: no writer that sees the mark depends on the
// record without taking the mark off. The caller then advances the epoch, raises the floors to it,
// looks for dependants, and calls Remove with the record returned here.
func (l *DB) MarkRetiring(ctx context.Context, r *Record) (*Record, error) {
	if r.Retiring {
		return r, nil
	}
	marked := *r
	marked.Retiring = true
	return l.replace(ctx, marked)
}

// AskToLeave asks the next push to give a ref a new line, unless the ref has left this one already.
func (l *DB) AskToLeave(ctx context.Context, repo cluster.RepoID, name line.Name) error {
	_, err := l.amendLine(ctx, repo, name, nil, func(r *Record) (*refstore.Txn, error) {
		if !r.Exists() || r.Retiring {
			return nil, nil
		}
		r.Retiring = true
		return &refstore.Txn{}, nil
	})
	return err
}

// Hide is MarkRetiring for all of a FormerLine line but needs, which is those of one of its roots, or nothing.
// No writer that sees the mark borrows what it hides, and none takes it off. The ref can no longer be
// restored, so the hold loses its tip. The last step is Cut, or Remove if nothing is left.
func (l *DB) Hide(ctx context.Context, r *Record, needs line.Frontier) (*Record, error) {
	marked := *r
	marked.Retiring, marked.Line, marked.Tip, marked.Peeled = true, r.Line.Hide(needs), object.ID{}, object.ID{}
	return l.replace(ctx, marked)
}

// Cut makes a line's mark final, if the record is still as Hide left it. It returns the packs that were
// wholly hidden, which may now be deleted.
func (l *DB) Cut(ctx context.Context, marked *Record) (dropped []line.Pack, err error) {
	next := *marked
	next.Line, dropped = marked.Line.Cut()
	next.Retiring = false
	if _, err := l.replace(ctx, next); err != nil {
		return nil, err
	}
	return dropped, nil
}

// replace swaps the record that was read for r, once.
func (l *DB) replace(ctx context.Context, r Record) (_ *Record, err error) {
	r.Seen = l.epoch()
	r.Version, _, err = l.swap(ctx, refstore.Txn{Steps: []refstore.Step{r.put()}})
	if err != nil {
		return nil, err
	}
	l.publish(ctx, &r)
	return &r, nil
}

// Remove deletes holds or markers of one slot, if all are still as they were read. Before that, the
// slot's pack floor must have passed the birth of a FormerLine or AbortedLine line, and a DirMarker or a shared line must
// have been retired.
//
// Once a FormerLine or ReplacedPacks hold is removed, its packs may be deleted. Those of a WriteLease hold may
// not: the hold can outlast the transaction that published its pack.
func (l *DB) Remove(ctx context.Context, records ...*Record) error {
	var txn refstore.Txn
	for _, r := range records {
		txn.Steps = append(txn.Steps, r.remove())
	}
	_, _, err := l.swap(ctx, txn)
	return err
}
