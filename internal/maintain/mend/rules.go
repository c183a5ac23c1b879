package mend

import (
	"cmp"
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
)

// rule says that some roots are no later than position needs, and between them reach all up to position covers.
type rule struct {
	roots         []*root
	needs, covers line.Position
	// surviving are more commits that help to reach that far.
	surviving []objectdb.Root
}

// rules returns what the claims say of the roots. Guesses may be wrong, and so give way to the rest.
func (g *gap) rules(ctx context.Context, roots []*root) (rules, guesses []rule, _ error) {
	g.byID = make(map[object.ID]*root, len(roots))
	for _, r := range roots {
		g.byID[r.ID] = r
	}
	for _, c := range g.claims {
		if !c.certain && !g.bearsOnOrder(c) {
			continue
		}
		if i := slices.IndexFunc(c.orphaned, g.lacks); i >= 0 && c.ofTrunk && c.covers > 0 {
			return nil, nil, cannot("its order depends on %s, which is lost too; fetch that into the clone", c.orphaned[i])
		}
		entered, passed, err := g.enter(ctx, c.orphaned)
		if err != nil {
			return nil, nil, err
		}
		r := rule{roots: entered, needs: c.needs.At(g.line.ID), covers: c.covers, surviving: c.surviving}
		if !c.certain {
			// The borrower has lost commits too, and some may have been merged into the gap's line since.
			guesses = append(guesses, rule{roots: below(entered, int(c.ownLost)-passed), needs: r.needs})
			r.needs = g.last
		}
		if len(entered) > 0 || len(c.orphaned) == 0 {
			rules = append(rules, r)
		}
	}
	return rules, guesses, nil
}

// enter walks from some commits to the gap. It returns the roots that it comes to first, and how many commits
// it passed on the way; or nothing, if the clone lacks one of those that it was to start from.
func (g *gap) enter(ctx context.Context, from []object.ID) (entered []*root, passed int, _ error) {
	seen := map[object.ID]bool{}
	for queue := slices.Clone(from); len(queue) > 0; queue = queue[1:] {
		id := queue[0]
		_, sent := g.sent.Find(id)
		switch {
		case seen[id]:
		case g.byID[id] != nil:
			entered = append(entered, g.byID[id])
		case sent:
			outside, err := g.load(ctx, id)
			if err != nil {
				return nil, 0, err
			}
			queue, passed = append(queue, outside.Parents...), passed+1
		case slices.Contains(from, id):
			return nil, 0, nil
		}
		seen[id] = true
	}
	return entered, passed, nil
}

// below returns the tips of what some roots reach, once the n that come last are left out.
func below(tips []*root, n int) []*root {
	for tips = slices.Clone(tips); n > 0 && len(tips) > 0; n-- {
		slices.SortFunc(tips, func(a, b *root) int { return cmp.Compare(b.number, a.number) })
		tips = slices.Compact(tips)
		tips = append(tips[1:], tips[0].inside...)
	}
	return tips
}

// broken reports true unless the present order is seen to keep to the rule.
func (r rule) broken() bool {
	var position, covers line.Position
	for _, root := range r.roots {
		position, covers = max(position, root.Position), max(covers, root.covers)
	}
	return position > r.needs || covers < r.covers
}

// constrain makes every later schedule of the roots keep to a rule, and reports whether that took a change.
func (g *gap) constrain(ctx context.Context, roots []*root, r rule) (changed bool, _ error) {
	needed := make([]bool, len(roots))
	for _, root := range r.roots {
		needed[root.number] = true
	}
	var reached map[object.ID]bool
	if r.covers > 0 {
		var err error
		if reached, err = g.reach(ctx, r); err != nil {
			return false, err
		}
	}
	for _, root := range slices.Backward(roots) {
		was := root.bounds
		if needed[root.number] {
			root.latest = min(root.latest, r.needs)
			for _, parent := range root.inside {
				needed[parent.number] = true
			}
		} else if reached != nil && !reached[root.ID] {
			root.earliest = max(root.earliest, r.covers+1)
		}
		changed = changed || root.bounds != was
	}
	return changed, nil
}
