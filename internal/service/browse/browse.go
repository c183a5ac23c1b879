// Package browse does for a client with no clone what Git would do in one.
//
//	names.go    find the commit that a name stands for
//	tree.go     look up a path, and list folders
//	blob.go     read a file of any size
//	history.go  list commits, and relate two of them
//	diff.go     compare two trees, by package merge
//	archive.go  write a tree as a tar or zip file
//	edit.go     make a commit, and the pack that would push it
//
// It changes nothing, knows no transport, and draws on the request's budget for all that it reads and keeps (I7).
package browse

import (
	"context"
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/budget"
)

// ErrNotFound says that there is no such ref, object or path.
var ErrNotFound = errors.New("not found")

// A Refusal is a request that cannot be met as it stands. Its text is meant for the user.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func refuse(format string, args ...any) error { return Refusal(fmt.Sprintf(format, args...)) }

// objects is a scope as package merge reads it.
type objects struct {
	objectdb.Scope
	// The reader holds on to every object of the type kept, and to a few at a time of any other.
	kept    object.Type
	passing *room
}

func (t Tree) attributes() *merge.Attributes {
	return merge.NewAttributes(objects{t.Scope, object.TypeBlob, new(room)}, t.ID)
}

func (o objects) Size(ctx context.Context, id object.ID) (int64, error) {
	e, err := o.Entry(ctx, id)
	return e.Size, err
}

func (o objects) Read(ctx context.Context, id object.ID) ([]byte, error) {
	found, err := o.Object(ctx, id)
	if err != nil {
		return nil, err
	} else if found.Type == o.kept {
		return found.Data, budget.Keep(ctx, len(found.Data))
	}
	return found.Data, o.passing.fit(ctx, 2*int64(len(found.Data)))
}

func (objects) Write(context.Context, object.Type, []byte, merge.Version) (object.ID, error) {
	return object.ID{}, errors.ErrUnsupported
}

func (objects) Work(ctx context.Context, bytes int) error { return budget.Work(ctx, bytes) }

// room is memory that is used again and again while the client is waited for. The budget keeps the most that it has held.
type room struct{ keptBytes int64 }

func (r *room) fit(ctx context.Context, bytes int64) error {
	if bytes <= r.keptBytes {
		return nil
	}
	more := bytes - r.keptBytes
	r.keptBytes = bytes
	return budget.Keep(ctx, more)
}
