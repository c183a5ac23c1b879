package fetch

import (
	"bytes"
	"cmp"
	"context"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

// maxCopySources is how many of the commits left to walk have their lines searched for a copy,
// where a miss only sends a client what it already has.
var maxCopySources = limit.Of(64, 2)

// ancestry is the history of some commits, cut off at others. It is walked newest first, and only as
// far back as it is asked about.
type ancestry struct {
	cut set
	// covered spares most of the walk, but holds only if nothing is cut off.
	covered map[line.ID]line.Position
	known   set
	// pending are known, and their parents not yet.
	pending rootHeap
	// sources, unless it is nil, has some of pending that together need all that any of them does.
	sources []objectdb.Root
	// rough lets it miss a commit that was copied between lines, or that lies behind a lost pack or too long a walk.
	rough bool
}

func newAncestry(tips []objectdb.Root, cut set) *ancestry {
	a := &ancestry{cut: cut, covered: map[line.ID]line.Position{}, known: set{}}
	for _, tip := range tips {
		a.add(tip)
	}
	return a
}

// compareRoots puts every root after its parents.
func compareRoots(a, b objectdb.Root) int {
	return cmp.Or(compareLines(a.Line, b.Line), cmp.Compare(a.Position, b.Position))
}

// compareLines puts every line after its bases.
func compareLines(a, b *objectdb.Line) int {
	return cmp.Or(cmp.Compare(height(a), height(b)), bytes.Compare(a.ID[:], b.ID[:]))
}

func (a *ancestry) add(root objectdb.Root) {
	if len(a.cut) == 0 {
		for _, m := range root.Covers {
			a.covered[m.Line] = max(a.covered[m.Line], m.Position)
		}
	}
	if a.known.add(root.ID) && !a.cut.has(root.ID) {
		a.pending.push(root)
	}
}

func (a *ancestry) holds(root objectdb.Root) bool {
	return a.known.has(root.ID) || root.Position <= a.covered[root.Line.ID]
}

// reaches reports whether the history holds a commit. A commit that was copied to another line may
// be older there, so each copy that is met is tried too.
func (a *ancestry) reaches(ctx context.Context, root objectdb.Root) (bool, error) {
	for !a.holds(root) && len(a.pending) > 0 {
		switch isFull := len(a.known) >= maxWalkedCommits; {
		case isFull && a.rough:
			return false, nil
		case compareRoots(a.pending[0], root) < 0:
			return a.reachesCopy(ctx, root)
		case isFull:
			return false, errTooLarge
		}
		a.sources = nil
		if err := a.addParents(ctx, a.pending.pop()); err != nil && !a.passesOver(err) {
			return false, err
		}
	}
	return a.holds(root), nil
}

func (a *ancestry) passesOver(err error) bool { return a.rough && objectdb.NoCopy(err) }

func (a *ancestry) addParents(ctx context.Context, root objectdb.Root) error {
	parents, err := root.ParentRoots(ctx)
	if err != nil {
		return err
	}
	for _, parent := range parents {
		a.add(parent)
	}
	return nil
}

func (a *ancestry) copySources() []objectdb.Root {
	if a.rough {
		return a.pending[:min(len(a.pending), maxCopySources)]
	}
	if a.sources != nil {
		return a.sources
	}
	needed := map[line.ID]line.Position{}
	for _, root := range a.pending {
		needsMore := false
		for _, m := range root.Needs {
			if m.Position > needed[m.Line] {
				needed[m.Line], needsMore = m.Position, true
			}
		}
		if needsMore {
			a.sources = append(a.sources, root)
		}
	}
	return a.sources
}

// reachesCopy looks for the commit on the lines of what is left to walk.
func (a *ancestry) reachesCopy(ctx context.Context, root objectdb.Root) (bool, error) {
	tried := map[line.ID]bool{root.Line.ID: true}
	for _, from := range a.copySources() {
		if len(from.Needs) == 1 && tried[from.Line.ID] {
			continue
		}
		scope, err := from.Closure(ctx)
		if err == nil {
			err = budget.Work(ctx, len(scope))
		}
		if err != nil {
			return false, err
		}
		for _, span := range scope {
			if tried[span.Line.ID] {
				continue
			}
			tried[span.Line.ID] = true
			other, found, err := objectdb.Scope{span.Line.Whole()}.FindRoot(ctx, root.ID)
			if objectdb.NoCopy(err) { // The lost pack may lie past what this commit needs, though not past what the next does.
				delete(tried, span.Line.ID)
				other, found, err = objectdb.Scope{span}.FindRoot(ctx, root.ID)
			}
			if err != nil && !a.passesOver(err) {
				return false, err
			}
			if found && compareRoots(other, root) < 0 {
				return a.reaches(ctx, other)
			}
		}
	}
	return false, nil
}
