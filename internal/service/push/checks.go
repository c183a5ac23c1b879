package push

import (
	"context"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/checks"
)

// requireChecks refuses to move a branch to a commit that has not passed the checks which its rule requires. Every way of
// moving a ref comes through here, the merge queue's included.
//
// An approval of the tip says nothing of the commits behind it. Only the queue knows which of those are new, and asks about each.
func (p *push) requireChecks(ctx context.Context, repo *cluster.Repo, u *update) error {
	rule := repo.RuleFor(u.Ref)
	if len(rule.Checks) == 0 || u.New.IsZero() || p.FollowsTrunk {
		return nil
	}
	required, advice := rule.Checks, "git push origin HEAD:"+cluster.QueuePrefix+strings.TrimPrefix(u.Ref, headsPrefix)
	exists := !u.Old.IsZero() || u.current != nil && u.current.Exists() // A push that is forwarded has read no record.
	if p.ByQueue {
		required = rule.Tests()
	} else if len(rule.Approvals()) > 0 && exists {
		return refuse(Policy, "this branch needs each commit to be approved, so it moves only through the merge queue: %s", advice)
	}
	verdict, err := checks.VerdictOn(ctx, p.store.RefDB, repo.ID, u.New, required)
	if err != nil || verdict.State == checks.Success {
		return err
	}
	return refuse(Policy, "this branch requires the check %q, which %s has not passed; to have it tested and landed: %s",
		verdict.Name, u.New, advice)
}

// checkQueueRef refuses all but the merge queue its own refs. Anything else that is there may be deleted.
func (p *push) checkQueueRef(u *update) error {
	if leftover := u.New.IsZero() && !cluster.MadeByQueue(u.Ref); p.ByQueue || leftover {
		return nil
	}
	return refuse(Policy, "only the server writes %s* and %s*; to queue a change, push it to %sBRANCH",
		cluster.CandidatePrefix, cluster.EnqueuedPrefix, cluster.QueuePrefix)
}
