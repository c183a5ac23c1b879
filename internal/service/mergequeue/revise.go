package mergequeue

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
)

// A pusher can name a commit: by Gerrit's trailer, by Jujutsu's header, or for the tip, by a push option. Commits of one name are
// versions of each other, and the last to be pushed counts. So a push replaces each waiting change that has another version of any
// of its commits, since to land that change would land that version.
//
//	waiting   A    A─B    A─B─C
//	pushed         A─B'             replaces the last two. A waits on.
//
// A name that is given by the option covers all the commits which that push was the first to bring: see parts.go.
//
// The push first stores its record as Arriving, and then reads the queue. So of two versions that race, at least one sees the other.
// It then drops the old ones, as a withdrawal would, in the transaction that makes it Waiting.

// maxTold bounds the changes that a pusher is told of, and maxReplacements the tries while the queue is written by others.
const maxTold, maxReplacements = 8, 32

// revision is a push, and what it means for the other versions of its commits.
type revision struct {
	*admission
	repo   *cluster.Repo
	pusher string
	// merged is nil if the push only seconds the record.
	merged *landing
	record *checks.Change
	traced checks.Traced

	// The rest is what the last survey found. outdated are the changes to replace, and others are those that the pusher may not.
	outdated, others []*checks.Change
	// overtaken says that someone else has written the push's own record.
	overtaken bool
}

// newRevision gives each commit the name and the pushers that it has had in the queue.
func (a *admission) newRevision(ctx context.Context, c *change, merged *landing) (r *revision, err error) {
	r = &revision{admission: a, repo: c.repo, pusher: c.pusher, merged: merged, record: c.record(merged)}
	if len(merged.todo) > maxCheckedCommits {
		return r, nil // It is about to be refused.
	}
	r.record.Name = a.terms.Name
	if r.traced, err = a.queue.Trace(ctx, c.repo, r.record); err != nil {
		return nil, err
	}
	r.record.Name = cmp.Or(a.terms.Name, r.traced.Names[c.tip])
	r.traced.Names[c.tip] = r.record.Name
	r.record.Versions, r.record.Named = versionsOf(merged.todo, r.traced.Names), true
	return r, nil
}

// explain returns why a change could not be merged, which may be that its earlier version has landed.
func (r *revision) explain(ctx context.Context, unmerged error) error {
	if push.ReasonOf(unmerged) == push.Conflict && len(r.merged.todo) <= maxCheckedCommits {
		if refusal := r.survey(ctx); push.ReasonOf(refusal) != "" {
			return refusal
		}
	}
	return unmerged
}

// arrive stores the record, and takes it away again if the push is refused.
func (r *revision) arrive(ctx context.Context) error {
	if err := r.queue.Admit(ctx, r.record); err != nil {
		return err
	}
	if err := r.queue.Confirm(ctx, r.traced); err != nil {
		return err
	}
	if err := r.leaveIfRefused(ctx, r.survey(ctx)); err != nil {
		return err
	}
	if err := r.queue.Remember(ctx, r.repo, r.traced); err != nil {
		return err
	}
	return r.queue.TellStacks(ctx, r.traced)
}

func (r *revision) leaveIfRefused(ctx context.Context, err error) error {
	if push.ReasonOf(err) != "" {
		r.record.Stage = ""
		_ = r.queue.Save(ctx, r.record) // Or else a round does, once the push must have given up.
	}
	return err
}

// replace makes the record Waiting, and drops what it outdates. A version that has arrived since the first survey sees this one.
func (r *revision) replace(ctx context.Context) (err error) {
	if len(r.outdated) == 0 {
		r.note = r.describe()
		return r.queue.Admit(ctx, r.record)
	}
	for range maxReplacements {
		if err = r.save(ctx, r.record); !checks.IsConflict(err) {
			return err
		}
		refusal := r.survey(ctx)
		if r.overtaken {
			return err
		}
		if refusal != nil {
			return r.leaveIfRefused(ctx, refusal)
		}
	}
	return refstore.ErrBusy
}

// save drops the outdated changes. If they are too many for one transaction, the push's own record comes last.
func (r *revision) save(ctx context.Context, own ...*checks.Change) error {
	for _, c := range r.outdated {
		dropReplaced(c, r.pusher, r.record.Commit)
	}
	r.note = r.describe()
	err := r.queue.Save(ctx, slices.Concat(r.outdated, own)...)
	for _, c := range r.outdated {
		if c.HasLeft() {
			r.hasReplaced = true
			observeChecked(c)
		}
	}
	return err
}

func dropReplaced(c *checks.Change, pusher string, by object.ID) {
	c.Drop(checks.Replaced, "%s pushed %s, which has a new version of it or of a commit beneath it", pusher, by)
	c.ReplacedBy = by
}

// survey finds the other versions of the push's commits. It refuses the push if that may not, or can no longer, take their place.
func (r *revision) survey(ctx context.Context) error {
	r.outdated, r.others = nil, nil
	pushed := r.record.Versions
	if len(pushed)+len(r.record.Parts) == 0 {
		return nil
	}
	sharing, err := r.readSharing(ctx)
	if err != nil {
		return err
	}
	r.overtaken = !slices.ContainsFunc(sharing, r.record.IsUnchangedIn)
	sharing = slices.DeleteFunc(sharing, func(c *checks.Change) bool { return c.Commit == r.record.Commit })
	lastLanded, err := r.queue.LastLanded(ctx, pushed)
	if err != nil {
		return err
	}
	landedWholes, err := r.landedWholes(ctx)
	if err != nil || len(sharing)+len(lastLanded)+len(landedWholes) == 0 {
		return err
	}
	branch, err := r.viewBranch(ctx, r.repo, r.queue)
	if err != nil {
		return err
	}
	s := versionSurvey{revision: r, branch: branch, landed: map[object.ID]bool{}}
	for _, name := range slices.Sorted(maps.Keys(lastLanded)) {
		if lastLanded[name] != pushed[name] {
			if _, err := s.hasLanded(ctx, lastLanded[name]); err != nil {
				return err
			}
		}
	}
	if err := s.refuseLatePart(ctx, landedWholes); err != nil {
		return err
	}
	return s.sort(ctx, sharing)
}

// nameWithin is how long a push may spend on the names of its pusher's changes that rounds have yet to name.
const nameWithin = 15 * time.Second

var errUnnamed = &push.Refusal{Reason: push.Busy, Message: "the queue has yet to find which of your waiting changes this one " +
	"replaces, since an earlier release queued them; try again shortly"}

// readSharing returns the changes that have a version of any of the push's commits, whether or not their records say so.
func (r *revision) readSharing(ctx context.Context) ([]*checks.Change, error) {
	isUnnamed := func(c *checks.Change) bool {
		return c.Stage == checks.Waiting && !c.Named && len(c.Versions) == 0 && c.MayWithdraw(r.terms.Who)
	}
	isWanted := func(c *checks.Change) bool { return isUnnamed(c) || c.Commit == r.record.Commit || r.disputesPart(c) }
	sharing, err := r.queue.Sharing(ctx, r.record.Versions, isWanted)
	if err != nil {
		return nil, err
	}
	// A change does not know the name that one of its commits was given after it came.
	name, old := checks.NameKey(r.record.Name), map[object.ID]bool{}
	for _, c := range sharing {
		if r.record.Name != "" && outdates(r.record, c, name) {
			old[c.Versions[name]] = true
		}
	}
	placeOfOld := func(c *checks.Change) int {
		return slices.IndexFunc(c.Commits, func(id object.ID) bool { return old[id] })
	}
	if len(old) > 0 {
		sharing, err = r.queue.Sharing(ctx, r.record.Versions, func(c *checks.Change) bool { return isWanted(c) || placeOfOld(c) >= 0 })
		if err != nil {
			return nil, err
		}
	}
	naming, cancel := context.WithTimeout(ctx, nameWithin)
	defer cancel()
	if r.name(naming, r.repo, only(sharing, isUnnamed)) != nil {
		return nil, cmp.Or[error](ctx.Err(), errUnnamed)
	}
	for _, c := range sharing {
		if i := placeOfOld(c); i >= 0 {
			c.AddVersion(name, c.Commits[i])
		}
	}
	return sharing, nil
}

// versionSurvey goes by one reading of the queue, and then of its branch.
type versionSurvey struct {
	*revision
	branch *branchView
	// landed says of each version that has been sought whether the branch has it.
	landed map[object.ID]bool
}

// sort divides the changes that have an outdated version between the pusher's and others'.
func (s *versionSurvey) sort(ctx context.Context, sharing []*checks.Change) error {
	own, claimed := map[string]bool{}, map[string]*checks.Change{}
	for _, c := range sharing {
		names, err := s.outdatedNames(ctx, c)
		if err != nil {
			return err
		}
		leftOut, err := s.stillToLand(ctx, c.PartsLeftOutBy(s.record))
		if err != nil {
			return err
		}
		mayReplace := c.MayWithdraw(s.terms.Who)
		switch {
		case len(names)+len(leftOut) == 0 || c.Stage == checks.Landed:
			continue
		case mayReplace && s.wait().Spans(c.Queued):
			return &push.Refusal{Reason: push.Conflict, Message: fmt.Sprintf("another version, in %s, was queued while this push waited; "+
				"push again if this one is to replace that", c.Commit)}
		case mayReplace:
			if err := s.refuseLandedPart(ctx, c); err != nil {
				return err
			}
			s.outdated = append(s.outdated, c)
		default:
			s.others = append(s.others, c)
		}
		for _, name := range names {
			own[name] = own[name] || mayReplace
			if !mayReplace && c.Versions[name] == c.Commit {
				claimed[name] = c
			}
		}
	}
	// To build on a commit claims nothing, and no claim keeps anyone from revising what they have waiting.
	for name, c := range claimed {
		if !own[name] {
			return s.refuseClaimed(s.record.Versions[name], c)
		}
	}
	if err := s.refuseStaleBase(ctx, own); err != nil {
		return err
	}
	return s.refuseStalePart(ctx, sharing)
}

// refuseClaimed does not advise a new name to a pusher who may well be revising their own work, under a token that has been renewed.
func (s *versionSurvey) refuseClaimed(pushed object.ID, c *checks.Change) error {
	advice := fmt.Sprintf("%s has waiting, and only they or an administrator may replace that; build on it, or change your Change-Id or -o change", c.Pusher)
	if c.Credential.ID == s.terms.Who.ID && s.terms.Who.Minted != "" {
		advice = fmt.Sprintf("another token of %s has waiting; have the token that minted it, or an administrator, withdraw that or push this, "+
			"since under a new name the old version would still land", c.Pusher)
	}
	return &push.Refusal{Reason: push.Policy, Message: fmt.Sprintf("%s has the name of %s, which %s", pushed, c.Commit, advice)}
}

// outdatedNames returns the names under which the push outdates a change's versions, where those have yet to land.
func (s *versionSurvey) outdatedNames(ctx context.Context, c *checks.Change) (names []string, _ error) {
	for _, name := range slices.Sorted(maps.Keys(c.Versions)) {
		if !outdates(s.record, c, name) {
			continue
		}
		landed, err := s.hasLanded(ctx, c.Versions[name])
		if err != nil {
			return nil, err
		}
		if !landed {
			names = append(names, name)
		}
	}
	return names, nil
}

// hasLanded refuses the push if an earlier version has, unless the push is built on that, and so only uses its name again.
func (s *versionSurvey) hasLanded(ctx context.Context, earlier object.ID) (bool, error) {
	if landed, known := s.landed[earlier]; known {
		return landed, nil
	}
	now, err := s.branch.now(ctx)
	if err != nil {
		return false, err
	}
	on, err := now.find(ctx, earlier, nil)
	if s.landed[earlier] = on != nil; on == nil || s.merged == nil {
		return on != nil, err
	}
	if knewOfIt, err := s.knewOf(ctx, earlier, on.id); knewOfIt || err != nil {
		return true, err
	}
	return true, &push.Refusal{Reason: push.Conflict, Message: fmt.Sprintf("it is too late to replace %s, which has landed as %s; "+
		"fetch, rebase what is still to change onto that, and push again", earlier, on.id)}
}

// knewOf reports whether the push is built on a version, or on what that has landed as.
func (s *versionSurvey) knewOf(ctx context.Context, version, landedAs object.ID) (bool, error) {
	isBeneath := slices.ContainsFunc(s.merged.sent, func(c commit) bool { return c.id == version })
	isBuiltOn, err := s.merged.builtOn(ctx, landedAs)
	return isBeneath || isBuiltOn, err
}

// refuseStaleBase keeps a commit that was replaced from coming back unnoticed, beneath a later one, in place of its own successor.
func (s *versionSurvey) refuseStaleBase(ctx context.Context, replacing map[string]bool) error {
	var beneath []object.ID
	for name, id := range s.record.Versions {
		if replacing[name] && id != s.record.Commit {
			beneath = append(beneath, id)
		}
	}
	dropped, err := s.queue.StillDropped(ctx, beneath)
	if i := slices.IndexFunc(dropped, func(c *checks.Change) bool { return c.Reason == checks.Replaced }); i >= 0 {
		return &push.Refusal{Reason: push.Conflict, Message: fmt.Sprintf("this change is built on %s, which %s has replaced; rebase "+
			"onto the new version, or first push the old one by itself to go back to it", dropped[i].Commit, dropped[i].ReplacedBy)}
	}
	return err
}

func (r *revision) describe() string {
	return listChanges("Replaced", r.outdated) + listChanges("Not yours to replace, though it has another version of a commit:", r.others)
}

func listChanges(what string, changes []*checks.Change) string {
	var lines strings.Builder
	for _, c := range changes[:min(len(changes), maxTold)] {
		fmt.Fprintf(&lines, "%s %s %q\n", what, c.Commit, c.Subject)
	}
	if more := len(changes) - maxTold; more > 0 {
		fmt.Fprintf(&lines, "and %d more\n", more)
	}
	return lines.String()
}
