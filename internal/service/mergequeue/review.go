package mergequeue

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push"
)

// A change that has passed alone, and lacks only an approval, is in review. That may take days, so it gives up its place in the
// queue for one of a larger number, and rounds judge such changes in turn. To be left out is safe: a change lands
// only in a round that has judged it. See journal/approvals.md.

// These are for one branch (I7). crowdedReviews is to the changes in review as crowdedChanges is to the others.
var crowdedReviews, reviewsPerRound = 8192, 512

var errReviewsFull = &push.Refusal{Reason: push.Busy, Message: "too many changes wait for approval; have this one's commits " +
	"approved first, or try again once others are approved or withdrawn"}

// toJudge returns the changes of this round. After a discard it has them all, so that the head can forget that.
func (t *tending) toJudge(all []*checks.Change) []*checks.Change {
	mayRest := func(c *checks.Change) bool {
		return c.Stage == checks.Waiting && c.InReview && len(t.queue.DiscardsSince(c)) == 0
	}
	resting := only(all, mayRest)
	if len(resting) <= reviewsPerRound {
		return all
	}
	next := max(slices.IndexFunc(resting, func(c *checks.Change) bool { return c.Cursor() > t.memory.reviewed }), 0)
	isDue := map[*checks.Change]bool{}
	for i := range reviewsPerRound {
		due := resting[(next+i)%len(resting)]
		isDue[due], t.memory.reviewed = true, due.Cursor()
	}
	return only(all, func(c *checks.Change) bool { return isDue[c] || !mayRest(c) })
}

// noteReview follows the reading of the entry's verdicts.
func (e *entry) noteReview() {
	hasPassed := e.Alone() && !e.gone && e.tested.State == checks.Success
	if inReview := hasPassed && e.approved.State == checks.Pending; inReview != e.InReview {
		e.InReview, e.changed = inReview, true
	}
}

// lacksApproval reports whether a change that is being admitted would come to be in review.
func (r *revision) lacksApproval(ctx context.Context) (bool, error) {
	waiting := *r.record
	waiting.Stage = checks.Waiting
	approvals := r.queue.Reports(ctx, r.repo.RuleFor(waiting.Branch), []*checks.Change{&waiting})[0].Approvals
	return approvals.Verdict().State != checks.Success, approvals.Err()
}

func countOf(changes []*checks.Change, matches func(*checks.Change) bool) (count int) {
	for _, c := range changes {
		if matches(c) {
			count++
		}
	}
	return count
}

func only(changes []*checks.Change, wanted func(*checks.Change) bool) []*checks.Change {
	return slices.DeleteFunc(slices.Clone(changes), func(c *checks.Change) bool { return !wanted(c) })
}
