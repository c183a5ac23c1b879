// Package checks keeps commit statuses (status.go) and the changes that wait for them (change.go, queue.go), as JSON in the ref store.
// Package mergequeue decides what becomes of those changes.
package checks

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// Lifetime is how long a status or an outcome is kept, and how long a change may wait.
const Lifetime = cluster.ChangeLifetime

// maxAttempts bounds how often one write begins again, while others get there first.
const maxAttempts = 32

// put is the step that replaces a version of a key with a value.
func put(key refstore.Key, version refstore.Version, value any) refstore.Step {
	body, _ := json.Marshal(value) // Nothing of this package can fail to encode.
	note := refdb.Record{Kind: refdb.Note, Time: clock.Now(), Body: body}
	return refstore.Step{Key: key, Expect: version, Put: note.Encode()}
}

// decode leaves its target as it is if the record is absent.
func decode(r *refdb.Record, into any) error {
	if r.Kind == refdb.Absent {
		return nil
	}
	if err := json.Unmarshal(r.Body, into); err != nil {
		return fmt.Errorf("the record of %q: %w", r.Key.Name, err)
	}
	return nil
}

// list decodes the records of a range.
func list[T any](ctx context.Context, db *refdb.DB, keys refstore.Range, decode func(*refdb.Record) (T, error)) (all []T, _ error) {
	for r, err := range db.Notes(ctx, keys) {
		var value T
		if err == nil {
			value, err = decode(r)
		}
		if err != nil {
			return nil, err
		}
		all = append(all, value)
	}
	return all, nil
}

// IsConflict reports whether a write failed only because another came first.
func IsConflict(err error) bool {
	_, is := errors.AsType[*refstore.ConflictError](err)
	return is
}

// Retry repeats a read and a write while the write conflicts or has an unknown outcome. Each attempt must recognise
// the work of an earlier one. Once an outcome has been unknown, only a success ends the doubt (I3).
func Retry(ctx context.Context, attempt func() error) (err error) {
	inDoubt := false
	for range maxAttempts {
		err = attempt()
		unknown := errors.Is(err, refstore.ErrUnknown)
		inDoubt = inDoubt || unknown
		again := unknown || IsConflict(err)
		if !again || ctx.Err() != nil {
			break
		}
	}
	switch {
	case err != nil && inDoubt:
		return fmt.Errorf("%w: %s", refstore.ErrUnknown, err.Error())
	case IsConflict(err):
		return refstore.ErrBusy
	}
	return err
}
