package mend

import (
	"cmp"
	"context"
	"slices"

	"coppice.dev/coppice/internal/repo/line"
)

// A line that has been cut has no tip, and only its borrowers say what it held. If they have lost packs too, the clone
// sends all that they reach, and nothing marks where the line's commits end and theirs begin:
//
//	old trunk   a b       lost, and cut after b
//	topic       x m       lost; m merges b into x, whose parent is a
//	release     r         lost; its parent is b
//
// Topic alone would do as well with a and x. But release covers the line, and does not reach x.

// evidence is what the claims say of a commit that may have been in the gap.
type evidence struct {
	// earliest is past all that is covered by the claims which do not reach it.
	earliest line.Position
	// claims is how many do reach it.
	claims int
}

// guessEnd makes up the number of roots from the commits of the borrowers that lead to the gap's end. Some may have been
// a borrower's own. But it reaches them all the same, and has as many left for its own gap.
func (w *walk) guessEnd(ctx context.Context, size int) error {
	found := len(w.roots)
	for _, ofTrunk := range []bool{true, false} {
		for _, id := range w.orphans(func(c *claim) bool { return w.leadsToEnd(c) && c.ofTrunk == ofTrunk }) {
			if _, sent := w.sent.Find(id); sent && found < size {
				if err := w.descend(ctx, id); err != nil {
					return err
				}
			}
		}
	}
	if len(w.roots) == found {
		return nil
	}
	said, err := w.weigh(ctx)
	if err != nil {
		return err
	}
	if history := w.likeliestHistory(said, found, size); history != nil {
		w.roots = history
	} else {
		// A parent is never less likely than its child, so it stays in front.
		guessed := slices.DeleteFunc(w.roots[found:], func(r *root) bool { return said[r.number].earliest > w.last })
		slices.SortStableFunc(guessed, func(a, b *root) int {
			x, y := said[a.number], said[b.number]
			return cmp.Or(cmp.Compare(x.earliest, y.earliest), cmp.Compare(y.claims, x.claims))
		})
		w.roots = w.roots[:min(found+len(guessed), size)]
	}
	for i, r := range w.roots {
		r.number = i
	}
	return nil
}

// weigh returns the evidence for each root, by its number.
func (w *walk) weigh(ctx context.Context) ([]evidence, error) {
	w.byID = w.met
	defer clear(w.firstCopies)
	said := make([]evidence, len(w.roots))
	for _, c := range w.claims {
		if !w.bearsOnOrder(c) && !w.leadsToEnd(c) || slices.ContainsFunc(c.orphaned, w.lacks) {
			continue
		}
		entered, _, err := w.enter(ctx, c.orphaned)
		if err != nil {
			return nil, err
		}
		reached, err := w.reach(ctx, rule{roots: entered, surviving: c.surviving})
		if err != nil {
			return nil, err
		}
		covers := c.covers
		if c.coversAll {
			covers = w.last
		}
		for i, r := range w.roots {
			if reached[r.ID] {
				said[i].claims++
			} else if reached != nil {
				said[i].earliest = max(said[i].earliest, covers+1)
			}
		}
	}
	return said, nil
}

// likeliestHistory returns a root and its ancestors, parents first, that would just fill the gap, and that include the
// first found roots. As a rule a line is cut at a root that reaches all of it. It returns nil if there is no such root.
func (w *walk) likeliestHistory(said []evidence, found, size int) (best []*root) {
	most, lengths := 0, make([]int, len(w.roots))
	for i, end := range w.roots {
		for _, parent := range end.inside {
			lengths[i] = max(lengths[i], lengths[parent.number])
		}
		if lengths[i]++; len(end.inside) > 1 && lengths[i] <= size {
			lengths[i] = len(historyOf(w.roots[:i+1]))
		}
		if lengths[i] != size {
			continue
		}
		history := historyOf(w.roots[:i+1])
		claims, earliest := 0, make([]line.Position, size)
		for j, r := range history {
			claims, earliest[j] = claims+said[r.number].claims, said[r.number].earliest
		}
		slices.Sort(earliest)
		fits := slices.Equal(history[:found], w.roots[:found])
		for j, at := range earliest {
			fits = fits && at <= w.after+1+line.Position(j)
		}
		if fits && claims > most {
			best, most = history, claims
		}
	}
	return best
}

// historyOf takes the roots up to some number, and returns those that the last of them reaches.
func historyOf(roots []*root) (history []*root) {
	reached := make([]bool, len(roots))
	reached[len(roots)-1] = true
	for i, r := range slices.Backward(roots) {
		if reached[i] {
			history = append(history, r)
			for _, parent := range r.inside {
				reached[parent.number] = true
			}
		}
	}
	slices.Reverse(history)
	return history
}
