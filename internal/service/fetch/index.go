package fetch

import (
	"context"
	"math"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
)

// maxIndexMisses is how many ids a lookup may miss before its step stops, so that a request for thousands of
// made-up ids costs little.
var maxIndexMisses = limit.Of(128, 3)

// A lookup is one of objectdb's ways to find lines by id.
type lookup = func(context.Context, objectdb.Search) error

// inCache searches the lines that the cache names.
func (s *search) inCache(ctx context.Context) error {
	return s.ask(ctx, s.reader.TryCached, s.remaining(), maxIndexMisses)
}

// onShards searches the lines that the shards name at once.
func (s *search) onShards(ctx context.Context) error {
	return s.ask(ctx, s.tryShards, s.remaining(), maxIndexMisses)
}

// tryShards notes the ids for which every shard has answered, so that locate need not ask them again.
func (s *search) tryShards(ctx context.Context, asked objectdb.Search) error {
	isProof, err := s.reader.TryShards(ctx, asked)
	if isProof && s.failure == nil {
		for _, id := range asked.IDs {
			s.settled.add(id)
		}
	}
	return err
}

// locate is the step that proves. Unless it fails, no line has as a root any of the first so many ids that it leaves missing.
func (s *search) locate(misses int) step {
	prove := func(ctx context.Context, asked objectdb.Search) error {
		if asked.IDs = slices.DeleteFunc(slices.Clone(asked.IDs), s.settled.has); len(asked.IDs) == 0 {
			return nil
		}
		return s.reader.Locate(ctx, asked)
	}
	return func(ctx context.Context) error { return s.ask(ctx, prove, s.remaining(), misses) }
}

// onEveryRef finds all the commits that a ref reaches, however many others are missing. It asks the refs or the tables of commits,
// whichever has fewer to try.
func (s *search) onEveryRef(ctx context.Context) error {
	tooMany := min(len(s.missing), maxScannedKeys)
	names, err := firstRefs(s.reader.RefDB.List(ctx, refstore.Range{Repo: s.Repo.ID, Limit: tooMany}), tooMany)
	if err == nil && len(names) < tooMany {
		return s.scan(ctx, names)
	}
	return s.locate(math.MaxInt)(ctx)
}

// ask has objectdb look for some ids in batches, until it has missed so many.
func (s *search) ask(ctx context.Context, how lookup, ids []object.ID, misses int) error {
	s.byID = true
	defer func() { s.byID = false }()
	asked := objectdb.Search{Lacks: s.missing.has, Try: s.onLines}
	if s.content && s.Args.Filter != "" {
		asked.Within = s.commitsWith
	}
	for size := min(misses, maxIndexMisses); min(len(ids), misses) > 0; size = batchPacks {
		asked.IDs, ids = ids[:min(size, len(ids))], ids[min(size, len(ids)):]
		err := s.usage.work(ctx, len(asked.IDs)*stepsPerCall)
		if err == nil {
			err = how(ctx, asked)
		}
		if err := s.tolerate(ctx, err); err != nil {
			return err
		}
		for _, id := range asked.IDs {
			if s.missing.has(id) {
				misses--
			}
		}
	}
	return nil
}
