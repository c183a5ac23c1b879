package maintain

import (
	"context"
	"errors"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/mergequeue"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
)

// The merge queue of any branch may have copied a purged history. No table leads from a commit to its copies, and only a
// squash itself lists its parts. So a purge reads the commits of every line, but for those that the history rests on.

// maxCommitsSearched bounds what is read of the likely lines, and again of the others (I7).
var maxCommitsSearched = 50_000

const linesSearchedAtOnce = 16

var (
	errLongTrunk = errors.New("trunk and the merge queue have too many newer commits to search them for the queue's squashes")
	errManyLines = errors.New("the other branches have too many commits, so the merge queue's copies were sought only on trunk and in the queue")
)

// copySearch finds the merge queue's copies of a history.
type copySearch struct {
	*droppedHistory
	// likely are the lines of trunk and of the queue.
	likely, others lineList
	// longTrunk is trunk's record, if it was too long to be among them.
	longTrunk *refdb.Record
}

type lineList struct {
	records []*refdb.Record
	commits int
}

// add takes in each record of a scan.
func (s *copySearch) add(r *refdb.Record) {
	commits := int(r.Line.Visible()) - int(s.behind.At(r.Line.ID))
	list, tooLong := &s.others, errManyLines
	if s.reader.Repo.HasBeenTrunk(r.Ref()) || cluster.MadeByQueue(r.Ref()) {
		list, tooLong = &s.likely, errLongTrunk
	}
	switch {
	case commits <= 0 || len(s.has) == 0:
	case list.commits+commits <= maxCommitsSearched:
		list.records, list.commits = append(list.records, r), list.commits+commits
	default:
		s.doubt(tooLong)
		if r.Exists() && r.Ref() == s.reader.Repo.Trunk {
			s.longTrunk = r
		}
	}
}

// run marks the first copy on each line, and has it sought on the lines that were not read.
func (s *copySearch) run(ctx context.Context) {
	var mu sync.Mutex
	var searches panics.Group
	searches.SetLimit(linesSearchedAtOnce)
	for _, r := range slices.Concat(s.likely.records, s.others.records) {
		searches.Go(func() error {
			first, err := s.firstCopyOn(ctx, r)
			mu.Lock()
			defer mu.Unlock()
			s.found(first)
			return err
		})
	}
	s.doubt(searches.Wait())
	if s.longTrunk != nil {
		s.doubt(s.searchIndex(ctx, s.longTrunk))
	}
}

func (s *copySearch) found(root objectdb.Root) {
	if root.Line != nil {
		s.mark(root.Mark())
		s.sought[root.ID] = true
	}
}

// firstCopyOn returns the zero Root if a line has none. If its packs are compacted meanwhile, it reads the record again.
func (s *copySearch) firstCopyOn(ctx context.Context, r *refdb.Record) (first objectdb.Root, _ error) {
	name, reader := r.Line.Name, s.reader.Store.NewReader(s.reader.Repo)
	err := reader.Replan(ctx, maxHideAttempts, func(ctx context.Context) (err error) {
		if r == nil {
			if r, err = reader.RefDB.Line(ctx, reader.Repo.ID, name); errors.Is(err, refdb.ErrNoLine) {
				return nil
			} else if err != nil {
				return err
			}
		}
		first, err = s.firstCopyIn(ctx, reader.Open(r.Line).Whole())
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
	for at := s.behind.At(span.Line.ID) + 1; at <= span.Last; at++ {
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

// searchIndex finds the copies that a ref's packs file under their originals, which are all but some squashes.
func (s *copySearch) searchIndex(ctx context.Context, r *refdb.Record) error {
	tip, err := s.reader.TipRoot(ctx, r)
	if err != nil {
		return err
	}
	for id := range s.has {
		root, found, err := s.reader.Open(r.Line).Whole().FindLanded(ctx, id, tip)
		if err != nil {
			return err
		} else if found {
			s.found(root)
		}
	}
	return nil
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
