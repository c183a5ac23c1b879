package mend

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/git/object"
)

var errNoOrder = cannot("no order of its commits suits all the refs that rest on them")

// order gives the roots their positions, and returns them in that order.
//
// The walk's order is the original one, unless some push had the old tip behind a second parent, as after a
// `git pull`. So it is tried first. Each rule that it breaks becomes a constraint: what a root needs has a
// latest position, and what it does not reach comes after all that it covers. That is scheduling unit jobs with
// release times and deadlines. Earliest-deadline-first finds a schedule if there is one, and the original is one.
func (g *gap) order(ctx context.Context, roots []*root) ([]*root, error) {
	rules, guesses, err := g.rules(ctx, roots)
	if err != nil {
		return nil, err
	}
	ordered, err := g.satisfy(ctx, roots, rules)
	if err != nil {
		return nil, err
	}
	for i := slices.IndexFunc(guesses, rule.broken); i >= 0; i = slices.IndexFunc(guesses, rule.broken) {
		bounds := make([]bounds, len(roots))
		for i, r := range roots {
			bounds[i] = r.bounds
		}
		if _, err = g.constrain(ctx, roots, guesses[i]); err == nil {
			ordered, err = g.satisfy(ctx, roots, rules)
		}
		if errors.Is(err, errNoOrder) {
			for i, r := range roots {
				r.bounds = bounds[i]
			}
			ordered, err = g.satisfy(ctx, roots, rules)
		}
		if err != nil {
			return nil, err
		}
		guesses = slices.Delete(guesses, i, i+1)
	}
	return ordered, nil
}

// satisfy returns an order that keeps to the rules, and to the constraints so far.
func (g *gap) satisfy(ctx context.Context, roots []*root, rules []rule) ([]*root, error) {
	for {
		ordered, ok := g.schedule(roots)
		if !ok {
			return nil, errNoOrder
		}
		g.noteCovers(ordered)
		changed := false
		for _, rule := range rules {
			if !rule.broken() {
				continue
			}
			more, err := g.constrain(ctx, roots, rule)
			if err != nil {
				return nil, err
			}
			changed = changed || more
		}
		if !changed {
			return ordered, nil
		}
	}
}

// schedule reports false if the constraints cannot be met. Parents come first with no more ado, since neither
// bound of a parent is above its child's, and its number is lower.
func (g *gap) schedule(roots []*root) (ordered []*root, ok bool) {
	waiting := slices.SortedFunc(slices.Values(roots), func(a, b *root) int { return cmp.Compare(a.earliest, b.earliest) })
	var released byDeadline
	for at := g.after + 1; at <= g.last; at++ {
		for ; len(waiting) > 0 && waiting[0].earliest <= at; waiting = waiting[1:] {
			heap.Push(&released, waiting[0])
		}
		if len(released) == 0 || released[0].latest < at {
			return nil, false
		}
		r := heap.Pop(&released).(*root)
		r.Position, ordered = at, append(ordered, r)
	}
	return ordered, true
}

// noteCovers works out how much of the line each root reaches. It reaches all up to itself if every earlier
// root has a child by then.
func (g *gap) noteCovers(ordered []*root) {
	childless := map[object.ID]bool{}
	if g.after > 0 {
		childless[g.before.ID] = true
	}
	for _, r := range ordered {
		r.covers = 0
		for _, parent := range r.inside {
			r.covers = max(r.covers, parent.covers)
		}
		for _, id := range r.Parents {
			delete(childless, id)
		}
		if len(childless) == 0 && g.before.Covers.At(g.line.ID) == g.after {
			r.covers = r.Position
		}
		childless[r.ID] = true
	}
}

type byDeadline []*root

func (h byDeadline) Len() int      { return len(h) }
func (h byDeadline) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *byDeadline) Push(r any)   { *h = append(*h, r.(*root)) }

func (h byDeadline) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].latest, h[j].latest), cmp.Compare(h[i].number, h[j].number)) < 0
}

func (h *byDeadline) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
