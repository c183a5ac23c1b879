package fetch

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/history"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/line"
	"coppice.dev/coppice/internal/packstore"
)

const (
	// manyWants is the number of bare ids past which they are more likely tips than not.
	manyWants = 4
	// maxHintLookups bounds the hints that one search reads.
	maxHintLookups = 4096
	// maxSweptLookups bounds the lookups of one step that tries every id on every line.
	maxSweptLookups = 1 << 22
)

// search finds objects that the client named only by id. Its steps go from cheap to dear, and each
// looks for what the ones before it missed. Whatever they find is named by a record (I4).
type search struct {
	*session
	missing []object.ID
	found   func(want) error
	// content says that trees and blobs will do.
	content bool
	// failure is the last error of a step. It matters only if no later step made up for it.
	failure error
	// searched holds how much of each line has been tried.
	searched map[line.ID]line.Position
	lookups  int
}

type step = func(context.Context) error

func (s *session) newSearch(ids []object.ID, found func(want) error) *search {
	missing := slices.Clone(ids)
	if len(missing) > 1 {
		seen := make(set, len(missing))
		missing = slices.DeleteFunc(missing, func(id object.ID) bool { return !seen.add(id) })
	}
	return &search{session: s, missing: missing, found: found, searched: map[line.ID]line.Position{}}
}

func (s *search) stepsForWants() []step {
	switch {
	case s.Args.Filter != "" && len(s.Args.Haves) == 0 && s.Args.Done: // most likely a lazy fetch
		return []step{s.onTrunk, s.onLatestTrunk, s.onSharedLines, s.amongTips, s.byHints, s.onListedLines, s.inHolds}
	case len(s.missing) > manyWants:
		return []step{s.amongTips, s.onTrunk, s.onLatestTrunk, s.byHints, s.onSharedLines, s.onListedLines, s.inHolds}
	default:
		return []step{s.onTrunk, s.byHints, s.onLatestTrunk, s.amongTips, s.onSharedLines, s.onListedLines, s.inHolds}
	}
}

// run takes steps until nothing is missing. It fails only if the request cannot go on.
func (s *search) run(ctx context.Context, steps ...step) error {
	for _, step := range steps {
		if len(s.missing) == 0 {
			break
		}
		if err := step(ctx); errors.Is(err, packstore.ErrGone) || err != nil && ctx.Err() != nil {
			return err
		} else if err != nil {
			s.failure = err
		}
	}
	return nil
}

// try offers each missing id to find, and stops at its first error.
func (s *search) try(find func(object.ID) (want, bool, error)) (err error) {
	s.missing = slices.DeleteFunc(s.missing, func(id object.ID) (found bool) {
		var w want
		if err == nil {
			w, found, err = find(id)
		}
		if found && err == nil {
			err = s.found(w)
		}
		return found && err == nil
	})
	return err
}

func wantRoot(root history.Root) want {
	content := root.Type == object.TypeTree || root.Type == object.TypeBlob
	return want{id: root.ID, line: root.Line, needs: root.Needs, content: content}
}

// on searches a record's line and its bases.
func (s *search) on(ctx context.Context, record *ledger.Record) error {
	if record.Line == nil || len(s.missing) == 0 || s.lookups > maxSweptLookups {
		return nil
	}
	scope, err := s.reader.Open(record.Line).Closure(ctx)
	if err != nil {
		return err
	}
	return s.in(ctx, scope)
}

func (s *search) in(ctx context.Context, scope history.Scope) error {
	for i, span := range scope {
		scope[i].After = s.searched[span.Line.ID]
	}
	s.lookups += len(s.missing) * len(scope)
	if err := s.try(func(id object.ID) (want, bool, error) { return s.within(ctx, scope, id) }); err != nil {
		return err
	}
	for _, span := range scope {
		s.searched[span.Line.ID] = max(span.After, span.Last)
	}
	return nil
}

func (s *search) within(ctx context.Context, scope history.Scope, id object.ID) (want, bool, error) {
	root, found, err := scope.FindRoot(ctx, id)
	if found || err != nil || !s.content {
		return wantRoot(root), found, err
	}
	e, found, err := scope.FindEntry(ctx, id)
	if !found {
		return want{}, false, err
	}
	root, err = e.Line.Root(ctx, e.Position)
	return want{id: id, line: e.Line, needs: root.Needs, content: true}, true, err
}

func (s *search) onWantedLines(ctx context.Context) error {
	return s.in(ctx, slices.Clone(s.gap.needed))
}

func (s *search) onTrunk(ctx context.Context) error {
	record, err := s.reader.Ledger.Trunk(ctx, s.Repo)
	if err != nil {
		return err
	}
	return s.on(ctx, record)
}

func (s *search) onLatestTrunk(ctx context.Context) error {
	record, err := s.reader.Ledger.Read(ctx, s.Repo.ID, s.Repo.Trunk)
	if err != nil {
		return err
	}
	return s.on(ctx, record)
}

func (s *search) byHints(ctx context.Context) error { return s.byFirstHints(ctx, maxHintLookups) }

func (s *search) byFirstHints(ctx context.Context, limit int) error {
	return s.try(func(id object.ID) (want, bool, error) {
		if limit--; limit < 0 {
			return want{}, false, nil
		}
		root, found, err := s.reader.Discover(ctx, id)
		return wantRoot(root), found, err
	})
}

// amongTips finds the ids that are the tips of listed refs, at one read for each.
func (s *search) amongTips(ctx context.Context) error {
	failure := s.list(ctx)
	var refs []string
	for _, id := range s.missing {
		if ref, ok := s.listed[id]; ok {
			refs = append(refs, ref)
		}
	}
	tips := make(map[object.ID]*ledger.Record, len(refs))
	for record, err := range s.records(ctx, refs) {
		if err != nil {
			failure = err
		} else if record.Exists() {
			tips[record.Tip] = record
		}
	}
	return errors.Join(failure, s.try(func(id object.ID) (want, bool, error) {
		if record := tips[id]; record != nil {
			return s.wantTip(record), true, nil
		}
		return want{}, false, nil
	}))
}

func (s *session) list(ctx context.Context) error {
	if s.listed != nil || s.Listed == nil {
		return nil
	}
	tips, err := s.Listed(ctx)
	if err != nil {
		return err
	}
	s.listed = make(map[object.ID]string, len(tips))
	for _, tip := range tips {
		if !tip.ID.IsZero() {
			s.listed[tip.ID] = s.unalias(tip.Ref)
		}
	}
	return nil
}

// set is a set of objects.
type set map[object.ID]struct{}

func (s set) has(id object.ID) bool {
	_, ok := s[id]
	return ok
}

// add reports whether id is new.
func (s set) add(id object.ID) bool {
	before := len(s)
	s[id] = struct{}{}
	return len(s) > before
}
