package view

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"coppice.dev/coppice/internal/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/hint"
	"coppice.dev/coppice/internal/history"
	"coppice.dev/coppice/internal/line"
	"coppice.dev/coppice/internal/packstore"
)

// A client that owns none of the commits it is shown uploads its whole history, and trunk's tip is
// seldom one that it owns. So a push advertisement also shows, as ".have" lines, the trunk commits
// that the caller was served, which is exact, and a ladder of others, which is close.
const (
	// A view has this many slots for commits that began a clone, and as many for those fetched later.
	// They are kept apart so that a clone that fetches often does not push out one that never does.
	servedSlots = 8
	cloneSlot   = "clone/"
	fetchSlot   = "fetch/"

	maxRungs   = 48
	ladderLife = time.Second
)

// Served learns that the caller now owns a commit on a line of trunk, and whether it began a clone.
func (v *Views) Served(ctx context.Context, c Caller, commit object.ID, on line.ID, cloned bool) {
	if w := v.viewOf(c); w != nil {
		v.serve(ctx, w, commit, on, cloned).Save()
	}
}

func (v *Views) serve(ctx context.Context, w *view, commit object.ID, on line.ID, cloned bool) *Change {
	h := hint.Hint{Key: w.key, Value: slices.Concat(commit[:], on[:]), TTL: viewTTL}
	if cloned {
		members, _ := v.read(ctx, w)
		h.Member = leastUsedSlot(members, h.Value)
	} else {
		// Fetches are many, so they choose a slot without reading the view.
		h.Member = fetchSlot + strconv.Itoa(int(commit[0])%servedSlots)
	}
	h.Stamp = clock.Now()
	return v.change(w, []hint.Hint{h}, hint.Visible)
}

// leastUsedSlot returns the clone slot that already has value, or else a free one, or else the oldest.
func leastUsedSlot(members []hint.Hint, value []byte) string {
	var used []string
	for _, h := range members {
		if strings.HasPrefix(h.Member, cloneSlot) {
			if used = append(used, h.Member); slices.Equal(h.Value, value) {
				return h.Member
			}
		}
	}
	for i := range servedSlots {
		if slot := cloneSlot + strconv.Itoa(i); !slices.Contains(used, slot) {
			return slot
		}
	}
	return used[len(used)-1]
}

// pushedTrunk notes a commit that the caller owns because they made it. The push does not wait.
func (v *Views) pushedTrunk(ctx context.Context, c Caller, commit object.ID) {
	trunk, err := v.ledger.Trunk(ctx, c.Repo)
	if w := v.viewOf(c); w != nil && err == nil && trunk.Tip == commit {
		go v.serve(ctx, w, commit, trunk.Line.ID, false).Save()
	}
}

// haves returns commits that the caller may own. Each is on trunk's line, and so stays stored for as
// long as trunk is not rewritten, which is what a ".have" line promises.
func (v *Views) haves(ctx context.Context, s *repoState, members []hint.Hint, trunkListed bool) []object.ID {
	brief, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	trunk, err := v.ledger.Trunk(brief, s.Repo)
	if err != nil || !trunk.Exists() {
		return nil
	}
	load := func(ctx context.Context, old ladder) (ladder, error) { return v.climb(ctx, s, old) }
	rungs := s.ladder.get(ctx, ladderLife, load)
	if rungs.line != trunk.Line.ID && rungs.line != (line.ID{}) {
		s.ladder.expire()
		rungs = s.ladder.get(ctx, ladderLife, load)
	}

	haves := make([]object.ID, 0, 1+2*servedSlots+len(rungs.commits))
	if !trunkListed {
		haves = append(haves, trunk.Tip)
	}
	for _, h := range members {
		if len(h.Value) == object.IDBytes+len(line.ID{}) && line.ID(h.Value[object.IDBytes:]) == trunk.Line.ID {
			if commit := object.ID(h.Value); commit != trunk.Tip && !slices.Contains(haves, commit) {
				haves = append(haves, commit)
			}
		}
	}
	if rungs.line == trunk.Line.ID {
		haves = append(haves, rungs.commits...)
	}
	return haves
}

// ladder is commits of trunk at distances that double. A client that is n commits behind sends at
// most about 2n that the server already has.
type ladder struct {
	line    line.ID
	commits []object.ID
	known   map[line.Mark]object.ID
}

// rungs returns positions before last, and always the first. Each is a multiple of its distance's
// power of two, so that most of them stay the same as the line grows.
func rungs(last line.Position) (positions []line.Position) {
	for step := line.Position(1); step != 0 && step < last; step *= 2 {
		if at := (last - step) / step * step; at > 1 && !slices.Contains(positions, at) {
			positions = append(positions, at)
		}
	}
	return append(positions, 1)
}

// climb builds trunk's ladder, and reads only the rungs that the old one lacks.
func (v *Views) climb(ctx context.Context, s *repoState, old ladder) (ladder, error) {
	trunk, err := v.ledger.Trunk(ctx, s.Repo)
	if err != nil || !trunk.Exists() {
		return ladder{}, err
	}
	reader := v.history.NewReader(s.Repo)
	built, err := buildLadder(ctx, reader.Open(trunk.Line), old.known)
	if errors.Is(err, packstore.ErrGone) {
		reader.Restart()
	}
	return built, err
}

func buildLadder(ctx context.Context, trunk *history.Line, known map[line.Mark]object.ID) (ladder, error) {
	spans, err := trunk.Closure(ctx)
	built := ladder{line: trunk.ID, known: map[line.Mark]object.ID{}}
	for _, span := range spans {
		for _, at := range rungs(span.Last) {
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
