package fetch

import (
	"context"
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// want is an object that the client asked for, and where it is.
type want struct {
	id   object.ID
	line *objectdb.Line
	// needs holds all that the object reaches.
	needs line.Frontier
	// content says that it is a tree or blob inside some root, such as a partial clone asks for.
	content bool
	// tree is set for content that is a tree.
	tree bool
}

func (s *session) wantTip(record *refdb.Record) want {
	return want{id: record.Tip, line: s.reader.Open(record.Line), needs: record.Line.Needs()}
}

func (w want) scope(ctx context.Context) (objectdb.Scope, error) { return w.line.Within(ctx, w.needs) }

// root returns the root of a want that is not content.
func (w want) root(ctx context.Context) (objectdb.Root, error) {
	scope, err := w.scope(ctx)
	if err != nil {
		return objectdb.Root{}, err
	}
	root, found, err := scope.FindRoot(ctx, w.id)
	if err == nil && !found {
		err = fmt.Errorf("%s is not on the line of %s", w.id, w.line.Ref)
	}
	return root, err
}

func (s *session) addWant(ctx context.Context, w want) error {
	if !w.content {
		w.line = s.shareForFilter(ctx, w.line)
	}
	err := s.gap.need(ctx, w.line, w.needs)
	if err == nil {
		s.wants = append(s.wants, w)
	}
	return err
}

// resolveWants finds every wanted object. The client wants the ids that it was listed, and gets those
// even if their refs have moved or gone since. The listing was the linearizable read (I4).
func (s *session) resolveWants(ctx context.Context) error {
	var twins []twin
	search := s.newSearch(s.Args.Wants, nil)
	defer search.close()
	search.content = true
	search.accept = func(w want) (bool, error) {
		found, err := search.twinOf(ctx, w)
		if err == nil && found.mayGo() {
			twins = append(twins, found)
		} else if err == nil {
			err = s.addWant(ctx, w)
		}
		return true, err
	}
	if err := search.findWants(ctx); err != nil {
		return err
	}
	return s.preferLasting(ctx, twins)
}

// findWants takes every step that it needs, and fails unless it finds them all.
func (s *search) findWants(ctx context.Context) error {
	if err := s.run(ctx, s.likelySteps()...); err != nil || len(s.missing) == 0 {
		return err
	}
	if s.isAfterACommit() && errors.Is(s.failure, refstore.ErrUnavailable) {
		// Any shard that can has named its lines. To try more on the off chance would only wait for the one that cannot.
		if err := s.locate(1)(ctx); err != nil || len(s.missing) == 0 {
			return err
		}
		return s.unanswered()
	}
	err := s.run(ctx, s.onNotedRefs, s.onListedLines, s.onEverySharedRef, s.onBrowsedRefs, s.locate(1), s.onAllOfFewRefs)
	if err != nil || len(s.missing) == 0 {
		return err
	}
	if s.failure != nil {
		return s.unanswered()
	}
	message := "not our ref %s: no branch or tag of this repository holds such a commit"
	if s.Args.Filter != "" {
		message += ", and none that your URL lists holds such a tree or file"
	}
	return &Refusal{Message: fmt.Sprintf(message, s.remaining()[0]), notOurRef: true}
}

// likelySteps orders the first steps by what the request looks like. Any order gives the same answer.
func (s *search) likelySteps() []step {
	switch {
	case len(s.missing) <= fewIDs && s.Args.Filter == "": // most likely tips
		return []step{s.onNamedRefs, s.onTrunk, s.inCache, s.onLatestTrunk, s.onShards, s.amongTips, s.onSharedLines}
	case len(s.missing) <= fewIDs:
		return []step{s.onNamedRefs, s.onTrunk, s.inCache, s.onLatestTrunk, s.onShards, s.onSharedLines, s.amongTips}
	case s.Args.Filter != "" && len(s.Args.Haves) == 0: // most likely the files of a checkout
		return []step{s.onTrunk, s.onLatestTrunk, s.amongTips, s.onSharedLines, s.inCache, s.onShards}
	default:
		return []step{s.onNamedRefs, s.amongTips, s.onTrunk, s.onLatestTrunk, s.inCache, s.onShards, s.onSharedLines}
	}
}
