package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/service/browse"
	"coppice.dev/coppice/internal/support/trace"
	"coppice.dev/coppice/internal/support/wait"
)

// A call waits for a change for maxChangeWait at most, and looks every changePoll.
const maxChangeWait, changePoll = time.Minute, 250 * time.Millisecond

// Change is a push to the queue of a branch that requires checks.
type Change struct {
	// Commit is what was pushed. Ref has it while the change waits.
	Commit  object.ID `json:"commit"`
	Ref     string    `json:"ref,omitempty"`
	Branch  string    `json:"branch"`
	Subject string    `json:"subject"`
	// Commits are all that a waiting change would bring, parents first.
	Commits []object.ID `json:"commits,omitempty"`
	// Name is that of its -o change.
	Name string `json:"name,omitempty"`
	// Pusher is as in a LogEntry.
	Pusher string       `json:"pusher"`
	Queued time.Time    `json:"queued"`
	State  checks.Stage `json:"state"`
	// Candidate is the latest that had the change. Checks are what the branch requires of a change that waits.
	Candidate *checks.Candidate `json:"candidate,omitempty"`
	Checks    []ChangeCheck     `json:"checks"`
	// MayApprove says that the caller could give an approval which the branch requires. A list of changes does not say.
	MayApprove bool `json:"may_approve,omitempty"`
	// Held, if set, says why a change that waits cannot land, whatever its checks say, and what to do.
	Held string `json:"held,omitempty"`

	Ended    time.Time     `json:"ended,omitzero"`
	LandedAs object.ID     `json:"landed_as,omitzero"`
	Reason   checks.Reason `json:"reason,omitempty"`
	Message  string        `json:"message,omitempty"`
	// ReplacedBy is the Commit of the change that has a new version of it.
	ReplacedBy object.ID `json:"replaced_by,omitzero"`
}

// ChangeCheck is the state of one check: of a change's candidate, or for an approval, of one of its commits.
type ChangeCheck struct {
	Name   string       `json:"name"`
	State  checks.State `json:"state"`
	Commit object.ID    `json:"commit"`
	URL    string       `json:"url,omitempty"`
	// By is who reported that state, if anyone has.
	By       string `json:"by,omitempty"`
	Approval bool   `json:"approval,omitempty"`
}

// Changes is a page of those that wait, the oldest first, or of those that have ended, the latest first.
type Changes struct {
	Changes []Change `json:"changes"`
	// Next, if there are more, is the "after" that gets them.
	Next string `json:"next,omitempty"`
}

// queue returns that of the branch which a request names, or else trunk's.
func (s *server) queue(r request) (*checks.Queue, error) {
	branch := string(auth.RefPattern(cmp.Or(r.query("branch"), r.Repo.Trunk)))
	if !strings.HasPrefix(branch, branchPrefix) {
		return nil, invalid("only a branch has a queue")
	}
	return &checks.Queue{DB: s.ObjectDB.RefDB, Repo: r.Repo.ID, Branch: branch, Permit: s.Gateway.Permit(r.Call)}, checkRefName(branch)
}

func describeChanges(ctx context.Context, r request, q *checks.Queue, changes ...*checks.Change) ([]Change, error) {
	described := make([]Change, len(changes))
	for i, report := range q.Reports(ctx, r.Repo.RuleFor(q.Branch), changes) {
		if err := report.Err(); err != nil {
			return described, err
		}
		c := changes[i]
		d := Change{
			Commit: c.Commit, Branch: c.Branch, Subject: c.Subject, Pusher: c.Pusher + ":" + c.User, Queued: c.Queued,
			State: c.Stage, Candidate: c.Candidate, Checks: []ChangeCheck{}, Ended: c.Ended, Reason: c.Reason, Message: c.Message,
			Name: c.Name, ReplacedBy: c.ReplacedBy,
		}
		switch c.Stage {
		case checks.Landed:
			d.LandedAs = c.Became
		case checks.Dropped:
			if len(c.MayBeIn) > 0 {
				d.State, d.Reason = checks.Unknown, ""
				d.Message = fmt.Sprintf("it may have landed in the squash %s, which an earlier release made, and the two can no longer "+
					"be compared; see whether the branch has its edit. It left the queue because %s", c.MayBeIn[0], c.Message)
			}
		case checks.Waiting:
			d.Ref, d.Held, d.Commits = c.Ref, c.Held, c.Commits
			for k, status := range slices.Concat(report.Tests, report.Approvals) {
				d.Checks = append(d.Checks, ChangeCheck{status.Name, status.State, status.Commit, status.URL, status.By(), k >= len(report.Tests)})
			}
		}
		described[i] = d
	}
	return described, nil
}

func (s *server) listChanges(ctx context.Context, r request) (page Changes, _ error) {
	q, err := s.queue(r)
	limit, badLimit := r.limit()
	if err := cmp.Or(err, badLimit); err != nil {
		return page, err
	}
	var changes []*checks.Change
	switch r.query("ended") {
	case "true":
		changes, err = q.Outcomes(ctx, r.query("after"), limit+1)
	case "false", "":
		changes, err = q.Read(ctx)
		after := r.query("after")
		changes = slices.DeleteFunc(changes, func(c *checks.Change) bool { return c.Stage != checks.Waiting || c.Cursor() <= after })
	default:
		err = invalid("ended must be true or false")
	}
	if err != nil {
		return page, err
	}
	if len(changes) > limit {
		changes, page.Next = changes[:limit], changes[limit-1].Cursor()
	}
	s.Gateway.Lander.Reconsider(ctx, r.Repo, q, changes...)
	page.Changes, err = describeChanges(ctx, r, q, changes...)
	return page, err
}

// pushedCommit takes a whole id on trust, since a change's outcome outlasts its commit. No ref changes what a short one means.
func (s *server) pushedCommit(ctx context.Context, r request) (object.ID, error) {
	name := r.http.PathValue("commit")
	if short, isShort := r.Repo.ObjectFormat.ParseAbbreviation(name); isShort {
		var commit objectdb.Root
		objects := s.ObjectDB.NewReader(r.Repo)
		err := objects.Replan(ctx, maxReadAttempts, func(ctx context.Context) (err error) {
			commit, err = browse.Abbreviated(ctx, objects, short)
			return err
		}, nil)
		if err == nil {
			r.http.SetPathValue("commit", commit.ID.String()) // A wait asks many times.
		}
		return commit.ID, explainRead(ifMissing(err, errNoCommit(name)))
	}
	id, err := object.ParseID(name)
	if err != nil {
		return id, invalid("name a change by the id of the commit that was pushed")
	}
	return id, r.Repo.CheckIDs(id)
}

// findChange returns the change that a request's path names.
func (s *server) findChange(ctx context.Context, r request) (*checks.Queue, *checks.Change, error) {
	commit, err := s.pushedCommit(ctx, r)
	if err != nil {
		return nil, nil, err
	}
	q, err := s.queue(r)
	if err != nil {
		return nil, nil, err
	}
	c, err := q.Find(ctx, commit)
	absent := c == nil || c.Stage == checks.Arriving
	if absent && err == nil {
		err = notFound("%s has not lately been in the queue of %s", commit, q.Branch)
	}
	if err == nil {
		s.Gateway.Lander.Reconsider(ctx, r.Repo, q, c)
	}
	return q, c, err
}

// awaitChange is readChange, but may first wait for the change to end. It has one of the API's permits only while it looks.
func (s *server) awaitChange(w http.ResponseWriter, r request) error {
	var patience Duration
	if patience.Set(cmp.Or(r.query("wait"), "0s")) != nil || time.Duration(patience) > maxChangeWait {
		return invalid("wait must be a duration such as 20s, and at most %v", maxChangeWait)
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Time{}) // The answer sets its own.
	ctx, cancel := context.WithTimeout(r.http.Context(), time.Duration(patience))
	defer cancel()
	began := time.Now()
	for waiting := patience > 0; waiting; {
		// Any failure ends the wait, and the answer tells of it.
		failure := r.InTurn(ctx, func() error {
			_, c, err := s.findChange(ctx, r)
			waiting = err == nil && c.Stage == checks.Waiting
			return err
		})
		select {
		case <-s.Draining:
			waiting = false
		default:
			waiting = failure == nil && waiting && wait.For(ctx, changePoll)
		}
	}
	trace.Of(ctx).Stage(trace.Client, began)
	return document(s.readChange)(w, r)
}

func (s *server) readChange(ctx context.Context, r request) (Change, error) {
	q, c, err := s.findChange(ctx, r)
	if err != nil {
		return Change{}, err
	}
	described, err := describeChanges(ctx, r, q, c)
	if c.Stage == checks.Waiting {
		pushers, unread := q.PushersOf(ctx, r.Repo, c)
		_, refusal := NewApproval{}.passes(r, c, pushers)
		described[0].MayApprove = unread == nil && refusal == nil
	}
	return described[0], err
}

// withdrawChange succeeds only if the change can no longer land. So it is safe to repeat.
func (s *server) withdrawChange(ctx context.Context, r request) (Change, error) {
	var q *checks.Queue
	var isMeant bool
	by := checks.Status{Reporter: r.Who.Name, Subject: r.Who.Subject}.By()
	c, err := s.Gateway.Lander.Withdraw(ctx, r.Repo, by, func() (_ *checks.Queue, c *checks.Change, err error) {
		q, c, err = s.findChange(ctx, r)
		if err = cmp.Or(s.Gateway.Confirm(ctx, r.Call), err); err == nil && !c.MayWithdraw(r.Who) {
			err = gateway.Problemf(http.StatusForbidden, "only the credential that pushed a change, or an administrator, may withdraw it")
		}
		if err == nil && c.Stage == checks.Waiting && !isMeant {
			err, isMeant = r.meantFor(stateOf(c.Ref)), true // Each push of a commit has its own Ref.
		}
		return q, c, err
	})
	if err != nil {
		return Change{}, err
	}
	if c.Stage == checks.Landed {
		return Change{}, conflict("it is too late: the change has landed, as %s", c.Became)
	}
	described, err := describeChanges(ctx, r, q, c)
	return described[0], err
}
