package mergequeue

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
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
// The push first stores its record as Arriving, and then reads the queue. So of two versions that race, at least one sees the other.
// It then drops the old ones, as a withdrawal would, in the transaction that makes it Waiting.

// maxTold bounds the changes that a pusher is told of, and maxReplacements the tries while the queue is written by others.
const maxTold, maxReplacements = 8, 32

// names returns what a commit calls itself.
func (c commit) names() (names []string) {
	if _, rest, found := strings.Cut(c.headers, "\nchange-id "); found {
		id, _, _ := strings.Cut(rest, "\n")
		names = append(names, id)
	}
	message := strings.TrimSpace(strings.ReplaceAll(c.message, "\r\n", "\n"))
	if last := strings.LastIndex(message, "\n\n"); last >= 0 { // Trailers are in the last paragraph, which is not the subject.
		for _, trailer := range slices.Backward(strings.Split(message[last:], "\n")) {
			if key, id, _ := strings.Cut(trailer, ":"); strings.EqualFold(key, "Change-Id") {
				names = append(names, strings.TrimSpace(id))
				break
			}
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// versionsOf gives each name to the last of some commits that has it.
func versionsOf(commits []commit) checks.Versions {
	versions := checks.Versions{}
	for _, c := range commits {
		for _, name := range c.names() {
			versions[checks.NameKey(name)] = c.id
		}
	}
	return versions
}

// NameWaiting finds the names of the changes that an earlier release has queued. It is for migrations, and is safe to repeat.
func (l *Lander) NameWaiting(ctx context.Context, repo *cluster.Repo, q *checks.Queue) error {
	changes, err := q.Read(ctx)
	changes = slices.DeleteFunc(changes, func(c *checks.Change) bool { return c.Stage != checks.Waiting || c.Compared || c.Versions != nil })
	if len(changes) == 0 {
		return err
	}
	branch, err := l.viewBranch(ctx, repo, q)
	if err != nil {
		return err
	}
	var failures error
	for _, c := range changes {
		commits, err := branch.commitsOf(ctx, c)
		if c.Versions = versionsOf(commits); len(c.Versions) > 0 {
			err = q.Admit(ctx, c)
		}
		if !errors.Is(err, refdb.ErrNoLine) { // A round drops a change whose ref is gone.
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

func (v *branchView) commitsOf(ctx context.Context, c *checks.Change) ([]commit, error) {
	kept, err := v.openKept(ctx, c)
	if err != nil {
		return nil, err
	}
	defer kept.close()
	commits := make([]commit, len(c.Commits))
	for i, id := range c.Commits {
		if commits[i], err = kept.commit(ctx, id); err != nil {
			return nil, err
		}
	}
	return commits, nil
}

// revision is a push, and what it means for the other versions of its commits.
type revision struct {
	*admission
	repo   *cluster.Repo
	merged *landing
	record *checks.Change

	// The rest is what the last survey found. outdated are the changes to replace, and others are those that the pusher may not.
	outdated, others []*checks.Change
	// overtaken says that someone else has written the push's own record.
	overtaken bool
}

func (a *admission) newRevision(c *change, merged *landing) *revision {
	r := &revision{admission: a, repo: c.repo, merged: merged, record: c.record(merged)}
	r.record.Name, r.record.Versions = a.terms.Name, versionsOf(merged.todo)
	if isNew := len(merged.todo) > 0; isNew && a.terms.Name != "" {
		r.record.Versions[checks.NameKey(a.terms.Name)] = c.tip
	}
	return r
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
	return r.leaveIfRefused(ctx, r.survey(ctx))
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
		c.Drop(checks.Replaced, "%s pushed %s, which has a new version of it or of a commit beneath it", r.record.Pusher, r.record.Commit)
		c.ReplacedBy = r.record.Commit
	}
	r.note = r.describe()
	err := r.queue.Save(ctx, slices.Concat(r.outdated, own)...)
	if err == nil {
		for _, c := range r.outdated {
			observeChecked(c)
		}
	}
	return err
}

// survey finds the other versions of the push's commits. It refuses the push if that may not, or can no longer, take their place.
func (r *revision) survey(ctx context.Context) error {
	r.outdated, r.others = nil, nil
	pushed := r.record.Versions
	if len(pushed) == 0 {
		return nil
	}
	sharing, err := r.queue.Sharing(ctx, pushed)
	if err != nil {
		return err
	}
	r.overtaken = !slices.ContainsFunc(sharing, r.record.IsUnchangedIn)
	sharing = slices.DeleteFunc(sharing, func(c *checks.Change) bool { return c.Commit == r.record.Commit })
	lastLanded, err := r.queue.LastLanded(ctx, pushed)
	if err != nil || len(sharing)+len(lastLanded) == 0 {
		return err
	}
	branch, err := r.viewBranch(ctx, r.repo, r.queue)
	if err != nil {
		return err
	}
	s := versionSurvey{revision: r, branch: branch, landed: map[object.ID]bool{}}
	if _, err := s.outdatedNames(ctx, lastLanded); err != nil {
		return err
	}
	return s.sort(ctx, sharing)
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
		names, err := s.outdatedNames(ctx, c.Versions)
		if err != nil {
			return err
		}
		mayReplace := c.MayWithdraw(s.terms.Who)
		switch {
		case len(names) == 0 || c.Stage == checks.Landed:
			continue
		case mayReplace:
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
			return &push.Refusal{Reason: push.Policy, Message: fmt.Sprintf("%s has the name of %s, which %s has waiting, and only they or "+
				"an administrator may replace that; build on it, or change your Change-Id or -o change", s.record.Versions[name], c.Commit, c.Pusher)}
		}
	}
	return s.refuseStaleBase(ctx, own)
}

// outdatedNames returns the names under which some versions differ from the push's, and have yet to land.
func (s *versionSurvey) outdatedNames(ctx context.Context, versions checks.Versions) (names []string, _ error) {
	for _, name := range slices.Sorted(maps.Keys(versions)) {
		earlier := versions[name]
		if pushed, shared := s.record.Versions[name]; !shared || pushed == earlier {
			continue
		}
		landed, err := s.hasLanded(ctx, earlier)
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
	if s.landed[earlier] = on != nil; on == nil {
		return false, err
	}
	isBeneath := slices.ContainsFunc(s.merged.sent, func(c commit) bool { return c.id == earlier })
	if knewOfIt, err := s.merged.builtOn(ctx, on.id); isBeneath || knewOfIt || err != nil {
		return true, err
	}
	return true, &push.Refusal{Reason: push.Conflict, Message: fmt.Sprintf("it is too late to replace %s, which has landed as %s; "+
		"fetch, rebase what is still to change onto that, and push again", earlier, on.id)}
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
