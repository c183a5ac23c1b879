package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
)

// errShortPlan is a fault of the server's own. A client that is told so loses only time, whereas one that is sent a
// short pack may not notice.
var errShortPlan = errors.New("the pack would be incomplete")

// receipt accounts for the wants of a copy. A copy goes by positions and never asks for a want by its id, so nothing
// else would notice that one had been left out.
type receipt struct {
	// awaited are the wants that have not been seen to go into the plan, or to be a base that the client has.
	awaited set
	// copied is the end of the span that went in as it lies, whose ids were not read.
	copied line.Mark
}

func newReceipt(wants []want) receipt {
	r := receipt{awaited: make(set, len(wants))}
	for _, w := range wants {
		r.awaited.add(w.id)
	}
	return r
}

// checkWants fails unless the client will have every wanted root (I6). As a rule it reads nothing.
func (c *copier) checkWants(ctx context.Context, wants []want) error {
	beyond := func(m line.Mark) bool { return m.Position > c.unseenPrefix(m.Line) }
	for _, w := range wants {
		isAwaited := !w.content && c.receipt.awaited.has(w.id)
		if !isAwaited || !slices.ContainsFunc(w.needs, beyond) {
			continue
		}
		scope, err := w.scope(ctx)
		if err != nil {
			return err
		}
		var unseen objectdb.Scope
		for _, span := range slices.Concat(scope, c.indexed) {
			unseen = append(unseen, objectdb.Span{Line: span.Line, Last: min(span.Last, c.unseenPrefix(span.Line.ID))})
		}
		if _, found, err := unseen.FindEntry(ctx, w.id); err != nil {
			return err
		} else if !found {
			return fmt.Errorf("%w: it lacks %s of %s", errShortPlan, w.id, w.line.Ref)
		}
	}
	return nil
}

// unseenPrefix is how much of a line the client will have, although the copier has read none of its ids.
func (c *copier) unseenPrefix(id line.ID) line.Position {
	if id == c.receipt.copied.Line {
		return c.receipt.copied.Position
	}
	return c.gap.covered[id]
}
