package packstore

import "context"

type largeWriteKey struct{}

// AsLargeWrite makes all the packs of a context count as one large write, however small each is. A disk that is nearly full
// refuses those first, and so keeps its last room for pushes. See package space.
func AsLargeWrite(ctx context.Context) context.Context {
	return context.WithValue(ctx, largeWriteKey{}, true)
}

// IsLargeWrite reports whether a context comes from AsLargeWrite.
func IsLargeWrite(ctx context.Context) bool { return ctx.Value(largeWriteKey{}) != nil }
