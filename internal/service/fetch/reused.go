package fetch

import (
	"context"
	"errors"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/budget"
)

// A line holds each object once, so a revert's position lacks the old files that it brings back. A full clone has them. But a
// partial clone that fetches without its filter looks just like one, and may not. Git's own server sends it those files.

// addReused plans the objects from outside the gap that the gap's commits add to their parents. They go before the spans,
// whose deltas may lean on them (I6).
func (c *copier) addReused(ctx context.Context, s *session, spans objectdb.Scope) error {
	var p *picker
	err := eachSpan(ctx, spans, func(span objectdb.Span) error {
		budget.Earn(ctx, earnedPerEntry*int(span.Last-span.After))
		for at := span.After + 1; at <= span.Last; at++ {
			root, err := span.Line.Root(ctx, at)
			if err != nil {
				return err
			}
			if root.Complete || root.Type != object.TypeCommit {
				continue
			}
			if p == nil {
				p = s.newWalker(&boundary{}, maxReferences).picker
			}
			if err := c.addReusedBy(ctx, p, root); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, errLongWalk) || objectdb.NoCopy(err) {
		return nil // Nearly every client is a full clone, and must not fail for what only the comparison needs.
	}
	return err
}

func (c *copier) addReusedBy(ctx context.Context, p *picker, root objectdb.Root) error {
	scope, err := root.Closure(ctx)
	if err != nil {
		return err
	}
	parents, err := root.ParentRoots(ctx)
	if err != nil {
		return err
	}
	p.picks = p.picks[:0]
	if err := p.pickCommit(ctx, scope, root, parents); err != nil {
		return err
	}
	budget.Earn(ctx, earnedPerEntry*len(p.picks))
	for _, e := range p.picks {
		isPlanned := c.gap.holds(e.Line.ID, e.Position) || c.remembered.has(e.ID)
		if isPlanned || !p.isPicked(e.ID) {
			continue // The picker takes back what was copied from another path.
		}
		base, err := c.baseForReused(ctx, e)
		if err == nil {
			err = c.remember(e.ID)
		}
		if err != nil {
			return err
		}
		c.encode(encoding{scope: scope, id: e.ID, base: base}, e.Size)
	}
	return nil
}

// baseForReused returns the previous version of an object, if the client's history has that, and otherwise zero.
func (c *copier) baseForReused(ctx context.Context, e pick) (object.ID, error) {
	if !c.thin || e.old.IsZero() {
		return object.ID{}, nil
	}
	old, err := e.scope.Entry(ctx, e.old)
	if err != nil || c.gap.holds(old.Line.ID, old.Position) {
		return object.ID{}, err
	}
	return e.old, c.remember(e.old)
}
