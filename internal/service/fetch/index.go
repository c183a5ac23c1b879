package fetch

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// entryTTL is how long the index keeps an entry that a fetch wrote. Nothing else removes those.
const entryTTL = 180 * 24 * time.Hour

var (
	// maxIndexMisses is how many ids the index may lack before a search stops asking it. Later steps
	// find what it would have, and a request for thousands of made-up ids costs it no more than this.
	maxIndexMisses = limit.Of(256, 3)
	entriesPerPut  = limit.Of(1024, 3)
)

// inIndex searches the lines that the index names, in batches.
func (s *search) inIndex(ctx context.Context) error {
	misses := 0
	for batch := range slices.Chunk(s.remaining(), batchPacks) {
		if err := s.inIndexOf(ctx, batch); err != nil {
			return err
		}
		for _, id := range batch {
			if s.missing.has(id) {
				misses++
			}
		}
		if misses >= maxIndexMisses {
			break
		}
	}
	return nil
}

func (s *search) inIndexOf(ctx context.Context, ids []object.ID) error {
	if err := s.usage.work(ctx, len(ids)*stepsPerCall); err != nil {
		return err
	}
	names := make([][]line.Name, len(ids))
	var lookups errgroup.Group
	lookups.SetLimit(parallelReads)
	for i, id := range ids {
		if s.missing.has(id) {
			lookups.Go(func() (err error) {
				defer panics.Catch(&err)
				names[i], err = s.indexedLines(ctx, id)
				return err
			})
		}
	}
	if err := s.tolerate(ctx, lookups.Wait()); err != nil {
		return err
	}
	// The newest entry nearly always holds, so each id's next is tried only if it is still missing.
	untried := func(yield func(line.Name) bool) {
		tried := map[line.Name]bool{}
		for rank, more := 0, true; more; rank++ {
			more = false
			for i, id := range ids {
				if rank >= len(names[i]) || !s.missing.has(id) {
					continue
				}
				name := names[i][rank]
				more = true
				if !tried[name] && !yield(name) {
					return
				}
				tried[name] = true
			}
		}
	}
	for batch := range inGrowingBatches(untried) {
		if err := s.onNamedLines(ctx, batch, s.onLines); err != nil {
			return err
		}
	}
	return nil
}

// indexedLines returns the lines that may hold an object. It is safe for concurrent use.
func (s *search) indexedLines(ctx context.Context, id object.ID) ([]line.Name, error) {
	names, err := s.reader.IndexedLines(ctx, id)
	if err != nil || len(names) > 0 || !s.content || s.Args.Filter == "" {
		return names, err
	}
	commits, err := s.reader.Index.Get(ctx, treeKey(s.session, id), commitsPerTree)
	for i := 0; i < len(commits) && err == nil; i++ {
		var commit object.ID
		var more []line.Name
		copy(commit[:], commits[i].Member)
		more, err = s.reader.IndexedLines(ctx, commit)
		names = append(names, more...)
	}
	return names, err
}

// onNamedLines reads the record of each line that still has one, and has try search those.
func (s *search) onNamedLines(
	ctx context.Context, names []line.Name, try func(context.Context, []*refdb.Record) error,
) error {
	records, errs := s.reader.RefDB.Lines(ctx, s.Repo.ID, names)
	for _, err := range errs {
		if errors.Is(err, refdb.ErrNoLine) {
			continue
		}
		if err := s.tolerate(ctx, err); err != nil {
			return err
		}
	}
	return try(ctx, records)
}

// inGrowingBatches makes the first batch of one item, which is often enough, and later ones large.
func inGrowingBatches[T any](items iter.Seq[T]) iter.Seq[[]T] {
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
			batch, size = nil, min(size*parallelReads, batchPacks)
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

// A treeless clone asks later for the root tree of each commit that it checks out, and is then sent all
// the trees below. Had it been given a root tree and not those, it would ask for each folder in turn.
// So it gets no tree of a private line either. The index knows only commits, so the fetch that leaves a
// root tree out first writes which commit has it. That stays true whichever lines the commit moves to.

// commitsPerTree is how many of the commits that have one tree are followed.
const commitsPerTree = 16

func treeKey(s *session, tree object.ID) index.Key {
	return index.Key{Kind: index.KindTree, Repo: s.Repo.ID, Name: string(tree[:])}
}

// indexTree lets the client ask later for the tree of a commit on a private line.
func (s *session) indexTree(ctx context.Context, commit objectdb.Root) error {
	return s.indexContent(ctx, commit.Tree, commit.ID)
}

// indexContent writes which commit has a tree or a blob.
func (s *session) indexContent(ctx context.Context, id, commit object.ID) error {
	return s.index(ctx, index.Entry{Key: treeKey(s, id), Member: string(commit[:]), Stamp: clock.Now()})
}

// indexTrees is indexTree for the commits of the private lines among some spans. It returns the lines
// whose every tree and blob is in a commit, and so not those of refs that point straight at one.
func (s *session) indexTrees(ctx context.Context, spans objectdb.Scope) (map[line.ID]bool, error) {
	indexed := map[line.ID]bool{}
	private := slices.DeleteFunc(slices.Clone(spans), func(span objectdb.Span) bool { return span.Line.Shared() })
	return indexed, eachSpan(ctx, private, func(span objectdb.Span) error {
		for at := span.After + 1; at <= span.Last; at++ {
			root, err := span.Line.Root(ctx, at)
			if err == nil && root.Type == object.TypeCommit {
				err = errors.Join(s.usage.work(ctx, 1), s.indexTree(ctx, root))
			}
			if err != nil || root.Type != object.TypeCommit && len(root.Parents) == 0 {
				return err
			}
		}
		indexed[span.Line.ID] = true
		return nil
	})
}

// index adds an entry to the index, by the next flushIndex.
func (s *session) index(ctx context.Context, entry index.Entry) error {
	entry.TTL = entryTTL
	s.unindexed = append(s.unindexed, entry)
	if len(s.unindexed) < entriesPerPut {
		return nil
	}
	return s.flushIndex(ctx)
}

func (s *session) flushIndex(ctx context.Context) error {
	entries := s.unindexed
	s.unindexed = nil
	if len(entries) == 0 {
		return nil
	}
	return s.reader.Index.Put(ctx, entries...)
}
