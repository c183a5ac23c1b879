package advertise

import (
	"context"
	"errors"
	"slices"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore"
)

// A client that owns none of the commits it is shown uploads its whole history, and trunk's tip is
// seldom one that it owns. So a push advertisement also shows, as ".have" lines, the trunk commits
// that the caller may have been served, which is exact, and a ladder of others, which is close.
const (
	maxRungs   = 104
	ladderLife = time.Second
	// denseRungs is how many multiples of each power of two the dense ladder has, to the usual one's one.
	denseRungs = 8

	maxHaves = 1 + 2*servedSlots + index.MaxServed + maxServedAtAddress + maxRungs
)

// haves returns commits that the caller may own. Each is on trunk's line, and so stays stored for as
// long as trunk is not rewritten, which is what a ".have" line promises.
func (v *Views) haves(ctx context.Context, s *repoState, seen *recollection, listed []refdb.Tip) []object.ID {
	whileUp, stop := v.whileUp(ctx, s.ID, []string{s.Trunk})
	defer stop()
	trunk, err := v.ledger.Trunk(whileUp, s.Repo)
	if err != nil || !trunk.Exists() {
		return nil
	}
	kept, density := &s.ladder, line.Position(1)
	if seen.shared {
		kept, density = &s.denseLadder, denseRungs
	}
	load := func(ctx context.Context, old ladder) (ladder, error) { return v.climb(ctx, s, old, density) }
	rungs := kept.get(ctx, ladderLife, load)
	if rungs.line != trunk.Line.ID && rungs.line != (line.ID{}) {
		kept.expire()
		rungs = kept.get(ctx, ladderLife, load)
	}

	served := seen.servedOn(trunk.Line.ID)
	haves := make([]object.ID, 0, min(1+len(served)+len(rungs.commits), maxHaves))
	// The record may be a copy from before the tip that is listed.
	if !slices.ContainsFunc(listed, func(tip refdb.Tip) bool { return tip.Ref == s.Trunk && tip.ID == trunk.Tip }) {
		haves = append(haves, trunk.Tip)
	}
	haves = append(haves, slices.DeleteFunc(served, func(commit object.ID) bool { return commit == trunk.Tip })...)
	if rungs.line == trunk.Line.ID {
		haves = append(haves, rungs.commits...)
	}
	return haves
}

// ladder is commits of trunk at distances that double. A client that is n commits behind sends at
// most about 2n that the server already has, or n/4 if the ladder is dense.
type ladder struct {
	line    line.ID
	commits []object.ID
	known   map[line.Mark]object.ID
}

// rungs returns positions before last, and always the first. Each is a multiple of its distance's
// power of two, so that most of them stay the same as the line grows.
func rungs(last, density line.Position) (positions []line.Position) {
	for step := line.Position(1); step != 0 && step < last; step *= 2 {
		for back := line.Position(1); back <= min(density, last/step); back++ {
			if at := (last/step - back) * step; at > 1 && !slices.Contains(positions, at) {
				positions = append(positions, at)
			}
		}
	}
	return append(positions, 1)
}

// climb builds trunk's ladder, and reads only the rungs that the old one lacks.
func (v *Views) climb(ctx context.Context, s *repoState, old ladder, density line.Position) (ladder, error) {
	trunk, err := v.ledger.Trunk(ctx, s.Repo)
	if err != nil || !trunk.Exists() {
		return ladder{}, err
	}
	reader := v.history.NewReader(s.Repo)
	built, err := buildLadder(ctx, reader.Open(trunk.Line), old.known, density)
	if errors.Is(err, packstore.ErrGone) {
		reader.Restart()
	}
	return built, err
}

func buildLadder(
	ctx context.Context, trunk *objectdb.Line, known map[line.Mark]object.ID, density line.Position,
) (ladder, error) {
	spans, err := trunk.Closure(ctx)
	built := ladder{line: trunk.ID, known: map[line.Mark]object.ID{}}
	for _, span := range spans {
		for _, at := range rungs(span.Last, density) {
			if at > span.Last || len(built.commits) == maxRungs {
				break
			}
			mark := line.Mark{Line: span.Line.ID, Position: at}
			commit, ok := known[mark]
			if !ok {
				root, err := span.Line.Root(ctx, at)
				if err != nil {
					return ladder{}, err
				}
				commit = root.ID
			}
			built.known[mark], built.commits = commit, append(built.commits, commit)
		}
	}
	return built, err
}
