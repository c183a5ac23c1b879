package fetch

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
)

// gap is what the wants need and the haves do not cover: at most one span of each line. Suppose that a branch has 3
// commits and borrows trunk up to position 100, and that the client has trunk up to position 90:
//
//	line      needed   covered   sent
//	trunk     100      90        91 to 100
//	branch    3        0         1 to 3
//
// It keeps maps and not frontiers, since a mirror wants a line for every ref.
type gap struct {
	// needed holds a prefix of each line, in the order first met. at indexes it.
	needed  objectdb.Scope
	at      map[line.ID]int
	covered map[line.ID]line.Position
}

func newGap() gap { return gap{at: map[line.ID]int{}, covered: map[line.ID]line.Position{}} }

// need adds a frontier over a line and its bases.
func (g *gap) need(ctx context.Context, l *objectdb.Line, needs line.Frontier) error {
	scope, err := l.Within(ctx, needs)
	if err != nil {
		return err
	}
	for _, span := range scope {
		i, ok := g.at[span.Line.ID]
		if !ok {
			g.at[span.Line.ID], g.needed = len(g.needed), append(g.needed, span)
			continue
		}
		known := &g.needed[i]
		sharedSince := span.Line.Len() == known.Line.Len() && span.Line.Shared()
		if span.Line.Len() > known.Line.Len() || sharedSince {
			known.Line = span.Line
		}
		known.Last = max(known.Last, span.Last)
	}
	for _, m := range needs {
		if span, _ := g.prefix(m.Line); span.Last < m.Position {
			return fmt.Errorf("%w: the record of %s does not lead to position %d of line %s", errShortPlan, l.Ref, m.Position, m.Line)
		}
	}
	return nil
}

func (g *gap) cover(covers line.Frontier) {
	for _, m := range covers {
		g.covered[m.Line] = max(g.covered[m.Line], m.Position)
	}
}

// prefix is as much of a line as is needed.
func (g *gap) prefix(id line.ID) (objectdb.Span, bool) {
	if i, ok := g.at[id]; ok {
		return g.needed[i], true
	}
	return objectdb.Span{}, false
}

// holds reports whether a position is needed and not covered.
func (g *gap) holds(id line.ID, at line.Position) bool {
	span, _ := g.prefix(id)
	return at > g.covered[id] && at <= span.Last
}

// spans returns the gap in an order that puts every delta after its base.
func (g *gap) spans() objectdb.Scope {
	spans := make(objectdb.Scope, 0, len(g.needed))
	for _, span := range g.needed {
		span.After = g.covered[span.Line.ID]
		if span.After < span.Last {
			spans = append(spans, span)
		}
	}
	slices.SortStableFunc(spans, func(a, b objectdb.Span) int { return cmp.Compare(height(a.Line), height(b.Line)) })
	return spans
}

// height orders lines so that each comes after its bases.
func height(l *objectdb.Line) line.Rank {
	if l.Shared() {
		return l.Rank
	}
	return math.MaxUint32
}

// roughBytes estimates the size of a span from its record alone.
func roughBytes(span objectdb.Span) (n int64) {
	for _, p := range span.Line.Packs {
		if after, last := max(p.After, span.After), min(p.Last, span.Last); after < last {
			n += p.Size / int64(p.Last-p.After) * int64(last-after)
		}
	}
	return n
}
