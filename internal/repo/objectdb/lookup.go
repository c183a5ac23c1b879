package objectdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// lookupsAtOnce bounds the calls of Search.Within that one search has under way.
const lookupsAtOnce = 16

// linesPerRead bounds one read of the ref store.
var linesPerRead = limit.Of(256, 2)

// RootHint is the entry of the cache which says that a line may hold a root.
func RootHint(repo cluster.RepoID, id object.ID, on line.Name) cache.Entry {
	return cache.Entry{Key: rootKey(repo, id), Member: string(on.ID[:]) + on.Ref}
}

func rootKey(repo cluster.RepoID, id object.ID) cache.Key {
	return cache.Key{Kind: cache.KindRoot, Repo: repo, Name: string(bytesOf(id))}
}

// leads are the lines that may hold each of some ids. None counts for anything until its record and packs bear that out (I4).
type leads map[object.ID][]line.Name

// CachedLines returns the lines that the cache names for a root, the latest first.
func (r *Reader) CachedLines(ctx context.Context, id object.ID) []line.Name {
	return r.cached(ctx, id)[id]
}

func (r *Reader) cached(ctx context.Context, ids ...object.ID) leads {
	keys, found := make([]cache.Key, len(ids)), leads{}
	for i, id := range ids {
		keys[i] = rootKey(r.Repo.ID, id)
	}
	for i, set := range r.Store.Cache.Get(ctx, keys...) {
		for _, e := range set {
			var name line.Name
			name.Ref = e.Member[copy(name.ID[:], e.Member):]
			found[ids[i]] = append(found[ids[i]], name)
		}
	}
	return found
}

// cachedWithin is cached for all that a search lacks. For what has no line, it goes on to those of the commits that the search names.
func (r *Reader) cachedWithin(ctx context.Context, s Search) leads {
	ids := s.lacking()
	found := r.cached(ctx, ids...)
	if s.Within == nil {
		return found
	}
	commits := make([][]object.ID, len(ids))
	var asking panics.Group
	asking.SetLimit(lookupsAtOnce)
	for i, id := range ids {
		if found[id] == nil {
			asking.Go(func() (err error) {
				commits[i], err = s.Within(ctx, id)
				return err
			})
		}
	}
	_ = asking.Wait() // The shards know the trees of commits too.
	within := r.cached(ctx, slices.Concat(commits...)...)
	for i, id := range ids {
		for _, commit := range commits[i] {
			found[id] = append(found[id], within[commit]...)
		}
	}
	return found
}

// lookup is one search under way.
type lookup struct {
	*Reader
	Search
	// tried has each line that it has read, and why that failed.
	tried map[line.Name]error
	// failure is why some line could not be tried.
	failure error
}

func (r *Reader) newLookup(s Search) *lookup {
	return &lookup{Reader: r, Search: s, tried: map[line.Name]error{}}
}

// inCache tries the lines that the cache names, and has it forget those that are gone. Like each step, it returns only the
// search's own error.
func (l *lookup) inCache(ctx context.Context) error {
	found := l.cachedWithin(ctx, l.Search)
	err := l.tryLines(ctx, l.inTurn(found))
	for id, names := range found {
		for _, name := range names {
			if errors.Is(l.tried[name], refdb.ErrNoLine) {
				gone := RootHint(l.Repo.ID, id, name)
				gone.Removed = true
				l.Store.Cache.Post(gone)
			}
		}
	}
	return err
}

// onShards tries the lines that each shard names as it answers, and then any that they have yet to read. It returns why the
// shards may not have named them all.
func (l *lookup) onShards(ctx context.Context, partial bool) (doubt, _ error) {
	q := refstore.RootQuery{Repo: l.Repo.ID, Trees: l.Within != nil, Partial: partial}
	for _, id := range l.lacking() {
		q.Prefixes = append(q.Prefixes, bytesOf(id))
	}
	var unread []line.Name
	for answer, err := range l.RefDB.FindRoots(ctx, q) {
		found := leads{}
		for _, m := range answer.Matches {
			found[idOf(m.ID)] = append(found[idOf(m.ID)], nameOf(m.Line))
		}
		for _, name := range answer.Unread {
			unread = append(unread, nameOf(name))
		}
		if err := l.tryLeads(ctx, found); err != nil || l.done() {
			return nil, err
		}
		doubt = cmp.Or(err, doubt)
	}
	if errors.Is(doubt, refstore.ErrCrowded) {
		doubt = fmt.Errorf("commit %s: %w", l.lacking()[0], ErrCrowdedOut)
	}
	return doubt, l.tryLines(ctx, slices.Values(unread))
}

// tryLeads tells the cache of the line on which each id was found, so that the next search for it asks no shard.
func (l *lookup) tryLeads(ctx context.Context, found leads) error {
	lacked := l.lacking()
	err := l.tryLines(ctx, l.inTurn(found))
	for _, id := range slices.DeleteFunc(lacked, l.Lacks) {
		for _, name := range slices.Backward(found[id]) {
			if failure, wasTried := l.tried[name]; wasTried && failure == nil {
				l.Store.Cache.Post(RootHint(l.Repo.ID, id, name))
				break
			}
		}
	}
	return err
}

// inTurn yields the first line of each id, which nearly always holds it, and its next only if it is still lacking.
func (l *lookup) inTurn(found leads) iter.Seq[line.Name] {
	return func(yield func(line.Name) bool) {
		for rank, more := 0, true; more; rank++ {
			more = false
			for _, id := range l.IDs {
				if rank >= len(found[id]) || !l.Lacks(id) {
					continue
				}
				if more = true; !yield(found[id][rank]) {
					return
				}
			}
		}
	}
}

// tryLines has the search try those of some lines that it has not, until it is done.
func (l *lookup) tryLines(ctx context.Context, names iter.Seq[line.Name]) error {
	untried := func(yield func(line.Name) bool) {
		for name := range names {
			if _, wasTried := l.tried[name]; wasTried {
				continue
			}
			if l.tried[name] = nil; !yield(name) {
				return
			}
		}
	}
	for batch := range InGrowingBatches(untried) {
		records, errs := l.RefDB.Lines(ctx, l.Repo.ID, batch)
		for i, err := range errs {
			if l.tried[batch[i]] = err; err != nil && !errors.Is(err, refdb.ErrNoLine) {
				l.failure = err
			}
		}
		if err := l.try(ctx, records...); err != nil || l.done() {
			return err
		}
	}
	return nil
}

// InGrowingBatches is for reading records. It makes the first batch of one item, which is often enough, and later ones large.
func InGrowingBatches[T any](items iter.Seq[T]) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		var batch []T
		size := 1
		for item := range items {
			if batch = append(batch, item); len(batch) < size {
				continue
			}
			if !yield(batch) {
				return
			}
			batch, size = nil, min(size*parallelOpens, linesPerRead)
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}
