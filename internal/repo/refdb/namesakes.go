package refdb

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/store/refstore"
)

// NamesakeError reports that a ref was not created, because one of its Update's Namesakes exists.
type NamesakeError struct{ With string }

func (e *NamesakeError) Error() string { return fmt.Sprintf("%s exists", e.With) }

// guardNamesakes has a creation require that its namesakes are absent. The refs that one short name may mean share a
// slot, so of two that are made at once, one fails. A namesake in another slot can only be read.
//
// To read a contested one is not enough, so its name is also claimed as a directory. Its own creation must then take the name back
// through the fence, and read its namesakes again. By then this creation has applied, or never will.
func (db *DB) guardNamesakes(ctx context.Context, u Update, txn *refstore.Txn) (err error) {
	if u.Namesakes == nil {
		return nil
	}
	verdict := u.Namesakes()
	if verdict.Refusal != nil {
		return verdict.Refusal
	}
	var elsewhere []refstore.Key
	for _, ref := range verdict.MustBeAbsent {
		if key := refKey(u.From.Key.Repo, ref); key.Slot() != u.From.Key.Slot() {
			elsewhere = append(elsewhere, key)
		} else if ref != u.Twin { // That has a step already, and comes back here if it exists.
			txn.Steps = append(txn.Steps, refstore.Step{Key: key})
		}
	}
	if len(elsewhere) == 0 {
		return nil
	}
	records, errs := db.read(ctx, append(elsewhere, u.From.Key)...)
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	if records[len(elsewhere)].Exists() {
		return ErrMoved // It is no creation after all.
	}
	if err := refuseNamesakes(u.From.Key, records); err != nil {
		return err
	}
	if contested := refKey(u.From.Key.Repo, verdict.Contested); slices.Contains(elsewhere, contested) {
		txn.Relies.Names, err = db.placeMarker(ctx, markerKey(contested.Repo, contested.Name), u.From.Key.Name)
	}
	return asUnavailable(err)
}

// refuseNamesakes returns a *NamesakeError if some records show any ref but one.
func refuseNamesakes(own refstore.Key, records []*Record) error {
	for _, r := range records {
		isOtherRef := r.Key.Kind == refstore.KindRef && r.Key != own
		if isOtherRef && r.Exists() {
			return &NamesakeError{With: r.Key.Name}
		}
	}
	return nil
}
