package push

import (
	"context"
	"io"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
)

// Git knows the empty tree without storing it, so a push need not send it. A library that clones does need it, so a line gets it
// as it would any other tree.

var emptyTrees = [...]object.ID{emptyTreeOf(object.SHA1), emptyTreeOf(object.SHA256)}

func emptyTreeOf(f object.Format) object.ID {
	id, _ := f.Hash(object.TypeTree, nil) // It is no collision.
	return id
}

func isEmptyTree(id object.ID) bool { return id == emptyTrees[0] || id == emptyTrees[1] }

func emptyTree() origin {
	entry := packfile.AppendWhole(nil, object.TypeTree, nil)
	return origin{t: object.TypeTree, entryBytes: int64(len(entry)), copyTo: func(_ context.Context, w io.Writer) error {
		_, err := w.Write(entry)
		return err
	}}
}
