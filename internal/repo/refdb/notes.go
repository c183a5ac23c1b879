package refdb

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/store/refstore"
)

// A Note is a record that names no pack, and whose Body another package gives meaning. Every note goes with its
// repository, and those of refstore.NoteKinds and of deleted files are in backups.

// A Permit checks a write against a catalog that is at least as new as watermark, and returns that catalog's revision.
type Permit = func(ctx context.Context, watermark int64) (revision int64, _ error)

// ReadNotes returns the record of each key, which may be Absent.
func (db *DB) ReadNotes(ctx context.Context, keys ...refstore.Key) ([]*Record, error) {
	notes, errs := db.ReadEachNote(ctx, keys...)
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	return notes, nil
}

// ReadEachNote is ReadNotes for a caller that can do without some. A key has a record or an error.
func (db *DB) ReadEachNote(ctx context.Context, keys ...refstore.Key) (notes []*Record, errs []error) {
	for page := range slices.Chunk(keys, keysPerRead) {
		records, failures := db.read(ctx, page...)
		notes, errs = append(notes, records...), append(errs, failures...)
	}
	return notes, errs
}

// ReadNotesInReach is ReadEachNote, but does not wait for a shard that is down.
func (db *DB) ReadNotesInReach(ctx context.Context, keys ...refstore.Key) (notes []*Record, errs []error) {
	for page := range slices.Chunk(keys, keysPerRead) {
		queries := make([]refstore.Query, len(page))
		for i, key := range page {
			queries[i] = refstore.Query{Key: key, Partial: true}
		}
		seen := db.epoch()
		for i, result := range db.store.Read(ctx, queries...) {
			result.Key = page[i]
			note, err := db.record(result, nil, seen)
			notes, errs = append(notes, note), append(errs, err)
		}
	}
	return notes, errs
}

const keysPerRead = 1024

// Notes yields the records of a range in name order.
func (db *DB) Notes(ctx context.Context, r refstore.Range) iter.Seq2[*Record, error] {
	return db.decoded(ctx, r)
}

// SwapNotes applies one transaction, with the errors of a refstore.Store's Swap. The permit may be nil.
func (db *DB) SwapNotes(ctx context.Context, permit Permit, steps ...refstore.Step) (refstore.Version, error) {
	return db.SwapNotesFor(ctx, "", permit, steps...)
}

// SwapNotesFor is SwapNotes with a refstore.Txn's Payer.
func (db *DB) SwapNotesFor(ctx context.Context, payer string, permit Permit, steps ...refstore.Step) (version refstore.Version, err error) {
	for range maxAttempts {
		txn := refstore.Txn{Steps: steps, Payer: payer}
		if permit != nil {
			if txn.Relies.Policy, err = permit(ctx, db.watermark.Load().Policy); err != nil {
				break
			}
		}
		version, _, err = db.swap(ctx, txn)
		if _, fenced := errors.AsType[*refstore.FencedError](err); !fenced {
			break
		}
	}
	return version, err
}

// overtakes reports whether any of some records is not as one of some steps expects.
func overtakes(found []*Record, steps []refstore.Step) bool {
	return slices.ContainsFunc(steps, func(step refstore.Step) bool {
		return slices.ContainsFunc(found, func(r *Record) bool { return r.Key == step.Key && r.Version != step.Expect })
	})
}
