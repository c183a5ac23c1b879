package pushtest

import (
	"context"
	"iter"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/store/refstore"
)

// LinesWith brings the table of commits up to date, and returns how many lines it has for a root.
func (c *Cluster) LinesWith(id object.ID) (lines int) {
	q := refstore.RootQuery{Repo: c.Repo.ID, Prefixes: [][]byte{id.Format().Bytes(&id)}}
	for found, err := range c.Refs.FindRoots(context.Background(), q) {
		if err != nil {
			c.t.Fatal(err)
		}
		lines += len(found.Matches)
	}
	return lines
}

// Searched is a ref store that calls Before ahead of each search for roots. If that fails, so does the search.
type Searched struct {
	refstore.Store
	Before func(refstore.RootQuery) error
}

// FindRoots implements refstore.Store.
func (s Searched) FindRoots(ctx context.Context, q refstore.RootQuery) iter.Seq2[refstore.FoundRoots, error] {
	if err := s.Before(q); err != nil {
		return func(yield func(refstore.FoundRoots, error) bool) { yield(refstore.FoundRoots{}, err) }
	}
	return s.Store.FindRoots(ctx, q)
}
