package mergequeue

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
)

// One change can be built on another, and land first. The lower has then landed too, unless the upper is a squash that undoes
// some of it. That is decided once, when the squash is made and every tree is at hand: the squash stands for each commit whose
// whole edit it keeps, as a rebased copy stands for its original. From then on the branch itself says what has landed.

// keptIn returns those of a stack of commits whose whole edit a later tree has. Parents come first.
func (b *batch) keptIn(ctx context.Context, later object.ID, stack []commit) (map[object.ID]bool, error) {
	s := survey{batch: b, later: later, unkept: map[object.ID]commit{}}
	kept := map[object.ID]bool{}
	for _, part := range stack {
		survives, err := s.survives(ctx, part)
		if err != nil {
			return nil, err
		}
		if survives {
			kept[part.id] = true
		} else {
			s.unkept[part.id] = part
		}
	}
	return kept, nil
}

// survey compares the commits of a stack with a later tree.
type survey struct {
	*batch
	later object.ID
	// unkept are the commits so far of which that tree lacks something.
	unkept map[object.ID]commit
	// suspect is the base from which the last of those was seen to lack it. The next commit most often lacks the same.
	suspect object.ID
}

// survives reports whether the later tree has all that a commit adds to each one beneath it, down to those that have landed
// or are kept. The lowest alone would not do: an edit that undoes an earlier one adds nothing to it.
func (s *survey) survives(ctx context.Context, part commit) (bool, error) {
	bases := part.restsOn()
	for i := 0; i < len(bases); i++ {
		if beneath, isUnkept := s.unkept[bases[i]]; isUnkept {
			bases = append(bases, slices.DeleteFunc(beneath.restsOn(), func(id object.ID) bool { return slices.Contains(bases, id) })...)
		}
	}
	if i := slices.Index(bases, s.suspect); i > 0 {
		bases[0], bases[i] = bases[i], bases[0]
	}
	rollBack := s.savepoint() // None of these trees is to land.
	defer rollBack()
	for _, id := range bases {
		base, err := s.commit(ctx, id)
		if err != nil {
			return false, err
		}
		if survives, err := merge.Survives(ctx, s, base.Tree, part.Tree, s.later); !survives {
			s.suspect = id
			return false, err
		}
	}
	return true, nil
}

// restsOn returns a commit's parents. A first commit rests on the zero id, which has the empty tree.
func (c commit) restsOn() []object.ID {
	if len(c.Parents) == 0 {
		return []object.ID{{}}
	}
	return slices.Clone(c.Parents)
}

// landedBeneath returns the dropped changes that have landed beneath one which the round is about to save, with their new outcomes.
// No landing may follow until that save, so it never waits for a pack.
func (t *tending) landedBeneath(ctx context.Context, branch *branchView, queued []*checks.Change) (landed []*checks.Change, _ error) {
	for _, upper := range queued {
		if len(upper.Beneath()) == 0 {
			continue
		}
		dropped, err := t.queue.StillDropped(ctx, upper.Beneath())
		if err != nil {
			return nil, err
		}
		for _, c := range dropped {
			if err := branch.landIfThere(ctx, c); err != nil && upper.Brought(c.Commit) {
				c.Land(upper.Became)
			}
			isListed := slices.ContainsFunc(landed, func(other *checks.Change) bool { return other.Commit == c.Commit })
			if c.Stage == checks.Landed && !isListed {
				landed = append(landed, c)
			}
		}
	}
	return landed, nil
}
