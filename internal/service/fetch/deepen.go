package fetch

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// deepen draws the boundary of --deepen. Git's server has had two rules for it, and the answer is always that of one.
//
// The usual rule is that of Git's manual. It counts from each end of the client's history that a ref reaches, wanted or not.
// But past a merge one end can lie behind another, and that rule then cuts history which the client has:
//
//	a - B - c ------- merge      B and D are the ends. One step back from D is c, and an edge there hides B.
//	         \       /
//	          D --- e
//
// From 2.54 Git counts from the wants instead, and adds the depth of the nearest end. That rule is taken if it cuts nothing
// where the usual one would, unless it would pass over an end that the wants do not reach.
func (s *session) deepen(ctx context.Context, before set, wants []objectdb.Root) (*boundary, error) {
	live := liveness{session: s, wanted: newAncestry(wants, nil), pinned: map[line.ID]bool{}, assumed: set{}}
	ends, err := s.shallowRoots(ctx, func(root objectdb.Root) (bool, error) { return live.mayReach(ctx, root) })
	if err != nil {
		return nil, err
	}
	// What the wants reach short of the old boundary stands for what the client has, since its haves come later.
	inside := newAncestry(wants, before)
	draw := func(from []objectdb.Root, depth int) (b *boundary, cuts bool, err error) {
		b = &boundary{before: before, usage: s.usage}
		if err = b.drawAtDepth(ctx, from, depth); err == nil {
			cuts, err = b.mayCut(ctx, inside)
		}
		return b, cuts, err
	}
	usual, cuts, err := draw(ends, s.Args.Depth+1)
	if err == nil && len(live.assumed) > 0 { // A guess must cost no history.
		sure := slices.DeleteFunc(slices.Clone(ends), func(end objectdb.Root) bool { return live.assumed.has(end.ID) })
		if !cuts {
			cuts, err = usual.strays(ctx, ends, sure)
		}
		if cuts {
			ends = sure
			usual, cuts, err = draw(ends, s.Args.Depth+1)
		}
	}
	if !cuts {
		return usual, err
	}
	if all, err := live.wanted.reachesAll(ctx, ends); !all {
		return usual, err
	}
	var fromWants *boundary
	nearest, err := usual.depthOfNearestEnd(ctx, wants)
	if err == nil {
		fromWants, cuts, err = draw(wants, nearest+s.Args.Depth)
	}
	if cuts && err == nil || errors.Is(err, errTooLarge) {
		return usual, nil
	}
	return fromWants, err
}

// mayCut reports whether a new edge lies in some history, or whether that is too long to tell.
func (b *boundary) mayCut(ctx context.Context, history *ancestry) (bool, error) {
	// The oldest goes first, so that the rest meet little that is left to walk.
	for _, edge := range slices.SortedFunc(slices.Values(b.added), compareRoots) {
		if reached, err := history.reaches(ctx, edge); reached || errors.Is(err, errTooLarge) {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}

// strays reports whether a new edge has left the lines of the assumed ends, and may be behind none of the sure ones.
// Nothing then suggests that the client lacks the history there.
func (b *boundary) strays(ctx context.Context, ends, sure []objectdb.Root) (bool, error) {
	lines := map[line.ID]bool{}
	for _, end := range ends {
		lines[end.Line.ID] = true
	}
	for _, end := range sure {
		delete(lines, end.Line.ID)
	}
	others := slices.DeleteFunc(slices.Clone(b.added), func(edge objectdb.Root) bool { return lines[edge.Line.ID] })
	areBehind, err := newAncestry(sure, nil).reachesAll(ctx, others)
	if err != nil && !errors.Is(err, errTooLarge) {
		return false, err
	}
	return !areBehind, nil
}

// depthOfNearestEnd counts the commits on the shortest way from some others to the old boundary.
func (b *boundary) depthOfNearestEnd(ctx context.Context, level []objectdb.Root) (depth int, _ error) {
	seen := set{}
	isEnd := func(root objectdb.Root) bool { return b.before.has(root.ID) }
	for depth = 1; len(level) > 0 && !slices.ContainsFunc(level, isEnd); depth++ {
		var next []objectdb.Root
		for _, root := range level {
			if !seen.add(root.ID) {
				continue
			} else if len(seen) > maxWalkedCommits {
				return 0, errTooLarge
			}
			parents, err := root.ParentRoots(ctx)
			if err == nil {
				err = b.usage.work(ctx, 1)
			}
			if err != nil {
				return 0, err
			}
			next = append(next, parents...)
		}
		level = next
	}
	return depth, nil
}

// liveness tells the commits that a ref may reach from those that only a pin keeps.
type liveness struct {
	*session
	// pinned says of each line that was asked about whether its ref has left it.
	pinned       map[line.ID]bool
	wanted, live *ancestry
	// crowded says that there are too many refs to ask.
	crowded bool
	// assumed are the commits that counted as reached only for that reason.
	assumed set
}

func (l *liveness) mayReach(ctx context.Context, root objectdb.Root) (bool, error) {
	if l.wanted.holds(root) {
		return true, nil
	}
	if _, known := l.pinned[root.Line.ID]; !known {
		pinned, err := l.isPinned(ctx, root.Line)
		if err != nil {
			return false, err
		}
		l.pinned[root.Line.ID] = pinned
	}
	// A ref reaches all of its own line, and of another's only if that is shared.
	if !l.pinned[root.Line.ID] {
		return true, nil
	}
	if _, isWanted := l.gap.prefix(root.Line.ID); !isWanted && !root.Line.Shared() {
		return false, nil
	}
	if reached, err := l.wanted.reaches(ctx, root); reached || err != nil || !root.Line.Shared() {
		return reached, err
	}
	if l.live == nil && !l.crowded {
		if err := l.readRefs(ctx); err != nil {
			return false, err
		}
	}
	if l.crowded {
		l.assumed.add(root.ID)
		return true, nil
	}
	return l.live.reaches(ctx, root)
}

func (l *liveness) readRefs(ctx context.Context) (err error) {
	var refs []string
	for tip, err := range l.reader.RefDB.List(ctx, refstore.Range{Repo: l.Repo.ID, Limit: maxScannedKeys}) {
		if err != nil {
			return err
		}
		if refs = append(refs, tip.Ref); len(refs) == maxScannedKeys {
			l.crowded = true
			return nil
		}
	}
	l.live, err = l.historyOf(ctx, refs)
	return err
}

func (s *session) historyOf(ctx context.Context, refs []string) (*ancestry, error) {
	var roots []objectdb.Root
	for record, err := range s.records(ctx, refs) {
		if err != nil {
			return nil, err
		}
		if record.Exists() {
			if root, err := s.reader.TipRoot(ctx, record); err == nil {
				roots = append(roots, root)
			} else if !objectdb.NoCopy(err) { // Another branch's lost pack must not fail this fetch.
				return nil, err
			}
		}
	}
	return newAncestry(roots, nil), nil
}

// isPinned reports whether a line's ref has left it.
func (s *session) isPinned(ctx context.Context, l *objectdb.Line) (bool, error) {
	record, err := s.reader.RefDB.Line(ctx, s.Repo.ID, l.Name)
	if errors.Is(err, refdb.ErrNoLine) {
		return true, nil
	}
	return err == nil && !record.Exists(), err
}
