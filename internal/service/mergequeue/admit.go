package mergequeue

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
)

// maxCheckedCommits bounds a change that waits for checks, since its record lists them (I7).
const maxCheckedCommits = 250

// Once crowdedChanges wait for one branch, it takes as many again, from credentials that have under one part in reserveShare.
var crowdedChanges = 4096

// admission is one push on its way into a checked queue.
type admission struct {
	*Lander
	queue *checks.Queue
	terms Terms
	wait  func() push.Wait
	// sent is the ref of the record that it has tried to make Waiting, and superseded that of the outcome which it met before.
	sent, superseded string
	// note tells the pusher what that try did to other versions of the change.
	note string
	// hasReplaced is set once it has dropped any of those.
	hasReplaced bool
}

// admit puts a change in its branch's durable queue, with a candidate that tests it alone. It is safe to repeat.
func (l *Lander) admit(ctx context.Context, req push.Request, terms Terms, c *change) (result push.Result) {
	a := admission{Lander: l, terms: terms, wait: req.Wait}
	a.queue = &checks.Queue{DB: l.config.Store.RefDB, Repo: c.repo.ID, Branch: c.ref, Permit: req.Permit}
	err := checks.Retry(ctx, func() error {
		earlier, err := a.queue.Find(ctx, c.tip)
		switch {
		case err != nil:
		case a.hasComeAndGone(earlier):
			result = push.Result{New: c.tip, Queued: a.sent}
		case earlier != nil && earlier.Stage == checks.Dropped && a.wait().Spans(earlier.Ended):
			err = &push.Refusal{Reason: push.Conflict, Message: "this change was withdrawn or dropped while this push waited; push it again if you still want it"}
		case earlier == nil || earlier.Stage != checks.Waiting:
			result, err = a.admitAnew(ctx, c, earlier)
		case Style(earlier.Style) != c.style || earlier.Onto != c.onto || terms.Name != "" && terms.Name != earlier.Name:
			err = &push.Refusal{Reason: push.Exists, Message: "this commit is in the queue already, with other options; withdraw it first"}
		case earlier.Ref == a.sent:
			result = push.Result{New: c.tip, Queued: earlier.Ref, Note: a.note}
		default:
			result = push.Result{Old: c.tip, New: c.tip, Queued: earlier.Ref}
			err = a.second(ctx, c, earlier)
			result.Note = a.note
		}
		return err
	})
	if err != nil && a.hasReplaced && !errors.Is(err, refstore.ErrUnknown) { // Any other answer would say that nothing has changed.
		err = fmt.Errorf("%w: some old versions have been replaced: %s", refstore.ErrUnknown, err.Error())
	}
	result.Err = err
	return result
}

// second has a waiting change outlast its credential, for another that has pushed it too. It replaces that one's other versions.
func (a *admission) second(ctx context.Context, c *change, waiting *checks.Change) error {
	by := checks.Seconder{Pusher: c.pusher, User: c.user, Credential: c.issue(), Options: c.options, RestoredFrom: c.repo.RestoredFrom}
	by.Cluster = a.config.Catalog.State().ID
	r := &revision{admission: a, repo: c.repo, pusher: c.pusher, record: waiting}
	if err := r.survey(ctx); push.ReasonOf(err) == push.Policy {
		r.outdated, r.others = nil, nil // Another's claim to a name does not keep the change from waiting on.
	} else if err != nil {
		return err
	}
	if err := a.queue.RememberQueuer(ctx, c.repo, waiting, checks.PusherOf(c.pusher, c.user)); err != nil {
		return err
	}
	if waiting.Second(by) || len(r.outdated) > 0 {
		return r.save(ctx, waiting)
	}
	return nil
}

// hasComeAndGone reports whether what the queue now has shows that the push was admitted, and its change has ended since.
// To admit it again would undo a withdrawal.
func (a *admission) hasComeAndGone(found *checks.Change) bool {
	if a.sent == "" || found == nil {
		return false
	}
	switch found.Stage {
	case checks.Arriving:
		return found.Ref != a.sent
	case checks.Waiting:
		return false
	default:
		return found.Ref != a.superseded
	}
}

// admitAnew merges a change onto the tip, so that it is refused at once for whatever an unchecked one would be. The record
// comes before the refs, and says that the change is waiting only once they exist.
func (a *admission) admitAnew(ctx context.Context, c *change, earlier *checks.Change) (result push.Result, err error) {
	q := a.queue
	if earlier != nil && earlier.Stage != checks.Arriving {
		a.superseded = earlier.Ref
	}
	noRoom := checkRoom(ctx, q, c)
	if noRoom != nil && !errors.Is(noRoom, errQueueFull) && !errors.Is(noRoom, errReviewsFull) {
		return result, noRoom
	}
	if earlier != nil && earlier.Reason == checks.TimedOut {
		c.mustCopy = earlier.Alone() && earlier.Candidate.Commit == c.tip // CI may have seen that commit, and never finished.
	}
	if earlier != nil && earlier.Stage == checks.Landed {
		c.landedAs = earlier.Became
	}
	b, result := a.mergeAlone(ctx, c, warmUpAllowance)
	defer b.close()
	if b.tried == nil {
		return result, result.Err
	}
	r, err := a.newRevision(ctx, c, b.tried)
	if err != nil {
		return push.Result{}, err
	}
	if result.Err != nil {
		return result, r.explain(ctx, result.Err)
	}
	if result.Old == result.New {
		err := r.noteLanded(ctx, earlier, result.New)
		result.Note = a.note
		return result, err
	}
	if todo := len(b.tried.todo); todo > maxCheckedCommits {
		return result, &push.Refusal{Reason: push.Policy, Message: fmt.Sprintf(
			"the queue of a branch with checks takes up to %d commits at a time, and this is %d", maxCheckedCommits, todo)}
	}
	if noRoom != nil {
		if err := r.insist(ctx, noRoom); err != nil {
			return result, err
		}
	}
	queued := r.record
	queued.Cluster, queued.After = a.config.Catalog.State().ID, q.LastDiscard()
	(&entry{Change: queued}).assign(b.candidate(c.ref), b, 0)
	if earlier != nil && earlier.Stage == checks.Arriving {
		queued.Replace(earlier)
	}
	if err := r.arrive(ctx); err != nil {
		return result, err
	}

	keep := queueRequest(c.repo, protocol.Update{Ref: queued.Ref, New: c.tip}, c.ref)
	keep.Pack, keep.Pusher, keep.User = c.pack, c.pusher, c.user
	if err := a.pushWithin(ctx, keep, 0, warmUpAllowance); err != nil {
		return result, err
	}
	var bill bill
	bill.add(&waiter{change: c, result: result}, b.madeBytes)
	err = a.publish(ctx, b, c.ref, queued.Candidate, &bill)
	bill.charge(a.config.Quotas)
	if err != nil {
		return result, err
	}
	queued.Stage, a.sent = checks.Waiting, queued.Ref
	err = r.replace(ctx)
	return push.Result{New: c.tip, Queued: queued.Ref, Note: a.note}, err
}

// noteLanded stores the outcome of a change that adds nothing to its branch, for whoever is about to wait for it.
func (r *revision) noteLanded(ctx context.Context, earlier *checks.Change, as object.ID) error {
	if err := r.survey(ctx); err != nil {
		return err
	}
	if earlier != nil && earlier.Stage == checks.Landed {
		return r.save(ctx)
	}
	if earlier != nil && earlier.Stage == checks.Arriving {
		r.record.Replace(earlier)
	}
	r.record.Commits = nil
	r.record.Land(as)
	return r.save(ctx, r.record)
}

// checkRoom gives each part of a queue its share of the bounds, so that a push need read only one.
func checkRoom(ctx context.Context, q *checks.Queue, c *change) error {
	sample, err := q.Sample(ctx, c.tip)
	isFull := func(inReview bool, crowd int) bool {
		rivals := slices.DeleteFunc(slices.Clone(sample), func(other *checks.Change) bool { return other.InReview != inReview })
		all := checks.Parts * len(rivals)
		own := checks.Parts * countOf(rivals, func(other *checks.Change) bool { return other.Credential.ID == c.caller.Credential })
		reserved := all < 2*crowd && own < crowd/reserveShare
		return all >= crowd && !reserved
	}
	switch {
	case isFull(false, crowdedChanges):
		return errQueueFull
	case isFull(true, crowdedReviews):
		return errReviewsFull
	}
	return err
}

// insist returns a refusal for want of room, unless the change needs none: it has its approvals, or takes an old version's place.
func (r *revision) insist(ctx context.Context, noRoom error) error {
	if errors.Is(noRoom, errReviewsFull) {
		if lacks, err := r.lacksApproval(ctx); err != nil || !lacks {
			return err
		}
	}
	if err := r.survey(ctx); err != nil || len(r.outdated) > 0 {
		return err
	}
	return noRoom
}

func recordedSubject(c commit) string { return fmt.Sprintf("%.120s", c.subject()) }

// record returns the durable form of a change that has been merged alone.
func (c *change) record(l *landing) *checks.Change {
	offered := l.sent[len(l.sent)-1]
	queued := &checks.Change{
		Branch: c.ref, Commit: c.tip, Ref: newQueueRef(cluster.EnqueuedPrefix, c.ref), Subject: recordedSubject(offered),
		Bytes: len(c.pack), Style: byte(c.style), Onto: c.onto, Pusher: c.pusher, User: c.user, Credential: c.issue(), Options: c.options,
		Queued: clock.Now().UTC(), RestoredFrom: c.repo.RestoredFrom, Stage: checks.Arriving, Tree: offered.Tree, Compared: true,
		Passed: string(c.passed),
	}
	for _, pushed := range l.todo {
		queued.Commits = append(queued.Commits, pushed.id)
	}
	return queued
}
