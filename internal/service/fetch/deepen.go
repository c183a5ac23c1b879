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

// maxSparedCommits bounds the walk of spareHistory (I7).
const maxSparedCommits = 1 << 16

// deepen draws the boundary of --deepen, which counts from each commit of the client's boundary that a ref may reach. Git does
// not want the branches that it is up to date with, so the wants alone do not say which those are.
func (s *session) deepen(ctx context.Context, b *boundary, wants []objectdb.Root) error {
	live := liveness{session: s, wanted: newAncestry(wants, nil), pinned: map[line.ID]bool{}}
	starts, err := s.shallowRoots(ctx, func(root objectdb.Root) (bool, error) { return live.mayReach(ctx, root) })
	if err == nil {
		err = b.drawAtDepth(ctx, starts, s.Args.Depth+1)
	}
	if err != nil {
		return err
	}
	return b.spareHistory(ctx, wants, live.assumed)
}

// spareHistory takes out of the new boundary the commits that lie between the wants and the old one. Past a merge, one
// commit of a boundary can lie behind another, and an edge between the two would hide history that the client has:
//
//	a - B - c ------- merge      B and D are the boundary. One step back from D is c, which must not join it.
//	         \       /
//	          D --- e
//
// It also takes out those that the wants reach, if they lie behind a commit that a ref was only assumed to reach.
func (b *boundary) spareHistory(ctx context.Context, level, assumed []objectdb.Root) error {
	doubtful, err := b.edgesAhead(ctx)
	if err == nil && len(assumed) > 0 {
		err = b.addEdgesBehind(ctx, assumed, doubtful)
	}
	if len(doubtful) == 0 || err != nil {
		return err
	}
	inside := set{}
	for len(level) > 0 && len(inside) < maxSparedCommits {
		var next []objectdb.Root
		for _, root := range level {
			if b.before.has(root.ID) || !inside.add(root.ID) {
				continue
			}
			parents, err := root.ParentRoots(ctx)
			if err == nil {
				err = b.usage.work(ctx, 1)
			}
			if err != nil {
				return err
			}
			next = append(next, parents...)
		}
		level = next
	}
	b.added = slices.DeleteFunc(b.added, func(root objectdb.Root) bool { return inside.has(root.ID) && doubtful.has(root.ID) })
	return nil
}

// addEdgesBehind adds to a set the commits of the new boundary that some others reach.
func (b *boundary) addEdgesBehind(ctx context.Context, commits []objectdb.Root, edges set) error {
	history := newAncestry(commits, nil)
	for _, edge := range b.added {
		if behind, err := history.reaches(ctx, edge); err != nil {
			return err
		} else if behind {
			edges.add(edge.ID)
		}
	}
	return nil
}

// edgesAhead returns the commits of the new boundary that have one of the old among their ancestors.
func (b *boundary) edgesAhead(ctx context.Context) (set, error) {
	ahead, all := set{}, newAncestry(b.added, nil)
	for _, old := range b.lifted {
		if behind, err := all.reaches(ctx, old); err != nil {
			return nil, err
		} else if !behind {
			continue
		}
		for _, edge := range b.added {
			if reaches, err := newAncestry([]objectdb.Root{edge}, nil).reaches(ctx, old); err != nil {
				return nil, err
			} else if reaches {
				ahead.add(edge.ID)
			}
		}
	}
	return ahead, nil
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
	assumed []objectdb.Root
}

func (l *liveness) mayReach(ctx context.Context, root objectdb.Root) (bool, error) {
	if reached, err := l.wanted.reaches(ctx, root); reached || err != nil {
		return reached, err
	}
	if _, known := l.pinned[root.Line.ID]; !known {
		pinned, err := l.isPinned(ctx, root.Line)
		if err != nil {
			return false, err
		}
		l.pinned[root.Line.ID] = pinned
	}
	// A ref reaches all of its own line, and of another's only if that is shared.
	if pinned := l.pinned[root.Line.ID]; !pinned || !root.Line.Shared() {
		return !pinned, nil
	}
	if l.live == nil && !l.crowded {
		if err := l.readRefs(ctx); err != nil {
			return false, err
		}
	}
	if l.crowded {
		l.assumed = append(l.assumed, root)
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
