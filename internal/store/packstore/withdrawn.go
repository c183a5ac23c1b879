package packstore

import (
	"context"
	"fmt"
	"sync"
)

// Withdrawn is the packs that one request may no longer read, though they are kept for others. It is safe for concurrent use.
type Withdrawn struct{ names sync.Map }

type withdrawnKey struct{}

// Add makes a pack gone for the request.
func (w *Withdrawn) Add(name Name) { w.names.Store(name, true) }

// From returns the context in which the request is to read.
func (w *Withdrawn) From(ctx context.Context) context.Context {
	return context.WithValue(ctx, withdrawnKey{}, w)
}

// Read is store.ReadBlocks, unless the pack has been withdrawn from the request. It comes before any cache or shared read.
func Read(ctx context.Context, store Store, at Location, first int64, count int) ([][]byte, error) {
	if w, ok := ctx.Value(withdrawnKey{}).(*Withdrawn); ok {
		if _, withdrawn := w.names.Load(at.Name); withdrawn {
			return nil, fmt.Errorf("%s: %w", at.Name, ErrGone)
		}
	}
	return store.ReadBlocks(ctx, at, first, count)
}
