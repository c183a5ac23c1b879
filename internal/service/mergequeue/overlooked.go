package mergequeue

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
)

// Release 0.3 saved a squash as landed without ending the changes that waited beneath it, and kept no list of its commits.
// So they are sought by their subjects, which the squash's message has, and then compared with its tree.

// mayBeInSquash and an id end the message of a dropped change that can no longer be compared.
const mayBeInSquash = "; but its edit may have landed in the squash "

// FindOverlooked ends those changes of a queue, or leaves that to its next round. It is for migrations, and is safe to repeat.
func (l *Lander) FindOverlooked(ctx context.Context, repo *cluster.Repo, q *checks.Queue) error {
	ended, err := q.Outcomes(ctx, "", 0)
	if err != nil {
		return err
	}
	squashes := slices.DeleteFunc(slices.Clone(ended), func(c *checks.Change) bool {
		return c.Stage != checks.Landed || Style(c.Style) != Squash || c.Cluster != "" // That release saves no Cluster.
	})
	if len(squashes) == 0 {
		return nil
	}
	lacked, err := lackedChanges(ctx, q, ended)
	if err != nil || len(lacked) == 0 {
		return err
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

// lackedChanges returns, by subject, those that wait and those of the ended that are still dropped.
func lackedChanges(ctx context.Context, q *checks.Queue, ended []*checks.Change) (map[string][]*checks.Change, error) {
	changes, err := q.Read(ctx)
	if err != nil {
		return nil, err
	}
	bySubject, seen := map[string][]*checks.Change{}, map[object.ID]bool{}
	for _, c := range slices.Concat(changes, ended) { // A commit's latest change comes first.
		if lacked := c.Stage == checks.Waiting || c.Stage == checks.Dropped; lacked && !seen[c.Commit] {
			bySubject[c.Subject] = append(bySubject[c.Subject], c)
		}
		seen[c.Commit] = true
	}
	return bySubject, nil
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

// seekIn saves what a squash shows of a change. A dropped change's commits last only for the grace period.
func (v *branchView) seekIn(ctx context.Context, q *checks.Queue, c *checks.Change, squash object.ID) error {
	if c.Stage == checks.Waiting {
		if slices.Contains(c.MayBeIn, squash) || len(c.MayBeIn) >= maxDoubts {
			return nil
		}
		c.MayBeIn = append(c.MayBeIn, squash)
		return q.Save(ctx, c)
	}
	stack, err := v.stackOf(ctx, c)
	if err == nil {
		v.compareUntil = time.Time{}
		err = v.landIfSurvives(ctx, c, c, squash, stack)
	}
	switch {
	case errors.Is(err, refdb.ErrNoLine) && strings.Contains(c.Message, mayBeInSquash):
		return nil
	case errors.Is(err, refdb.ErrNoLine):
		c.Message += mayBeInSquash + squash.String()
	case c.Stage != checks.Landed:
		return err
	}
	return q.Save(ctx, c)
}

// stackOf returns the commits of a dropped change that the branch lacks.
func (v *branchView) stackOf(ctx context.Context, c *checks.Change) (stack []object.ID, _ error) {
	now, err := v.now(ctx)
	if err != nil {
		return nil, err
	}
	kept, err := v.openKept(ctx, c)
	if err != nil {
		return nil, err
	}
	defer kept.close()
	for due := []object.ID{c.Commit}; len(due) > 0 && len(stack) < maxCheckedCommits; due = due[1:] {
		on, err := now.find(ctx, due[0], nil)
		if err != nil {
			return nil, err
		}
		if on != nil || slices.Contains(stack, due[0]) {
			continue
		}
		part, err := kept.commit(ctx, due[0])
		if err != nil {
			return nil, err
		}
		stack, due = append(stack, part.id), append(due, part.Parents...)
	}
	return stack, nil
}
