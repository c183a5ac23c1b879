package maintain

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/mergequeue"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
)

// The merge queue of any branch may have copied a purged history. No table leads from a commit to its copies, and only a
// squash itself lists its parts. So a purge reads the commits of every line, but for those that the history rests on.

// A line is read in stretches of so many commits, of which some go side by side. Beside those the search keeps only what it
// has found, and how far it has read up to maxLinesNoted lines, which a later pass need not read again (I7).
var commitsPerStretch line.Position = 4096

const stretchesAtOnce, maxLinesNoted = 32, 1 << 20

// copySearch is one pass in search of the merge queue's copies of a history.
type copySearch struct {
	*droppedHistory
	// onProgress is called now and then while the pass gets on.
	onProgress func()
	mu         sync.Mutex
	reading    panics.Group
}

func (d *droppedHistory) newCopySearch(onProgress func()) *copySearch {
	s := &copySearch{droppedHistory: d, onProgress: onProgress}
	s.reading.SetLimit(stretchesAtOnce)
	return s
}

// add begins to read the line of a record. It waits while many others are being read.
func (s *copySearch) add(ctx context.Context, r *refdb.Record) {
	after, last := max(s.behind.At(r.Line.ID), s.searched[r.Line.ID]), r.Line.Visible()
	if after >= last || len(s.has) == 0 {
		return
	}
	if len(s.searched) < maxLinesNoted {
		s.searched[r.Line.ID] = last
	}
	for ; after < last && ctx.Err() == nil; after += commitsPerStretch {
		stretch := objectdb.Span{After: after, Last: min(after+commitsPerStretch, last)}
		s.onProgress()
		s.reading.Go(func() error {
			first, err := s.firstCopyOn(ctx, r, stretch)
			if first.Line != nil {
				s.mu.Lock()
				defer s.mu.Unlock()
				s.mark(first.Mark())
				s.sought[first.ID] = true // A line that is made meanwhile may have it too.
			}
			return err
		})
	}
}

// finish returns once the first copy on each line is marked.
func (s *copySearch) finish(ctx context.Context) { s.doubt(cmp.Or(s.reading.Wait(), ctx.Err())) }

// firstCopyOn returns the zero Root if a stretch of a line has none. If its packs are compacted meanwhile, it reads the record again.
func (s *copySearch) firstCopyOn(ctx context.Context, r *refdb.Record, stretch objectdb.Span) (first objectdb.Root, _ error) {
	name, reader := r.Line.Name, s.reader.Store.NewReader(s.reader.Repo)
	err := reader.Replan(ctx, maxHideAttempts, func(ctx context.Context) (err error) {
		if r == nil {
			if r, err = reader.RefDB.Line(ctx, reader.Repo.ID, name); errors.Is(err, refdb.ErrNoLine) {
				return nil
			} else if err != nil {
				return err
			}
		}
		span := reader.Open(r.Line).Whole()
		span.After, span.Last = stretch.After, min(stretch.Last, span.Last)
		first, err = s.firstCopyIn(ctx, span)
		r = nil
		return err
	}, nil)
	return first, err
}

func (s *copySearch) firstCopyIn(ctx context.Context, span objectdb.Span) (objectdb.Root, error) {
	isDropped := func(id object.ID) bool {
		_, listed := s.has[id]
		return listed
	}
	for at := span.After + 1; at <= span.Last; at++ {
		root, err := span.Line.Root(ctx, at)
		var originals []object.ID
		if err == nil {
			originals, err = originalsOf(ctx, root)
		}
		if err != nil {
			return objectdb.Root{}, err
		}
		if isDropped(root.ID) || slices.ContainsFunc(originals, isDropped) {
			return root, nil
		}
	}
	return objectdb.Root{}, nil
}

// originalsOf returns the pushed commits from which the merge queue made a root, if it did.
func originalsOf(ctx context.Context, root objectdb.Root) ([]object.ID, error) {
	if len(root.Landed) == 0 {
		return nil, nil
	}
	commit, err := objectdb.Scope{{Line: root.Line, After: root.Position - 1, Last: root.Position}}.Load(ctx, root.ID)
	defer budget.Release(ctx, len(commit))
	return slices.Concat(root.Landed, mergequeue.PartsOf(commit)), err
}
