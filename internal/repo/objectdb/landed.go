package objectdb

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/store/index"
)

// A root lists the pushed commits that the merge queue made it from. No clone knows those, so the index has a second
// copy, from which a lost pack can be mended.

// LandedEntry says that the merge queue made a commit from a pushed one.
func LandedEntry(repo cluster.RepoID, made, pushed object.ID, now time.Time) index.Entry {
	return index.Entry{Key: landedKey(repo, made), Member: string(pushed[:]), Stamp: now, Consistency: index.Async}
}

func landedKey(repo cluster.RepoID, made object.ID) index.Key {
	return index.Key{Kind: index.KindLanded, Repo: repo, Name: string(made[:])}
}

// IndexedLanded returns the pushed commits that the index names for a commit.
func (s *Store) IndexedLanded(ctx context.Context, repo cluster.RepoID, made object.ID) (pushed []object.ID, _ error) {
	entries, err := s.Index.Get(ctx, landedKey(repo, made), index.MaxMembers)
	for _, e := range entries {
		var id object.ID
		copy(id[:], e.Member)
		pushed = append(pushed, id)
	}
	return pushed, err
}
