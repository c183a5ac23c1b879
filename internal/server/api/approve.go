package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/support/panics"
)

// reportsAtOnce bounds the statuses that one approval writes side by side.
const reportsAtOnce = 16

// NewApproval passes every commit of a change that waits.
type NewApproval struct {
	// Name is that of an approval which the branch requires. Without one, it is each that the caller may give.
	Name        string `json:"name,omitempty"`
	Description string `json:"description,omitempty"`
	// Commits, if given, are those that the approver has seen. A tip that is pushed again may bring more than it did.
	Commits []object.ID `json:"commits,omitempty"`
}

// approveChange is safe to repeat.
func (s *server) approveChange(ctx context.Context, r request) (Change, error) {
	var asked NewApproval
	if err := r.decode(&asked); err != nil {
		return Change{}, err
	}
	if _, isShort := r.Repo.ObjectFormat.ParseAbbreviation(r.http.PathValue("commit")); isShort {
		return Change{}, invalid("approve a change by its whole id, as `coppice queue list` prints it, since another can be made to begin alike")
	}
	q, c, err := s.findChange(ctx, r)
	if _, outdated := s.Gateway.Renew(ctx, r.Call); outdated != nil || err != nil {
		return Change{}, cmp.Or(outdated, err)
	}
	if c.Stage != checks.Waiting {
		return Change{}, conflict("the change waits no longer; `coppice queue show %s %s` says how it ended", r.Repo.Name, c.Commit)
	}
	unseen := slices.IndexFunc(c.Commits, func(id object.ID) bool { return !slices.Contains(asked.Commits, id) })
	if asked.Commits != nil && unseen >= 0 {
		return Change{}, conflict("nothing was approved, since the change also brings %s; look at it again", c.Commits[unseen])
	}
	pushers, err := q.PushersOf(ctx, r.Repo, c)
	if err != nil {
		return Change{}, err
	}
	statuses, err := asked.passes(r, c, pushers)
	if err != nil {
		return Change{}, err
	}
	if err := s.reportAll(ctx, r, statuses); err != nil {
		return Change{}, err
	}
	if c.InReview {
		c.InReview = false
		_ = q.Admit(ctx, c) // The queue's next round then judges it. Otherwise some later one does.
	}
	described, err := describeChanges(ctx, r, q, c)
	return described[0], err
}

var errSaidSince = errors.New("you have reported on one of them since this began")

// reportAll stores the statuses of one approval. If the request has a premise, none replaces what its reporter has said since.
func (s *server) reportAll(ctx context.Context, r request, statuses []checks.Status) error {
	followed, err := checks.Followed(ctx, s.ObjectDB.RefDB, r.Repo.ID, statuses)
	if err != nil {
		return err
	}
	if err := r.meantFor(stateOfStatuses(followed...)); err != nil {
		return err
	}
	var reporting panics.Group
	reporting.SetLimit(reportsAtOnce)
	for i, status := range statuses {
		reporting.Go(func() error {
			_, err := s.report(ctx, r, status, func(last checks.Status) error {
				if r.premise.meant != "" && last.ID != followed[i].ID && last.State != checks.Success {
					return errSaidSince
				}
				return nil
			})
			return err
		})
	}
	if err := reporting.Wait(); err != nil {
		return unfinished("some of the change's commits may have been approved, and not all; try again: %v", err)
	}
	return nil
}

// passes returns what to report. That leaves out any commit beneath the tip which the caller has pushed.
func (a NewApproval) passes(r request, c *checks.Change, pushers map[object.ID][]checks.Pusher) (passes []checks.Status, refusal error) {
	approvals := slices.DeleteFunc(r.Repo.RuleFor(c.Branch).Approvals(), func(c cluster.Check) bool { return a.Name != "" && !c.Is(a.Name) })
	refusal = unprocessable("%s requires no such approval; `coppice policy show %s` lists them", c.Branch, r.Repo.Name)
	for _, approval := range approvals {
		pass := NewStatus{State: checks.Success, Context: approval.Name, Description: a.Description}
		if err := pass.validate(); err != nil {
			return nil, err
		}
		switch status := (checks.Status{Name: approval.Name}).From(r.Repo, r.Who); {
		case checks.MayReport(r.Repo, r.Who, approval.Name) != nil || !status.CountsFor(approval):
			refusal = gateway.Problemf(http.StatusForbidden, "your token may not give the approval %q; `coppice policy show %s` says who may",
				approval.Name, r.Repo.Name)
		case status.IsOwn(approval, pushers[c.Commit]):
			refusal = gateway.Problemf(http.StatusForbidden, "you pushed this change, so someone else must approve it")
		default:
			for _, commit := range c.Commits {
				if !status.IsOwn(approval, pushers[commit]) {
					passes = append(passes, pass.of(r, commit))
				}
			}
		}
	}
	if len(passes) > 0 {
		return passes, nil
	}
	return nil, refusal
}
