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
	search := s.newSearch(s.Args.Wants, func(w want) (bool, error) { return true, s.addWant(ctx, w) })
	defer search.close()
	search.content = true
	if err := search.run(ctx, search.likelySteps()...); err != nil || len(search.missing) == 0 {
		return err
	}
	if search.isAfterACommit() && errors.Is(search.failure, refstore.ErrUnavailable) {
		// Any shard that can has named its lines. To try more on the off chance would only wait for the one that cannot.
		if err := search.locate(1)(ctx); err != nil || len(search.missing) == 0 {
			return err
		}
		return search.unanswered()
	}
	err := search.run(ctx, search.onNotedRefs, search.onListedLines, search.onEverySharedRef, search.onBrowsedRefs, search.locate(1), search.onAllOfFewRefs)
	if err != nil || len(search.missing) == 0 {
		return err
	}
	if search.failure != nil {
		return search.unanswered()
	}
	message := "not our ref %s: no branch or tag of this repository holds such a commit"
	if s.Args.Filter != "" {
		message += ", and none that your URL lists holds such a tree or file"
	}
	return &Refusal{Message: fmt.Sprintf(message, search.remaining()[0]), notOurRef: true}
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
