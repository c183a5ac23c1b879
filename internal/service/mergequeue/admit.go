package mergequeue

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push"
)

// maxCheckedCommits bounds a change that waits for checks, since its record lists them (I7).
const maxCheckedCommits = 250

// Once crowdedChanges wait for one branch, it takes as many again, from credentials that have under one part in reserveShare.
var crowdedChanges = 4096

// admit puts a change in its branch's durable queue, with a candidate that tests it alone. It is safe to repeat.
func (l *Lander) admit(ctx context.Context, req push.Request, c *change) (result push.Result) {
	q := &checks.Queue{DB: l.config.Store.RefDB, Repo: c.repo.ID, Branch: c.ref, Permit: req.Permit}
	err := checks.Retry(ctx, func() error {
		earlier, err := q.Find(ctx, c.tip)
		switch {
		case err != nil:
		case earlier == nil || earlier.Stage != checks.Waiting:
			result, err = l.admitAnew(ctx, q, c, earlier)
		case Style(earlier.Style) != c.style || earlier.Onto != c.onto:
			err = &push.Refusal{Reason: push.Exists, Message: "this commit is in the queue already, with other options; withdraw it first"}
		default:
			result = push.Result{New: c.tip, Queued: earlier.Ref}
		}
		return err
	})
	result.Err = err
	return result
}

// admitAnew merges a change onto the tip, so that it is refused at once for whatever an unchecked one would be. The record
// comes before the refs, and says that the change is waiting only once they exist.
func (l *Lander) admitAnew(ctx context.Context, q *checks.Queue, c *change, earlier *checks.Change) (result push.Result, err error) {
	if err := checkRoom(ctx, q, c); err != nil {
		return result, err
	}
	if earlier != nil && earlier.Reason == checks.TimedOut {
		c.mustCopy = earlier.Alone() && earlier.Candidate.Commit == c.tip // CI may have seen that commit, and never finished.
	}
	b, result := l.mergeAlone(ctx, c)
	defer b.close()
	if result.Err != nil || result.Old == result.New {
		return result, result.Err
	}
	if len(b.todo) > maxCheckedCommits {
		return result, &push.Refusal{Reason: push.Policy, Message: fmt.Sprintf(
			"the queue of a branch with checks takes up to %d commits at a time, and this is %d", maxCheckedCommits, len(b.todo))}
	}
	queued := c.record(b.todo)
	queued.Candidate, queued.Became, queued.After = b.candidate(c.ref), b.tip, q.LastDiscard()
	if earlier != nil && earlier.Stage == checks.Arriving {
		queued.Replace(earlier)
	} else if err := q.Admit(ctx, queued); err != nil {
		return result, err
	}

	keep := queueRequest(c.repo, protocol.Update{Ref: queued.Ref, New: c.tip}, c.ref)
	keep.Pack, keep.Pusher, keep.User = c.pack, c.pusher, c.user
	if err := l.pushWithin(ctx, keep, 0, warmUpAllowance); err != nil {
		return result, err
	}
	var bill bill // Later candidates are not the sender's choice, and so are free.
	bill.add(&waiter{change: c, result: result}, b.madeBytes)
	err = l.publish(ctx, b, queued.Candidate, &bill)
	if l.config.Quotas != nil {
		bill.charge(l.config.Quotas)
	}
	if err != nil {
		return result, err
	}
	queued.Stage = checks.Waiting
	return push.Result{New: c.tip, Queued: queued.Ref}, q.Admit(ctx, queued)
}

// checkRoom gives each part of a queue its share of the bounds, so that a push need read only one.
func checkRoom(ctx context.Context, q *checks.Queue, c *change) error {
	sample, err := q.Sample(ctx, c.tip)
	all := checks.Parts * len(sample)
	own := checks.Parts * len(slices.DeleteFunc(sample, func(other *checks.Change) bool { return other.Credential.ID != c.caller.Credential }))
	reserved := all < 2*crowdedChanges && own < crowdedChanges/reserveShare
	if all >= crowdedChanges && !reserved {
		return errQueueFull
	}
	return err
}

// record returns the durable form of a change, of which some commits have yet to land.
func (c *change) record(todo []commit) *checks.Change {
	subject, _, _ := strings.Cut(todo[len(todo)-1].message, "\n")
	queued := &checks.Change{
		Branch: c.ref, Commit: c.tip, Ref: newQueueRef(cluster.EnqueuedPrefix, c.ref), Subject: fmt.Sprintf("%.120s", subject),
		Bytes: len(c.pack), Style: byte(c.style), Onto: c.onto, Pusher: c.pusher, User: c.user, Credential: c.issue(), Options: c.options,
		Queued: clock.Now().UTC(), RestoredFrom: c.repo.RestoredFrom, Stage: checks.Arriving, Tree: todo[len(todo)-1].Tree,
	}
	for _, pushed := range todo {
		queued.Commits = append(queued.Commits, pushed.id)
	}
	return queued
}
