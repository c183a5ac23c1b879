package mergequeue

import (
	"context"
	"errors"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/admit"
)

// compareWithin bounds all that one round spends on comparing changes with squashes, and maxDoubts a change's MayBeIn (I7).
const compareWithin, maxDoubts = roundWithin / 10, maxLinkChanges

var errUncompared = errors.New("a change could not be compared with a squash that was built on it")

// landedBeneath ends each change that has landed as a part of one that the round is about to save. Those may have been dropped
// earlier, or be among the queued. No landing may follow until that save, so this never waits for a pack: a waiting change notes
// what could not be read. It returns the changes that it has altered.
func (t *tending) landedBeneath(ctx context.Context, branch *branchView, queued []*checks.Change) (altered []*checks.Change, _ error) {
	carriesNone := func(c *checks.Change) bool { return len(c.Beneath()) == 0 }
	for _, upper := range slices.DeleteFunc(slices.Clone(queued), carriesNone) {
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
			unread := isSquash && c.Stage != checks.Landed && branch.landIfKeptBy(ctx, c, upper) != nil
			inDoubt := unread && c.Stage == checks.Waiting && len(c.MayBeIn) < maxDoubts
			if inDoubt {
				c.MayBeIn = append(c.MayBeIn, upper.Became)
			}
			isListed := slices.ContainsFunc(altered, func(other *checks.Change) bool { return other.Commit == c.Commit })
			if (inDoubt || c.Stage == checks.Landed) && !isListed {
				altered = append(altered, c)
			}
		}
	}
	return altered, nil
}

// landIfCarried ends a waiting change that a squash has landed, even if no round has saved that yet. A round that does so
// meanwhile writes the change's record first, and so fails the caller's Save.
func (v *branchView) landIfCarried(ctx context.Context, q *checks.Queue, c *checks.Change) error {
	wasJudged := c.LackedBy() == v.Tip || q.WasSought(c)
	if c.Stage != checks.Waiting || wasJudged {
		return v.settleDoubts(ctx, c)
	}
	queued, err := (&checks.Queue{DB: q.DB, Repo: q.Repo, Branch: q.Branch}).Read(ctx)
	if err != nil {
		return err
	}
	for _, upper := range queued {
		if Style(upper.Style) != Squash || !slices.Contains(upper.Beneath(), c.Commit) {
			continue
		}
		if err := v.landIfKeptBy(ctx, c, upper); err != nil {
			c.MayBeIn = append(c.MayBeIn, upper.Became) // A round may have just deleted the squash's ref.
		}
		if c.Stage == checks.Landed {
			return nil
		}
	}
	return v.settleDoubts(ctx, c)
}

// landIfKeptBy ends a change if the branch has the squash of one that is built on it, and that has the change's whole edit, both
// as it was pushed and as it landed. A squash does not take back what the branch got in another way.
func (v *branchView) landIfKeptBy(ctx context.Context, c, upper *checks.Change) error {
	return v.landIfSurvives(ctx, c, upper, upper.Became, upper.Beneath(), upper.Tree)
}

// settleDoubts ends a waiting change whose whole edit one of its MayBeIn has, and forgets the others. Their pushed commits
// are gone by now, so it goes by the trees that landed.
func (v *branchView) settleDoubts(ctx context.Context, c *checks.Change) error {
	for ; len(c.MayBeIn) > 0 && c.Stage == checks.Waiting; c.MayBeIn = c.MayBeIn[1:] {
		err := v.landIfSurvives(ctx, c, c, c.MayBeIn[0], c.Commits)
		// A pack that is lost for good must not keep the change from timing out.
		neverKnown := errors.Is(err, refdb.ErrNoLine) || errors.Is(err, errRewritten) || clock.Since(c.Queued) > checks.Lifetime
		if err != nil && !neverKnown {
			return err
		}
	}
	return nil
}

// landIfSurvives ends a change as a squash, if the branch has that, and the change survivesIn its tree and in any other trees.
// The keeper's ref has those, and the stack.
func (v *branchView) landIfSurvives(
	ctx context.Context, c, keeper *checks.Change, squash object.ID, stack []object.ID, trees ...object.ID,
) error {
	if v.compareUntil.IsZero() {
		v.compareUntil = time.Now().Add(compareWithin)
	}
	ctx, cancel := context.WithDeadline(ctx, v.compareUntil)
	defer cancel()
	now, err := v.now(ctx)
	if err != nil {
		return err
	}
	on, err := now.find(ctx, squash, nil)
	if on == nil {
		return err
	}
	kept, err := v.openKept(ctx, keeper)
	if err != nil {
		return err
	}
	defer kept.close()
	kept.stored = slices.Concat(kept.stored, now.stored)
	survives, caller := false, admit.Caller{Credential: keeper.Credential.ID, User: keeper.User}
	_, err = waitingAllowance.spend(ctx, caller, func(ctx context.Context) (err error) {
		for _, later := range append(trees, on.root.Tree) {
			if survives, err = kept.survivesIn(ctx, later, c.Commit, stack, now); !survives {
				break
			}
		}
		return err
	})
	if errors.Is(err, errTooCostly) { // It would be again.
		return nil
	}
	if survives && err == nil {
		c.Land(squash)
	}
	return err
}

// survivesIn reports whether a later tree has all that one commit of a stack adds to each commit beneath it, down to those
// that the branch now has. The lowest alone would not do: an edit that undoes an earlier one adds nothing to it.
func (b *batch) survivesIn(ctx context.Context, later, part object.ID, stack []object.ID, now *batch) (bool, error) {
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
		if survives, err := merge.Survives(ctx, b, c.Tree, edited.Tree, later); !survives {
			return false, err
		}
		if !slices.Contains(stack, due[0]) {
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
