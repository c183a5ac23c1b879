package mergequeue

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push"
)

// A round looks for lost packs in about so many of the candidates that it has listed.
const candidatesProbed = 16

// judge ends the changes that have landed or may wait no longer, and returns the others with what has been reported of them.
// A change of which anything cannot be read sits the round out: it is neither landed nor dropped, and holds up no other.
func (t *tending) judge(ctx context.Context, branch *branchView, changes []*checks.Change) (entries []*entry, _ error) {
	var unsaved []*checks.Change
	judged := t.toJudge(changes)
	for _, c := range judged {
		switch {
		case c.Unsettled():
			unsaved = append(unsaved, c)
		case c.Stage == checks.Waiting:
			e, doubts := &entry{Change: c}, len(c.MayBeIn)
			e.unread = branch.judge(ctx, &t.queue, c)
			e.changed = len(c.MayBeIn) != doubts
			entries = append(entries, e)
		case clock.Since(c.Queued) > 2*landWithin: // Its push has given up.
			c.Stage, unsaved = "", append(unsaved, c)
		}
	}
	beneath, err := t.landedBeneath(ctx, branch, changes)
	if err != nil {
		return nil, err
	}
	t.applyNewRules(ctx, entries)
	t.readVerdicts(ctx, entries)
	t.findGone(ctx, entries)
	for _, e := range entries {
		e.noteReview()
	}
	revoked := t.resolveCredentials(ctx, entries)
	entries = slices.DeleteFunc(entries, func(e *entry) bool {
		if e.unread != nil {
			t.unread = append(t.unread, e)
			return true
		}
		if t.passOnIfBarred(e, revoked[e]) { // The next round judges its new credential.
			t.unread, unsaved = append(t.unread, e), append(unsaved, e.Change)
			return true
		}
		if e.Stage == checks.Waiting {
			t.dropIfForbidden(e, revoked[e])
		}
		if e.Stage != checks.Waiting || e.changed {
			unsaved = append(unsaved, e.Change)
		}
		return e.Stage != checks.Waiting
	})
	err = t.save(ctx, slices.Concat(beneath, unsaved)) // Those go first, since a saved change forgets its commits.
	if err == nil && len(t.unread) == 0 && len(judged) == len(changes) {
		err = t.queue.NoteSought(ctx, changes)
	}
	if err != nil {
		return nil, err
	}
	mayUndo := func(e *entry) bool { return len(t.queue.DiscardsSince(e.Change)) > 0 }
	if slices.ContainsFunc(t.unread, mayUndo) {
		return entries, nil
	}
	return entries, t.queue.ForgetDiscards(ctx)
}

func (t *tending) passOnIfBarred(e *entry, revoked bool) bool {
	isBarred := revoked || e.Held != "" || push.MayPush(t.repo, e.Branch, e.Pusher) != nil
	if e.Stage != checks.Waiting || !isBarred {
		return false
	}
	return e.PassOn(t.repo)
}

func (t *tending) dropIfForbidden(e *entry, revoked bool) {
	switch refusal := push.MayPush(t.repo, e.Branch, e.Pusher); {
	case refusal != nil:
		e.Drop(checks.Refused, "%v", refusal)
	case revoked:
		e.Drop(checks.Refused, "%v", errRevoked)
	case e.approved.State.Failed():
		e.Drop(checks.Rejected, "%s rejected it: %s", printable(e.approved.By()), describe(e.approved))
	case t.servedSince(e.Queued) <= checks.Lifetime:
	case e.Held != "":
		e.Drop(checks.TimedOut, "it had not landed after %v, and was held: %s", checks.Lifetime, e.Held)
	default:
		e.Drop(checks.TimedOut, "it had not landed after %v", checks.Lifetime)
	}
}

// servedSince counts no time from before a restore or an undeletion, since no one could report or approve until then.
func (t *tending) servedSince(then time.Time) time.Duration {
	if t.repo.Revealed.After(then) {
		then = t.repo.Revealed
	}
	return clock.Since(then)
}

// readVerdicts goes by the rule as it is now, whatever it was when each change came.
func (t *tending) readVerdicts(ctx context.Context, entries []*entry) {
	rule, watches := t.repo.RuleFor(t.queue.Branch), map[run]watch{}
	defer func() { t.memory.watches = watches }()
	for i, report := range t.queue.Reports(ctx, rule, changesOf(entries)) {
		e := entries[i]
		e.tested, e.approved, e.unread = report.Tests.Verdict(), report.Approvals.Verdict(), cmp.Or(e.unread, report.Err())
		if !e.IsTraced() && len(rule.Approvals()) > 0 && e.approved.State == checks.Success { // It may be a pusher's own.
			e.approved.State = checks.Pending
		}
		if !e.isUnderTest() {
			if e.Candidate != nil && e.Run != nil {
				watches[runOf(e.Change)] = watch{waited: t.memory.watches[runOf(e.Change)].waited}
			}
			continue
		}
		e.changed = e.UpdateRun(t.repo, report.Tests) || e.changed
		if isOldSquash(e.Change) && len(e.Commits) > 1 { // It is made again, so that it says what it keeps.
			e.Candidate, e.changed = nil, true
		}
		if e.Candidate == nil || e.tested.State != checks.Pending {
			continue
		}
		watched := t.memory.watches[runOf(e.Change)].after(rule.Patience())
		if watches[runOf(e.Change)] = watched; min(watched.waited, t.servedSince(e.Run.Since)) > rule.Patience() {
			e.tested.State, e.timedOut = checks.Failure, true
		}
	}
}

// isUnderTest reports whether a change has a candidate that this round may judge.
func (e *entry) isUnderTest() bool {
	return e.Stage == checks.Waiting && e.Candidate != nil && e.unread == nil
}

// findGone notes which candidates have no ref, or need a pack that is lost. One that was not listed may have been made since.
func (t *tending) findGone(ctx context.Context, entries []*entry) {
	byRef := map[string][]*entry{}
	for _, e := range entries {
		if e.isUnderTest() {
			byRef[e.Candidate.Ref] = append(byRef[e.Candidate.Ref], e)
		}
	}
	var refs []string
	for ref := range byRef {
		if t.listed[ref].IsZero() || rand.N(len(byRef)) < candidatesProbed {
			refs = append(refs, ref)
		}
	}
	reader := t.config.Store.NewReader(t.repo)
	records, errs := t.queue.DB.ReadAll(ctx, t.repo.ID, refs)
	for i, ref := range refs {
		gone := errs[i] == nil && !records[i].Exists()
		if errs[i] == nil && !gone {
			needs, err := reader.Open(records[i].Line).Closure(ctx) // Any failure is left for whoever needs those lines.
			gone = err == nil && needs.Intact() != nil
		}
		for _, e := range byRef[ref] {
			e.gone, e.unread = gone, errs[i]
		}
	}
}

// describe tells an author of a status that is a failure.
func describe(s checks.Status) string {
	return strings.TrimSpace(fmt.Sprintf("the check %q failed on %s. %s %s", s.Name, s.Commit, printable(s.Description), printable(s.URL)))
}

func (e *entry) dropFailed() {
	switch {
	case e.timedOut:
		e.Drop(checks.TimedOut, "the check %q timed out on %s", e.tested.Name, e.tested.Commit)
	case e.PassedOn.IsZero() || e.PassedOn == e.Candidate.Base:
		e.Drop(checks.Failed, "%s", describe(e.tested))
	default:
		e.Drop(checks.FailedTogether, "it passed alone, but fails together with what has landed since (git log %s..%s): %s",
			e.PassedOn, e.Candidate.Base, describe(e.tested))
	}
}
