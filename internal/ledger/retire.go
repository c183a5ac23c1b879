package ledger

import (
	"context"

	"coppice.dev/coppice/internal/refstore"
)

// MarkRetiring is the first step in reclaiming a Marker or a shared Former line: no writer that sees
// the mark depends on the record without taking the mark off. The caller then advances the epoch,
// raises the floors to it, looks for dependants, and calls Remove with the record returned here.
func (l *Ledger) MarkRetiring(ctx context.Context, r *Record) (*Record, error) {
	if r.Retiring {
		return r, nil
	}
	marked := *r
	marked.Retiring = true
	version, _, err := l.swap(ctx, refstore.Txn{Steps: []refstore.Step{marked.put()}})
	if err != nil {
		return nil, err
	}
	marked.Version = version
	return &marked, nil
}

// Remove deletes holds or markers of one slot, if all are still as they were read. Before that, the
// slot's pack floor must have passed the birth of a Former or Barred line, and a Marker or a shared line must
// have been retired.
//
// Once a Former or Replaced hold is removed, its packs may be deleted. Those of a Writing hold may
// not: the hold can outlast the transaction that published its pack.
func (l *Ledger) Remove(ctx context.Context, records ...*Record) error {
	var txn refstore.Txn
	for _, r := range records {
		txn.Steps = append(txn.Steps, r.remove())
	}
	_, _, err := l.swap(ctx, txn)
	return err
}
