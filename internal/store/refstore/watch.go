package refstore

import (
	"context"
	"errors"
	"iter"
)

// Watcher follows the swaps of a Store. No swap waits for a watcher, or costs more for it.
type Watcher interface {
	// Watch yields each change to the keys of a range once, and those of one key in order, until ctx
	// ends or it yields an error. It goes on from a cursor that a Watch of the same range yielded on any
	// node, or with an empty one from now. The range's HeadBytes applies; Except, Limit and Partial do not.
	//
	// The first Change is Idle, and comes once the watch is in place. To keep a copy of a range, wait
	// for that, List the range, and then apply the changes.
	Watch(ctx context.Context, r Range, from Cursor) iter.Seq2[Change, error]
}

// Cursor is a place in the stream of changes. It is opaque, and safe in a URL or a header.
type Cursor string

// Change is a key's new state, whose version is Absent if it was deleted.
type Change struct {
	Entry
	Before Entry
	// Cursor resumes after this change.
	Cursor Cursor
}

// Idle reports that the Change holds only a newer cursor, which keeps that of a quiet range from
// growing too old.
func (c Change) Idle() bool { return c.Key == Key{} }

var (
	// ErrTooOld means that some changes after a cursor are gone. The consumer must list again.
	ErrTooOld = errors.New("the cursor is too old")
	// ErrBadCursor means that no Watch made the cursor.
	ErrBadCursor = errors.New("not a cursor")
)
