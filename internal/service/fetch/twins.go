package fetch

import (
	"context"
	"math"

	"coppice.dev/coppice/internal/git/object"
)

// Many lines may hold a commit, and Git does not say which ref it means. A lease keeps no line that its ref has dropped, so an
// answer that rests on some other ref's copy fails when that goes. It should rest only on what lasts as long as the caller's refs.

// twin is a copy of a wanted commit or tag, and why another may last longer.
type twin struct {
	want
	// isPinned says that its ref has left the line.
	isPinned bool
	// mayBeAStrangers says that only its id led to it, and that so much is to be sent that a listing adds little.
	mayBeAStrangers bool
}

func (t twin) mayGo() bool { return t.isPinned || t.mayBeAStrangers }

// twinOf judges a want that the search has just found. It fails if that copy is severed.
func (s *search) twinOf(ctx context.Context, w want) (twin, error) {
	isClone := len(s.Args.Haves) == 0 && !s.Args.Deepens() && !s.browsing
	isGuess := isClone && s.byID && w.line.Ref != s.Repo.Trunk
	if w.content || !s.onPin && !isGuess {
		return twin{want: w}, nil
	}
	scope, err := w.scope(ctx)
	var bytes int64
	for _, span := range scope {
		bytes += roughBytes(span)
	}
	return twin{want: w, isPinned: s.onPin, mayBeAStrangers: isGuess && bytes > listingWorthBytes}, err
}

// preferLasting adds a want for each twin: the tip of a listed ref, or else a copy on a live line, or else the twin itself.
// So a silent shard fails nothing.
func (s *session) preferLasting(ctx context.Context, twins []twin) error {
	if len(twins) == 0 {
		return nil
	}
	var ids, pinned []object.ID
	isWorthListing := false
	for _, t := range twins {
		ids, isWorthListing = append(ids, t.id), isWorthListing || t.mayBeAStrangers
	}
	search := s.newSearch(ids, nil)
	search.optional = true
	search.accept = func(w want) (bool, error) {
		if search.onPin {
			return false, nil
		}
		return true, s.addWant(ctx, w)
	}
	if isWorthListing {
		if err := search.amongTips(ctx); err != nil {
			return err
		}
	}
	for _, t := range twins {
		if t.isPinned && search.missing.has(t.id) {
			pinned = append(pinned, t.id)
		}
	}
	err := search.ask(ctx, search.tryShards, pinned, math.MaxInt)
	for _, t := range twins {
		if err == nil && search.missing.has(t.id) {
			err = s.addWant(ctx, t.want)
		}
	}
	return err
}
