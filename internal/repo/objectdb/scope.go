package objectdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// parallelSearches is how many packs FindEntries searches at once.
const parallelSearches = 16

// For over manyIDs, FindEntries reads so much of each pack index that it keeps out of the cache of lookups.
var manyIDs = limit.Of(1024, 4)

// Span is the positions of a line after After, up to Last.
type Span struct {
	Line        *Line
	After, Last line.Position
}

// Whole is all of the line that is not hidden, without its bases.
func (l *Line) Whole() Span { return Span{Line: l, Last: l.Visible()} }

// Scope is some spans to search, in order.
type Scope []Span

// Closure is the line and then its bases, highest rank first.
func (l *Line) Closure(ctx context.Context) (Scope, error) { return l.Within(ctx, l.Needs()) }

// Closure is what the root needs: all that it reaches, and perhaps more.
func (r Root) Closure(ctx context.Context) (Scope, error) { return r.Line.Within(ctx, r.Needs) }

// Within is the part of the line and its bases that is within a frontier, highest rank first.
func (l *Line) Within(ctx context.Context, f line.Frontier) (Scope, error) {
	if len(l.Bases) > 1 {
		if err := l.reader.openBases(ctx, l.Bases, f); err != nil {
			return nil, err
		}
	}
	scope := make(Scope, 0, 1+len(l.Bases))
	scope = append(scope, Span{Line: l, Last: min(f.At(l.ID), l.Len())})
	for _, base := range l.Bases {
		base.Position = f.At(base.ID)
		if base.Position == 0 {
			continue
		}
		open, err := l.reader.OpenBase(ctx, base)
		if err != nil {
			return nil, err
		}
		scope = append(scope, Span{Line: open, Last: base.Position})
	}
	return scope, nil
}

// Beyond is the part of the scope that is outside a frontier.
func (s Scope) Beyond(f line.Frontier) Scope {
	beyond := slices.Clone(s)
	for i := range beyond {
		beyond[i].After = max(beyond[i].After, f.At(beyond[i].Line.ID))
	}
	return beyond
}

// FindRoot looks for a commit or tag.
func (s Scope) FindRoot(ctx context.Context, id object.ID) (root Root, found bool, err error) {
	found, err = s.search(ctx, sought{id: id, isRoot: true}, func(l *Line, p *pack.Reader) (at line.Position, ok bool, err error) {
		stored, ok, err := p.FindRoot(ctx, id)
		root = l.rootOf(stored)
		return root.Position, ok, err
	})
	return root, found, err
}

// FindLanded looks for a commit that the merge queue made from a pushed one, and that tip reaches. A line may hold
// several such copies, if the commit landed on branches that have since been merged.
func (s Span) FindLanded(ctx context.Context, id object.ID, tip Root) (root Root, found bool, err error) {
	found, err = s.search(ctx, sought{id: id, isRoot: true}, func(l *Line, p *pack.Reader) (at line.Position, ok bool, err error) {
		stored, ok, err := p.FindLanded(ctx, id, func(made pack.Root) (bool, error) {
			if made.Position <= s.After || made.Position > s.Last {
				return false, nil
			}
			return tip.Reaches(ctx, l.rootOf(made))
		})
		root = l.rootOf(stored)
		return root.Position, ok, err
	})
	return root, found, err
}

// FindEntry looks for any object.
func (s Scope) FindEntry(ctx context.Context, id object.ID) (e Entry, found bool, err error) {
	found, err = s.search(ctx, sought{id: id}, func(l *Line, p *pack.Reader) (at line.Position, ok bool, err error) {
		e.Entry, ok, err = p.FindEntry(ctx, id)
		e.Line, e.Pack = l, p
		return e.Position, ok, err
	})
	return e, found, err
}

// FindEntries looks for many objects, at far less cost than one at a time. It sorts ids, and returns
// the first copy of each that it finds.
func (s Scope) FindEntries(ctx context.Context, ids []object.ID) (map[object.ID]Entry, error) {
	slices.SortFunc(ids, object.ID.Compare)
	all := map[object.ID]Entry{}
	for _, span := range slices.Backward(s) {
		var mu sync.Mutex
		var searches panics.Group
		searches.SetLimit(parallelSearches)
		for i, ids := range span.byPack(ctx, ids) {
			isWithin := span.has(i) && span.Line.Packs[i].After < span.Last
			if len(ids) == 0 || !isWithin || span.Line.skips(i) {
				continue
			}
			searches.Go(func() error {
				if err := budget.Work(ctx, len(ids)*object.SHA1Bytes+budget.StepBytes); err != nil {
					return err
				}
				p, found, err := span.Line.findEntries(ctx, i, ids)
				mu.Lock()
				defer mu.Unlock()
				for _, e := range found {
					if e.Position > span.After && e.Position <= span.Last {
						all[e.ID] = Entry{e, span.Line, p}
					}
				}
				return err
			})
		}
		if err := searches.Wait(); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// probe looks for something in one pack, and returns its position.
type probe func(*Line, *pack.Reader) (at line.Position, found bool, _ error)

// search tries each span in turn.
func (s Scope) search(ctx context.Context, what sought, try probe) (bool, error) {
	for _, span := range s {
		if found, err := span.search(ctx, what, try); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// search tries the span's packs, newest first, as most lookups are for recent things. A line holds each object
// once, so a pack with no copy matters only if no other pack has the object.
func (s Span) search(ctx context.Context, what sought, try probe) (found bool, unread error) {
	if s.After >= s.Last {
		return false, nil
	}
	opener, asked := opener{Span: s, sought: what}, what.isRoot
	for i := s.Line.PackAt(s.Last); s.has(i); i-- {
		if s.Line.skips(i) {
			continue
		}
		if err := budget.Work(ctx, budget.StepBytes); err != nil {
			return false, err
		}
		if !asked && s.isWorthAsking(i) {
			asked = true
			item, _ := s.Line.snapshot(ctx).find(ctx, what.id)
			if index, known := s.Line.packOf(item); known && s.has(min(i, index)) {
				i = min(i, index)
			}
		}
		var at line.Position
		p, err := opener.open(ctx, i)
		if err == nil {
			at, found, err = try(s.Line, p)
		}
		switch {
		case NoCopy(err):
			unread = err
		case err != nil:
			return false, err
		case found:
			return at > s.After && at <= s.Last, nil
		}
	}
	return false, unread
}

// ParentRoots returns the root's parents, in order.
func (r Root) ParentRoots(ctx context.Context) ([]Root, error) {
	scope, err := r.Closure(ctx)
	if err != nil {
		return nil, err
	}
	parents := make([]Root, len(r.Parents))
	for i, id := range r.Parents {
		if r.Position > 1 { // most often the parent is the position before
			if parents[i], err = r.Line.Root(ctx, r.Position-1); err != nil {
				return nil, err
			} else if parents[i].ID == id {
				continue
			}
		}
		var found bool
		if parents[i], found, err = scope.FindRoot(ctx, id); err != nil {
			return nil, err
		} else if !found {
			return nil, scope.missing(fmt.Sprintf("parent %s of %s", id, r.ID))
		}
	}
	return parents, nil
}

// Reaches reports whether ancestor is r or one of its ancestors. The frontiers nearly always decide it; otherwise
// it walks only the roots that they leave in doubt.
func (r Root) Reaches(ctx context.Context, ancestor Root) (bool, error) {
	if r.ID == ancestor.ID {
		return true, nil
	}
	scope, err := r.Closure(ctx)
	if err != nil {
		return false, err
	}
	var copies []line.Mark
	for _, span := range scope {
		// What a root covers is reachable from it, so it can be no earlier than the last of that.
		span.After = max(ancestor.Covers.At(span.Line.ID), 1) - 1
		if found, ok, err := (Scope{span}).FindRoot(ctx, ancestor.ID); err != nil {
			return false, err
		} else if ok {
			copies = append(copies, found.Mark())
		}
	}
	seen := map[object.ID]bool{}
	for stack := []Root{r}; len(stack) > 0; {
		root := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if root.ID == ancestor.ID || slices.ContainsFunc(copies, root.Covers.Includes) {
			return true, nil
		}
		if seen[root.ID] || !slices.ContainsFunc(copies, root.Needs.Includes) {
			continue
		}
		seen[root.ID] = true
		parents, err := root.ParentRoots(ctx)
		if err != nil {
			return false, err
		}
		stack = append(stack, parents...)
	}
	return false, nil
}

// TipRoot returns the root of a record's tip.
func (r *Reader) TipRoot(ctx context.Context, record *refdb.Record) (Root, error) {
	scope, err := r.Open(record.Line).Within(ctx, record.Line.Needs())
	if err != nil {
		return Root{}, err
	}
	// The tip is the last position of the line, or of a base, unless it was found on a side branch.
	for _, span := range scope {
		if span.Last == 0 {
			continue
		}
		if root, err := span.Line.Root(ctx, span.Last); err != nil || root.ID == record.Tip {
			return root, err
		}
	}
	root, found, err := scope.FindRoot(ctx, record.Tip)
	if err == nil && !found {
		err = cmp.Or(scope.Intact(), errors.New("the tip of "+record.Ref()+" is not on its line"))
	}
	return root, err
}
