package push

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// requireChecks refuses to move a branch to a commit that has not passed the checks which its rule requires. Every way of
// moving a ref comes through here, the merge queue's included.
//
// An approval of the tip says nothing of the commits behind it. Only the queue knows which of those are new, and asks about each.
func (p *push) requireChecks(ctx context.Context, repo *cluster.Repo, u *update) error {
	rule := repo.RuleFor(u.Ref)
	if p.FollowsTrunk && repo.TrunkCopy != nil {
		rule.Checks = slices.DeleteFunc(slices.Clone(rule.Checks), repo.RuleFor(repo.TrunkCopy.From).Requires)
	}
	if len(rule.Checks) == 0 || u.New.IsZero() {
		return nil
	}
	required, advice := rule.Checks, "git push origin HEAD:"+cluster.QueuePrefix+strings.TrimPrefix(u.Ref, headsPrefix)
	exists := !u.Old.IsZero() || u.current != nil && u.current.Exists() // A push that is forwarded has read no record.
	if p.ByQueue {
		required = rule.Tests()
	} else if len(rule.Approvals()) > 0 && exists {
		return refuse(Policy, "this branch needs each commit to be approved, so it moves only through the merge queue: %s", advice)
	}
	verdict, err := checks.VerdictOn(ctx, p.store.RefDB, repo.ID, u.New, required, checks.PusherOf(p.Pusher, p.User))
	if err != nil || verdict.State == checks.Success {
		return err
	}
	remedy := "to have it tested and landed"
	if !exists && !repo.MeantAsTrunk(u.Ref) && p.isAbsent(ctx, u) {
		remedy = "the merge queue creates no branch, so create it at a commit that has passed, which your CI may have tested " +
			"on another branch, and then land the rest"
	}
	return refuse(Policy, "this branch requires the check %q, which %s has not passed; %s: %s", verdict.Name, u.New, remedy, advice)
}

// isAbsent reports whether a ref is known not to exist. Its pusher may merely not have been shown it.
func (p *push) isAbsent(ctx context.Context, u *update) bool {
	if u.current != nil {
		return !u.current.Exists()
	}
	record, err := p.store.RefDB.Read(ctx, p.Repo.ID, u.Ref)
	return err == nil && !record.Exists()
}

// restsOnStatuses reports whether an update that is no landing needs a pass, which might be taken back.
func (p *push) restsOnStatuses(repo *cluster.Repo, u *update) bool {
	return p.Recheck != nil && !p.ByQueue && !u.New.IsZero() && len(repo.RuleFor(u.Ref).Checks) > 0
}

// tellQueue joins a swap to the head of its branch's queue. One that takes commits off the branch says so there, since changes may
// have those commits. One that rests on statuses expects the head as it was before they were read, as a landing does.
//
// A branch that requires no checks has a queue only just after a change of its rule. So a first attempt supposes that it has none.
func (p *push) tellQueue(ctx context.Context, change *refdb.Update, u *update) error {
	repo := cmp.Or(u.rules, p.Repo)
	discards := u.current.Exists() && (change.Forced || u.New.IsZero())
	u.expectsHead = p.restsOnStatuses(repo, u)
	if !discards && !u.expectsHead || !strings.HasPrefix(u.Ref, headsPrefix) {
		return nil
	}
	q := checks.Queue{DB: p.store.RefDB, Repo: p.Repo.ID, Branch: u.Ref}
	checked := len(repo.RuleFor(u.Ref).Checks) > 0
	if checked || u.retried {
		if err := q.ReadHead(ctx); err != nil {
			return err
		}
	}
	if u.expectsHead && !q.IsOpen() { // A report writes no head that is absent.
		q.Permit = p.Permit
		if err := q.Open(ctx); checks.IsConflict(err) || errors.Is(err, refstore.ErrUnknown) {
			return refdb.ErrMoved // The ref has not been written.
		} else if err != nil {
			return err
		}
	}
	step := q.Expecting()
	if discards && (checked || q.IsOpen()) {
		step = q.Discarding(u.current.Line.ID)
	}
	change.Also = append(slices.Clip(change.Also), step)
	return nil
}

// checkQueueRef refuses all but the merge queue its own refs. Anything else that is there may be deleted.
func (p *push) checkQueueRef(u *update) error {
	if leftover := u.New.IsZero() && !cluster.MadeByQueue(u.Ref); p.ByQueue || leftover {
		return nil
	}
	return refuse(Policy, "only the server writes %s* and %s*; to queue a change, push it to %sBRANCH",
		cluster.CandidatePrefix, cluster.EnqueuedPrefix, cluster.QueuePrefix)
}
