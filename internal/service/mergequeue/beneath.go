package mergequeue

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/support/admit"
)

// landedBeneath ends each change that has landed as a part of one that the round is about to save. Those may have been dropped
// earlier, or be among the queued. No landing may follow until that save, so this never waits for a pack.
func (t *tending) landedBeneath(ctx context.Context, branch *branchView, queued, unsaved []*checks.Change) ([]*checks.Change, error) {
	comparing, cancel := context.WithTimeout(ctx, roundWithin/10)
	defer cancel()
	var landed []*checks.Change
	seen := map[object.ID]bool{}
	for _, upper := range unsaved {
		if len(upper.Beneath()) == 0 || seen[upper.Commit] {
			continue
		}
		lower, err := t.queue.StillDropped(ctx, upper.Beneath())
		if err != nil {
			return nil, err
		}
		isSquash := Style(upper.Style) == Squash
		for _, c := range lower {
			if err := branch.landIfThere(ctx, c); err != nil && !isSquash {
				c.Land(upper.Became)
			}
		}
		for _, c := range queued {
			lacks := c.Stage == checks.Waiting || c.Stage == checks.Dropped
			if isSquash && lacks && slices.Contains(upper.Beneath(), c.Commit) {
				lower = append(lower, c)
			}
		}
		for _, c := range lower {
			if isSquash && c.Stage != checks.Landed && branch.squashKeeps(comparing, upper, c.Commit) {
				c.Land(upper.Became)
			}
			if c.Stage == checks.Landed && !seen[c.Commit] {
				seen[c.Commit], landed = true, append(landed, c)
			}
		}
	}
	return landed, nil
}

// squashKeeps reports whether the branch is known to have a change's squash, with the whole edit of its commits up to part.
func (v *branchView) squashKeeps(ctx context.Context, upper *checks.Change, part object.ID) bool {
	now, err := v.now(ctx)
	if err != nil {
		return false
	}
	if on, _ := now.find(ctx, upper.Became, nil); on == nil {
		return false
	}
	kept, err := v.openKept(ctx, upper)
	if err != nil {
		return false
	}
	defer kept.close()
	survives, caller := false, admit.Caller{Credential: upper.Credential.ID, User: upper.User}
	_, err = waitingAllowance.spend(ctx, caller, func(ctx context.Context) (err error) {
		survives, err = kept.survivesIn(ctx, upper, part, now)
		return err
	})
	return survives && err == nil
}

// survivesIn reports whether a change's tip has all that one of its earlier commits adds to each commit beneath that, down to those
// that the branch now has. The lowest alone would not do: an edit that undoes an earlier one adds nothing to it.
func (b *batch) survivesIn(ctx context.Context, upper *checks.Change, part object.ID, now *batch) (bool, error) {
	edited, err := b.commit(ctx, part)
	if err != nil {
		return false, err
	}
	seen := map[object.ID]bool{}
	for due := edited.restsOn(); len(due) > 0; due = due[1:] {
		if seen[due[0]] {
			continue
		}
		seen[due[0]] = true
		c, err := b.commit(ctx, due[0])
		if err != nil {
			return false, err
		}
		if survives, err := merge.Survives(ctx, b, c.Tree, edited.Tree, upper.Tree); !survives {
			return false, err
		}
		if !slices.Contains(upper.Beneath(), due[0]) {
			continue
		}
		on, err := now.find(ctx, due[0], nil)
		if err != nil {
			return false, err
		}
		if on == nil {
			due = append(due, c.restsOn()...)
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
