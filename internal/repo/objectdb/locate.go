package objectdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// A request waits at most maxBuildWait for a table that is being built, which in a large cluster takes minutes.
const maxBuildWait, buildPause = 30 * time.Second, 100 * time.Millisecond

// ErrCrowdedOut means that a shard has more lines that hold a commit than it will name, and none of those would do.
var ErrCrowdedOut = errors.New("so many branches have held it that it can no longer be found by its id; name one that has it")

// A Search looks for objects by id. The Reader says which records to try, and the Search says what will do.
type Search struct {
	IDs []object.ID
	// Lacks reports whether one of IDs is still to be found.
	Lacks func(object.ID) bool
	// Try looks on the lines of some records, as [Reader.SoundParts] or [Reader.SoundClosure] opens them. Its error ends the search.
	Try func(context.Context, []*refdb.Record) error
	// Within, if not nil, names commits that may have an id as a tree or a blob, and has the shards match the trees of
	// commits too. It must be safe for concurrent use.
	Within func(context.Context, object.ID) ([]object.ID, error)
}

func (s Search) done() bool { return !slices.ContainsFunc(s.IDs, s.Lacks) }

func (s Search) lacking() []object.ID {
	return slices.DeleteFunc(slices.Clone(s.IDs), func(id object.ID) bool { return !s.Lacks(id) })
}

// Awaited remembers that a request has waited for some shard in vain, so that it does not wait again for each of its refs.
// It is safe for concurrent use.
type Awaited struct{ inVain atomic.Bool }

// GiveUp has the request's searches wait only briefly for a shard from now on.
func (a *Awaited) GiveUp() { a.inVain.Store(true) }

// IndexerWaitKey is the key of a func(context.Context) error in a context. Locate calls that before it waits for a table to be built,
// so that a request can give up what others need. If it fails, so does the search. It may be called from several goroutines at once.
type IndexerWaitKey struct{}

func beforeIndexerWait(ctx context.Context) error {
	if f, ok := ctx.Value(IndexerWaitKey{}).(func(context.Context) error); ok {
		return f(ctx)
	}
	return nil
}

// Locate has a search try every line that holds any of its ids as a root, until it lacks none. So if Locate returns nil, no
// line had what is still lacking when the request began. If a store is silent, it fails instead.
//
// It asks every shard only for what is neither on a line that the cache names, nor on trunk.
func (r *Reader) Locate(ctx context.Context, s Search) error {
	l := r.newLookup(s)
	if err := l.inCache(ctx); err != nil || s.done() {
		return err
	}
	if errors.Is(l.failure, refstore.ErrUnavailable) { // There will be no proof.
		r.Awaited.GiveUp()
	}
	brief, cancel := context.WithTimeout(ctx, timeouts.Optional)
	trunk, unread := r.RefDB.Read(brief, r.Repo.ID, r.Repo.Trunk)
	cancel()
	if err := s.try(ctx, trunk); err != nil || s.done() {
		return err
	}
	err := r.patiently(ctx, func(partial bool) error {
		doubt, err := l.onShards(ctx, partial)
		return cmp.Or(err, doubt)
	})
	switch {
	case err != nil || s.done():
		return err
	case l.failure != nil || unread == nil:
		return l.failure
	}
	if trunk, err = r.RefDB.Read(ctx, r.Repo.ID, r.Repo.Trunk); err != nil { // No table need have what trunk has lost.
		return err
	}
	return s.try(ctx, trunk)
}

// patiently repeats a question to the shards while any is building its table, unless the request has already waited in vain.
func (r *Reader) patiently(ctx context.Context, ask func(partial bool) error) error {
	for began := time.Now(); ; {
		err := ask(r.Awaited.inVain.Load())
		isBuilding := errors.Is(err, refstore.ErrBuilding)
		switch {
		case errors.Is(err, refstore.ErrPartial):
			return errNoProof
		case !errors.Is(err, refstore.ErrUnavailable), isBuilding && r.Impatient:
			return err
		case !isBuilding, time.Since(began) > maxBuildWait, r.Awaited.inVain.Load():
			r.Awaited.GiveUp()
			return err
		}
		if refusal := beforeIndexerWait(ctx); refusal != nil || !wait.For(ctx, buildPause) {
			return cmp.Or(refusal, err)
		}
	}
}

var errNoProof = fmt.Errorf("%w: some shard has not said which commits it has", refstore.ErrUnavailable)

// TryCached has a search try the lines that the cache names. What it then lacks may exist all the same.
func (r *Reader) TryCached(ctx context.Context, s Search) error {
	l := r.newLookup(s)
	if err := l.inCache(ctx); err != nil || s.done() {
		return err
	}
	return l.failure
}

// TryShards has a search try the lines that the shards name, and hardly waits for any shard. It reports whether they all answered.
func (r *Reader) TryShards(ctx context.Context, s Search) (isProof bool, _ error) {
	l := r.newLookup(s)
	doubt, err := l.onShards(ctx, true)
	if err != nil || s.done() {
		return err == nil, err
	}
	return doubt == nil && l.failure == nil, l.failure
}

// try is Try for those of some records that are not nil, and have a line.
func (s Search) try(ctx context.Context, records ...*refdb.Record) error {
	records = slices.DeleteFunc(records, func(r *refdb.Record) bool { return r == nil || r.Line == nil })
	if len(records) == 0 {
		return nil
	}
	return s.Try(ctx, records)
}

// LocateRoot is Locate for one commit or tag.
func (r *Reader) LocateRoot(ctx context.Context, id object.ID) (Root, bool, error) {
	return r.searchForRoot(ctx, id, r.Locate)
}

// Discover is TryCached for one commit or tag.
func (r *Reader) Discover(ctx context.Context, id object.ID) (Root, bool, error) {
	return r.searchForRoot(ctx, id, r.TryCached)
}

// searchForRoot takes a copy that rests on a lost pack only as a last resort.
func (r *Reader) searchForRoot(ctx context.Context, id object.ID, run func(context.Context, Search) error) (Root, bool, error) {
	var best Root
	var failure error
	sound := false
	err := run(ctx, Search{
		IDs:   []object.ID{id},
		Lacks: func(object.ID) bool { return !sound },
		Try: func(ctx context.Context, records []*refdb.Record) error {
			lines, err := r.SoundParts(ctx, records...)
			failure = cmp.Or(err, failure)
			if len(lines) > 1 {
				lines.OpenPacks(ctx)
			}
			for i := 0; i < len(lines) && !sound; i++ {
				root, found, err := lines[i:i+1].FindRoot(ctx, id)
				if found {
					best, sound = root, !root.RestsOnLoss(ctx)
				}
				failure = cmp.Or(err, failure)
			}
			return ctx.Err()
		},
	})
	if best.Line != nil {
		return best, true, nil
	}
	return Root{}, false, cmp.Or(failure, err)
}
