package packstore

import "context"

type restoreKey struct{}

// AsRestore marks all the packs of a context as parts of a restore. A disk that is filling refuses those first,
// however small each is, and so keeps its last room for pushes. See package space.
func AsRestore(ctx context.Context) context.Context {
	return context.WithValue(ctx, restoreKey{}, true)
}

// IsRestore reports whether a context comes from AsRestore.
func IsRestore(ctx context.Context) bool { return ctx.Value(restoreKey{}) != nil }
