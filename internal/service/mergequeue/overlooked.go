package mergequeue

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/admit"
)

// Until release 0.5 a squash stood only for its last commit, and a change that waited beneath it could be overlooked. Such
// changes are sought once, by their subjects, which the squash's message has. They are then compared with its tree.

// compareWithin bounds all that one round spends on those comparisons (I7).
const compareWithin = roundWithin / 10

func isOldSquash(c *checks.Change) bool { return Style(c.Style) == Squash && !c.Compared }

// FindOverlooked ends those changes of a queue, or leaves that to its next round. It is safe to repeat. Rounds
// repeat it for as long as the queue MayOverlook.
func (l *Lander) FindOverlooked(ctx context.Context, repo *cluster.Repo, q *checks.Queue) error {
	if err := l.searchOldSquashes(ctx, repo, q); err != nil {
		return err
	}
	return q.SetMayOverlook(ctx, false)
}

func (l *Lander) searchOldSquashes(ctx context.Context, repo *cluster.Repo, q *checks.Queue) error {
	queued, err := q.Read(ctx)
	if err != nil {
		return err
	}
	ended, err := q.Outcomes(ctx, "", 0)
	if err != nil {
		return err
	}
	changes := slices.Concat(queued, ended) // A commit's latest change comes first.
	squashes := slices.DeleteFunc(slices.Clone(changes), func(c *checks.Change) bool { return c.Stage != checks.Landed || !isOldSquash(c) })
	if len(squashes) == 0 {
		return nil
	}
	if err := keepCarried(ctx, q, ended, squashes); err != nil {
		return err
	}
	lacked := lackedChanges(changes)
	if len(lacked) == 0 {
		return nil
	}
	branch, err := l.viewBranch(ctx, repo, q)
	if err != nil {
		return err
	}
	var failures error
	for _, upper := range slices.Backward(squashes) {
		subjects, err := branch.subjectsBeneath(ctx, upper)
		if err != nil {
			return errors.Join(failures, err)
		}
		for _, subject := range subjects {
			for _, c := range lacked[subject] {
				// One that came later was pushed to land again, and one that had gone was not overlooked.
				overlapped := c.Queued.Before(upper.Ended) && (c.Stage == checks.Waiting || c.Ended.After(upper.Queued))
				if overlapped && c.Stage != checks.Landed {
					failures = errors.Join(failures, branch.seekIn(ctx, q, c, upper.Became))
				}
			}
		}
	}
	return failures
}

// keepCarried makes the outcome of each change last that was told it had landed as another's squash.
func keepCarried(ctx context.Context, q *checks.Queue, ended, squashes []*checks.Change) error {
	changesOf := map[object.ID][]object.ID{}
	for _, upper := range squashes {
		changesOf[upper.Became] = append(changesOf[upper.Became], upper.Commit)
	}
	for _, c := range ended {
		isAnothers := slices.ContainsFunc(changesOf[c.Became], func(id object.ID) bool { return id != c.Commit })
		if c.Stage != checks.Landed || !isAnothers {
			continue
		}
		if err := q.MakeLasting(ctx, c.Commit); err != nil {
			return err
		}
	}
	return nil
}

// lackedChanges returns, by subject, those that wait and those that are still dropped.
func lackedChanges(changes []*checks.Change) map[string][]*checks.Change {
	bySubject, seen := map[string][]*checks.Change{}, map[object.ID]bool{}
	for _, c := range changes {
		if lacked := c.Stage == checks.Waiting || c.Stage == checks.Dropped; lacked && !seen[c.Commit] {
			bySubject[c.Subject] = append(bySubject[c.Subject], c)
		}
		seen[c.Commit] = true
	}
	return bySubject
}

// subjectsBeneath returns the first line of each paragraph of a squash but its last, if the branch has it.
func (v *branchView) subjectsBeneath(ctx context.Context, upper *checks.Change) (subjects []string, _ error) {
	now, err := v.now(ctx)
	if err != nil {
		return nil, err
	}
	if on, err := now.find(ctx, upper.Became, nil); on == nil || on.id != upper.Became {
		return nil, err
	}
	squash, err := now.commit(ctx, upper.Became)
	if err != nil {
		return nil, err
	}
	paragraphs := strings.Split(squash.message, "\n\n")
	for _, squash.message = range paragraphs[:len(paragraphs)-1] {
		subjects = append(subjects, recordedSubject(squash))
	}
	return subjects, nil
}

// seekIn first saves the doubt, so that nothing which fails later can pass for a no. A round settles that of a waiting change.
func (v *branchView) seekIn(ctx context.Context, q *checks.Queue, c *checks.Change, squash object.ID) error {
	if !slices.Contains(c.MayBeIn, squash) {
		c.MayBeIn = append(c.MayBeIn, squash)
		if err := q.Save(ctx, c); err != nil {
			return err
		}
	}
	if c.Stage == checks.Waiting {
		return nil
	}
	doubts := len(c.MayBeIn)
	v.compareUntil = time.Time{}
	if err := v.settleDoubts(ctx, c); err != nil || len(c.MayBeIn) == doubts {
		return err
	}
	return q.Save(ctx, c)
}

// settleDoubts ends a change whose whole edit one of its MayBeIn has, and forgets those that lack it. What can never be compared
// stays in doubt, as when the commits of a dropped change have gone after the grace period.
func (v *branchView) settleDoubts(ctx context.Context, c *checks.Change) error {
	for len(c.MayBeIn) > 0 {
		kept, err := v.isKeptIn(ctx, c, c.MayBeIn[0])
		isGone := errors.Is(err, refdb.ErrNoLine) || errors.Is(err, errRewritten) || errors.Is(err, errTooCostly)
		// A pack that is lost for good must not keep a change from timing out.
		isOverdue := err != nil && c.Stage == checks.Waiting && clock.Since(c.Queued) > checks.Lifetime
		switch {
		case isGone || isOverdue:
			return nil
		case err != nil:
			return err
		case kept:
			c.Land(c.MayBeIn[0])
			c.Lasting = true
		default:
			c.MayBeIn = c.MayBeIn[1:]
		}
	}
	return nil
}

// isKeptIn reports whether the branch has a squash, and that has the whole edit of a change.
func (v *branchView) isKeptIn(ctx context.Context, c *checks.Change, squash object.ID) (isKept bool, _ error) {
	if v.compareUntil.IsZero() {
		v.compareUntil = time.Now().Add(compareWithin)
	}
	ctx, cancel := context.WithDeadline(ctx, v.compareUntil)
	defer cancel()
	now, err := v.now(ctx)
	if err != nil {
		return false, err
	}
	on, err := now.find(ctx, squash, nil)
	if on == nil {
		return false, err
	}
	own, err := v.openKept(ctx, c)
	if err != nil {
		return false, err
	}
	defer own.close()
	own.stored = slices.Concat(own.stored, now.stored)
	_, err = waitingAllowance.spend(ctx, admit.Caller{Credential: c.Credential.ID, User: c.User}, func(ctx context.Context) error {
		stack, err := own.stackOf(ctx, c.Commit, now, map[object.ID]bool{})
		if err != nil {
			return err
		}
		kept, err := own.keptIn(ctx, on.root.Tree, stack)
		isKept = kept[c.Commit]
		return err
	})
	return isKept, err
}

// stackOf returns a commit and those beneath it, parents first, less what the branch now has and what has been seen.
func (b *batch) stackOf(ctx context.Context, id object.ID, now *batch, seen map[object.ID]bool) (stack []commit, _ error) {
	if seen[id] {
		return nil, nil
	}
	seen[id] = true
	if on, err := now.find(ctx, id, nil); on != nil || err != nil {
		return nil, err
	}
	top, err := b.commit(ctx, id)
	if err != nil {
		return nil, err
	}
	for _, parent := range top.Parents {
		beneath, err := b.stackOf(ctx, parent, now, seen)
		if err != nil {
			return nil, err
		}
		stack = append(stack, beneath...)
	}
	return append(stack, top), nil
}

// findCarrier returns the old squash in which a pushed commit was said to have landed, if the branch still has that.
func (b *batch) findCarrier(ctx context.Context, landedAs object.ID, pushed commit) (*onBranch, error) {
	if landedAs.IsZero() {
		return nil, nil
	}
	on, err := b.find(ctx, landedAs, nil)
	if on == nil {
		return nil, err
	}
	c, err := b.commit(ctx, on.id)
	squash := newQuotable(c, c.landed)
	if !squash.holds[pushed.id] && !squash.mayHide(newQuotable(pushed, nil)) {
		return nil, err
	}
	return on, nil
}
