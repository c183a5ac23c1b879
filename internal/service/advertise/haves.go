package advertise

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
)

// A client that owns none of the commits it is shown uploads its whole history, and trunk's tip is
// seldom one that it owns. So a push advertisement also shows, as ".have" lines, the commits
// that the caller may have been served, which is exact, and a sample of trunk's, which is close.
const (
	maxSamples = 104
	// A push that follows its fetch at once may go by the samples, and sends again what trunk has gained since they were taken.
	samplesTTL = 100 * time.Millisecond
	// denseSampling is how many multiples of each power of two the dense samples have. The usual samples have one.
	denseSampling = 8

	// maxServedByName is when the name's set of notes is full.
	maxServedByName, maxServedHaves = 64, 160
)

// haves returns commits that the caller may own. A ref reaches each, so it stays stored for as
// long as that ref is not rewritten, which is what a ".have" line promises.
func (v *Lister) haves(ctx context.Context, s *repoState, seen notes, listed []refdb.Tip) []object.ID {
	cloned := branchesOf(seen.served) // Nearby names the same ones.
	notes := slices.DeleteFunc(seen.served, func(n servedNote) bool {
		isListed := func(tip refdb.Tip) bool { return tip.ID == n.commit }
		return n.branch != "" && (!slices.Contains(cloned, n.branch) || slices.ContainsFunc(listed, isListed))
	})
	trunk, err := v.refDB.RecentTrunk(ctx, s.Repo)
	if err != nil || !trunk.Exists() {
		return v.stillReached(ctx, s, nil, notes)
	}
	kept, density, ttl := &s.samples, line.Position(1), samplesTTL
	if seen.looksShared {
		kept, density = &s.denseSamples, denseSampling
	}
	if kept.cached().line != trunk.Line.ID { // Without them a client may upload all its history, which takes longer than any wait.
		ttl = 0
	}
	samples := kept.get(ctx, ttl, func(ctx context.Context, old haveSamples) (haveSamples, error) {
		reader := v.objectDB.NewReader(s.Repo)
		built, err := buildSamples(ctx, reader.Open(trunk.Line), old.known, density)
		reader.RestartIfGone(err)
		return built, err
	})

	served := v.stillReached(ctx, s, trunk, notes)
	served = served[:min(len(served), maxServedHaves)]
	haves := make([]object.ID, 0, 1+len(served)+len(samples.commits))
	// The record may be a copy from before the tip that is listed.
	if slices.ContainsFunc(listed, func(tip refdb.Tip) bool { return tip.Ref == s.Trunk && tip.ID == trunk.Tip }) {
		served = slices.DeleteFunc(served, func(commit object.ID) bool { return commit == trunk.Tip })
	} else if !slices.Contains(served, trunk.Tip) {
		haves = append(haves, trunk.Tip)
	}
	if samples.line == trunk.Line.ID {
		haves = append(haves, samples.commits...)
	}
	slices.Reverse(served) // Some libraries keep only the last line, so that is the likeliest: the caller's own, and latest.
	return append(haves, served...)
}

// haveSamples are commits of trunk at distances from its tip that double. A client that is n commits behind sends at
// most about 2n that the server already has, or n/4 if the samples are dense.
type haveSamples struct {
	line    line.ID
	commits []object.ID
	known   map[line.Mark]object.ID
}

// samplePositions returns positions before last, and always the first. Each is a multiple of its distance's
// power of two, so that most of them stay the same as the line grows.
func samplePositions(last, density line.Position) (positions []line.Position) {
	for step := line.Position(1); step != 0 && step < last; step *= 2 {
		for back := line.Position(1); back <= min(density, last/step); back++ {
			if at := (last/step - back) * step; at > 1 && !slices.Contains(positions, at) {
				positions = append(positions, at)
			}
		}
	}
	return append(positions, 1)
}

// buildSamples reads only the commits that are not known from the last samples.
func buildSamples(
	ctx context.Context, trunk *objectdb.Line, known map[line.Mark]object.ID, density line.Position,
) (haveSamples, error) {
	spans, err := trunk.Closure(ctx)
	built := haveSamples{line: trunk.ID, known: map[line.Mark]object.ID{}}
	for _, span := range spans {
		positions := samplePositions(span.Last, density)
		if len(known) == 0 && span.Last > 1 {
			span.Line.WarmRoots(ctx, positions[:min(len(positions), maxSamples)])
		}
		for _, at := range positions {
			if at > span.Last || len(built.commits) == maxSamples {
				break
			}
			mark := line.Mark{Line: span.Line.ID, Position: at}
			commit, ok := known[mark]
			if !ok {
				root, err := span.Line.Root(ctx, at)
				if err != nil {
					return haveSamples{}, err
				}
				commit = root.ID
			}
			built.known[mark], built.commits = commit, append(built.commits, commit)
		}
	}
	return built, err
}
