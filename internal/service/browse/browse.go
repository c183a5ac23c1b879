// Package browse does for a client with no clone what Git would do in one.
//
//	names.go    find the commit that a name stands for
//	tree.go     look up a path, and list folders
//	blob.go     read a file of any size
//	history.go  list commits, and relate two of them
//	diff.go     compare two trees, by package merge
//	describe.go say what a commit says, in UTF-8
//	archive.go  write a tree as a tar or zip file, with pathspec.go and subst.go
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
	memory *budget.Room
}

func (t Tree) attributes() *merge.Attributes {
	return merge.NewAttributes(objects{t.Scope, new(budget.Room)}, t.ID)
}

func (o objects) Size(ctx context.Context, id object.ID) (int64, error) {
	e, err := o.Entry(ctx, id)
	return e.Size, err
}

func (o objects) Read(ctx context.Context, id object.ID) ([]byte, error) {
	found, err := o.ObjectWithin(ctx, id, o.memory.Take)
	return found.Data, err
}

func (objects) Write(context.Context, object.Type, []byte, merge.Version) (object.ID, error) {
	return object.ID{}, errors.ErrUnsupported
}

func (objects) Work(ctx context.Context, bytes int) error { return budget.Work(ctx, bytes) }

func (o objects) Keep(ctx context.Context, bytes int) error { return o.memory.Take(ctx, int64(bytes)) }

func (o objects) Release(_ context.Context, bytes int) { o.memory.Give(int64(bytes)) }
