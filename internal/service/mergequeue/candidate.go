package mergequeue

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/wait"
)

// queuePusher is who makes candidates and deletes them, as their logs have it.
const queuePusher = "queue"

// queueFolder is where a branch's queue has its refs of one namespace.
func queueFolder(namespace, branch string) string {
	return namespace + strings.TrimPrefix(branch, "refs/heads/") + "/"
}

// newQueueRef returns a name that has never been used. Names sort by age, so CI that goes through them in order is fair.
func newQueueRef(namespace, branch string) string {
	return fmt.Sprintf("%s%011x-%08x", queueFolder(namespace, branch), clock.Now().UnixMilli(), rand.Uint32())
}

// queueRequest returns a push of the queue's own, which builds on what another ref has.
func queueRequest(repo *cluster.Repo, u protocol.Update, buildsOn ...string) push.Request {
	return push.Request{
		Repo: repo, Pusher: queuePusher, Merges: push.Merges{ByQueue: true}, Admin: true, Commands: []protocol.Update{u},
		Nearby: func(context.Context) []string { return buildsOn },
	}
}

// candidate describes all that has been stacked.
func (b *batch) candidate(branch string) *checks.Candidate {
	return &checks.Candidate{
		Ref: newQueueRef(cluster.CandidatePrefix, branch), Commit: b.tip, Base: b.start.ID, Changes: len(b.steps), Made: clock.Now().UTC(),
	}
}

// assign gives a change a new candidate, in whose batch it has a place.
func (e *entry) assign(made *checks.Candidate, b *batch, place int) {
	e.Candidate, e.Place, e.Became, e.Run = made, place, b.steps[place].Tip, checks.NewRun(b.reader.Repo, e.Branch)
	e.Undone, e.Compared = b.undone[place], true
	e.tested, e.timedOut, e.gone = checks.Status{State: checks.Pending}, false, false
}

// publish creates a candidate's ref.
func (l *Lander) publish(ctx context.Context, b *batch, branch string, c *checks.Candidate, quota push.Quota) (err error) {
	req := queueRequest(b.reader.Repo, protocol.Update{Ref: c.Ref, New: c.Commit}, b.ref)
	req.Merges, req.Quota = b.merges(branch), quota
	req.ByQueue = true
	if req.Pack, err = b.pack(); err != nil {
		return err
	}
	if err = l.pushWithin(ctx, req, b.madeBytes, warmUpAllowance); err == nil {
		candidatesMade.Inc()
	}
	return err
}

// mergeAlone returns a batch of one change on its branch's tip. The caller closes it, whatever the result.
//
// CI tests a commit once, and a failure may have been a flake. So if the result has failed before, it is made again as a copy,
// or else with a later date.
func (l *Lander) mergeAlone(ctx context.Context, c *change, a allowance) (*batch, push.Result) {
	for {
		b, result := l.mergeOnce(ctx, c, a)
		if result.Err != nil || result.Old == result.New {
			return b, result
		}
		var verdict checks.Status
		verdict, result.Err = checks.VerdictOn(ctx, l.config.Store.RefDB, c.repo.ID, b.tip, c.repo.RuleFor(c.ref).Tests())
		if !verdict.State.Failed() || b.start.ID.IsZero() { // A branch's first commits are never copied.
			return b, result
		}
		b.close()
		if c.mustCopy {
			wait.For(ctx, time.Second)
		}
		c.mustCopy = true
	}
}

func (l *Lander) mergeOnce(ctx context.Context, c *change, a allowance) (b *batch, result push.Result) {
	b = &batch{}
	reader := l.config.Store.NewReader(c.repo)
	err := reader.Replan(ctx, maxFailures, func(ctx context.Context) error {
		opened, err := l.openBatch(ctx, reader, c.ref)
		if err != nil {
			return err
		}
		b.close()
		b = opened
		result, _ = b.addWithin(ctx, c, a)
		return result.Err
	}, nil)
	result.Err = err
	return b, result
}

// errNotKept is for a change whose ref is gone, as when it ended while a backup was being made.
var errNotKept = &push.Refusal{Reason: push.Policy, Message: "the repository no longer has this change's commits; push it again"}

// load reads a waiting change back from its ref, less whatever another ref has.
func (t *tending) load(ctx context.Context, e *entry, onto string) (c *change, err error) {
	c = &change{
		repo: t.repo, ref: e.Branch, tip: e.Commit, style: Style(e.Style), onto: e.Onto, only: e.Commits, checked: true,
		pusher: e.Pusher, user: e.User, caller: admit.Caller{Credential: e.Credential.ID, User: e.User},
	}
	extracted, err := t.config.Pusher.Extract(ctx, queueRequest(t.repo, protocol.Update{Ref: onto, New: e.Commit}, e.Ref))
	c.commits, c.pack = extracted.Commits, extracted.Pack
	if push.ReasonOf(err) == push.Incomplete {
		if kept, unread := t.queue.DB.Read(ctx, t.repo.ID, e.Ref); unread == nil && !kept.Exists() {
			err = errNotKept
		}
	}
	if err != nil {
		return nil, err
	}
	if len(c.commits) == 0 {
		c.commits = []object.ID{c.tip}
	}
	return c, nil
}

// onTip is mergeAlone for a waiting change. If that can never land, or has landed, onTip ends it and returns no batch.
func (t *tending) onTip(ctx context.Context, e *entry) (*batch, error) {
	c, err := t.load(ctx, e, e.Branch)
	if err != nil {
		return nil, e.dropIfRefused(err)
	}
	b, result := t.mergeAlone(ctx, c, waitingAllowance)
	if result.Err == nil && result.Old != result.New {
		return b, nil
	}
	b.close()
	if result.Err == nil {
		e.Land(result.New)
	}
	return nil, e.dropIfRefused(result.Err)
}

// dropIfRefused returns any error that is not the change's own fault.
func (e *entry) dropIfRefused(err error) error {
	switch push.ReasonOf(err) {
	case "", push.Busy, push.Incomplete, reasonPurged: // It was whole when it came, so what is missing may only be out of reach.
		return err
	case push.Conflict:
		e.Drop(checks.Conflict, "%v", err)
	case push.Stale:
		e.Drop(checks.Conflict, "it was to land only on %s, and the branch has moved", e.Onto)
	default:
		e.Drop(checks.Refused, "%v", err)
	}
	return nil
}

// testAlone gives a change a candidate of its own, or ends it.
func (t *tending) testAlone(ctx context.Context, e *entry) error {
	b, err := t.onTip(ctx, e)
	if b == nil {
		return err
	}
	defer b.close()
	var bill bill
	bill.addWaiting(e, b.madeBytes)
	made := b.candidate(e.Branch)
	if err := t.publish(ctx, b, e.Branch, made, &bill); err != nil {
		return e.dropIfRefused(err)
	}
	bill.charge(t.config.Quotas)
	e.assign(made, b, 0)
	return nil
}

// extend makes a batch of some changes on a ref, which is the chain's last link or else the branch. It may leave some for later.
func (t *tending) extend(ctx context.Context, onto string, entries []*entry) error {
	reader := t.config.Store.NewReader(t.repo)
	ctx, endLease := reader.LeaseIfSlow(ctx) // A round does not know how the last one failed.
	defer endLease()
	b, err := t.openBatch(ctx, reader, onto)
	if err != nil {
		reader.RestartIfGone(err)
		return err
	}
	defer b.close()
	var members []*entry
	var bill bill
	var failures error // A change that cannot be read must not hold up the rest.
	for _, e := range t.loadSome(ctx, entries, onto) {
		if b.isFull() {
			break
		}
		before := b.madeBytes
		added, err := t.stack(ctx, b, e)
		if added {
			bill.addWaiting(e.entry, b.madeBytes-before)
			members = append(members, e.entry)
		}
		failures = errors.Join(failures, err)
	}
	reader.RestartIfGone(failures)
	if len(members) == 0 {
		return failures
	}
	made := b.candidate(t.queue.Branch)
	made.Batch = true
	if err := t.publish(ctx, b, t.queue.Branch, made, &bill); err != nil {
		return t.blame(members, onto, err)
	}
	bill.charge(t.config.Quotas)
	for i, e := range members {
		if e.Alone() {
			e.PassedOn = e.Candidate.Base
		}
		e.assign(made, b, i)
	}
	return failures
}

// loaded is an entry with the results of load.
type loaded struct {
	*entry
	change *change
	err    error
}

// loadSome loads as many changes as fit a batch. Each takes several round trips, so they go side by side.
func (t *tending) loadSome(ctx context.Context, entries []*entry, onto string) (some []*loaded) {
	var loading panics.WaitGroup
	defer loading.Wait()
	for i, bytes := 0, 0; i < len(entries) && bytes < maxBatchBytes; i++ {
		e := &loaded{entry: entries[i], err: panics.ErrPanic}
		loading.Go(func() { e.change, e.err = t.load(ctx, e.entry, onto) })
		some, bytes = append(some, e), bytes+e.Bytes
	}
	return some
}

// stack adds a change to a batch. One that conflicts there, or adds nothing, is judged only by what has really landed.
func (t *tending) stack(ctx context.Context, b *batch, e *loaded) (added bool, _ error) {
	result := push.Result{Err: e.err}
	if e.err == nil {
		result, _ = b.addWithin(ctx, e.change, waitingAllowance)
	}
	if !isVerdict(result.Err) || result.Old != result.New {
		return result.Err == nil, result.Err
	}
	alone, err := t.onTip(ctx, e.entry)
	if alone != nil {
		alone.close()
		e.Behind = b.ref
	}
	return false, err
}

// blame narrows down whose fault it is that a batch was refused, as when two changes make a tree that cannot be checked out.
func (t *tending) blame(members []*entry, onto string, err error) error {
	switch {
	case !isVerdict(err), lostRace(err), push.ReasonOf(err) == push.Incomplete, push.ReasonOf(err) == reasonPurged:
		return err
	case len(members) == 1 && onto == t.queue.Branch:
		return members[0].dropIfRefused(err)
	}
	for _, e := range members {
		e.Strikes, e.Behind = maxStrikes, onto
	}
	return nil
}
