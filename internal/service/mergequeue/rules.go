package mergequeue

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/rules"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
)

// Rules on content meet a change twice. Extract judges its commits as they were pushed, and the change remembers which rules
// those have passed. Each push of the queue's then judges what the merges made. This file is for a rule that is added in between,
// and for the operator's service, which is asked only the first time.

// maxRejudged bounds the waiting changes that one round judges by new rules (I7). The others sit the round out.
const maxRejudged = 32

var errUnjudged = errors.New("the change has yet to be judged by a new rule")

// refuseUnjudged sends a change back to its pusher, who is still waiting, if it has not met every rule that now binds it.
func (c *change) refuseUnjudged(repo *cluster.Repo) error {
	binding, whenMerged := rules.Binding(repo, c.ref, c.pusher), rules.Binding(c.repo, c.ref, c.pusher)
	unmet := append(binding.Unmet(c.passed), binding.Of(rules.Service).Unmet(whenMerged.Passed())...)
	if len(unmet) == 0 {
		return nil
	}
	return &push.Refusal{Reason: push.Rule, Message: fmt.Sprintf("rule %q: it was added while this change waited; push again", unmet[0].Name)}
}

// applyNewRules judges again the entries that some rule has yet to see, and drops those that break it.
func (t *tending) applyNewRules(ctx context.Context, entries []*entry) {
	var judging panics.Group
	judging.SetLimit(4) // Each may hold a large change in memory.
	left := maxRejudged
	for _, e := range entries {
		binding := rules.Binding(t.repo, e.Branch, e.Pusher)
		if e.Stage != checks.Waiting || e.unread != nil || len(binding.Unmet(rules.Passed(e.Passed))) == 0 {
			continue
		}
		e.unread = errUnjudged
		if left--; left < 0 {
			continue
		}
		judging.Go(func() error {
			req := queueRequest(t.repo, protocol.Update{Ref: e.Branch, New: e.Commit}, e.Ref)
			req.Merges, req.Pusher, req.User = push.Merges{}, e.Pusher, e.User
			_, err := t.config.Pusher.Extract(ctx, req)
			if err == nil {
				if len(binding.Of(rules.Service).Unmet(rules.Passed(e.Passed))) > 0 { // It was merged without refuseUnshown.
					e.Candidate = nil
				}
				e.Passed, e.changed = string(binding.Passed()), true
			}
			e.unread = e.dropIfRefused(err)
			return nil
		})
	}
	_ = judging.Wait() // A panic leaves its entry unread.
}

// remake takes away the candidates of links that a rule keeps from landing. Each change is then merged alone, which shows whose fault it is.
func (t *tending) remake(ctx context.Context, links []link) error {
	entries := slices.Concat(links...)
	for _, e := range entries {
		e.Candidate = nil
	}
	return t.save(ctx, changesOf(entries))
}

// refuseUnshown refuses a landing that changes a path of which the operator's service has not been told, as when a merge follows
// a rename. To ask again would hold up every other change.
func (l *landing) refuseUnshown(ctx context.Context, c *change) error {
	services := rules.Binding(c.repo, c.ref, c.pusher).Of(rules.Service).Enforced()
	if len(services) == 0 {
		return nil
	}
	var pushed, made []rules.Added
	isPushed := map[object.ID]bool{}
	for _, sent := range l.sent {
		added, err := l.treesOf(ctx, sent.Tree, sent.Parents...)
		if err != nil {
			return err
		}
		pushed, isPushed[sent.id] = append(pushed, added), true
	}
	for _, id := range slices.DeleteFunc(slices.Clone(l.commits), func(id object.ID) bool { return isPushed[id] }) {
		own, err := l.commit(ctx, id)
		if err != nil {
			return err
		}
		added, err := l.treesOf(ctx, own.Tree, own.firstParent())
		if err != nil {
			return err
		}
		made = append(made, added)
	}
	path, err := rules.FindUnshown(ctx, judged{&l.objects}, pushed, made)
	if path == "" {
		return err
	}
	return &push.Refusal{Reason: push.Conflict, Message: fmt.Sprintf("rule %q: merged, this change would alter %q, which none of its "+
		"commits does, so the operator's service has not seen that; fetch, rebase and push again", services[0].Name, path)}
}

func (b *batch) treesOf(ctx context.Context, tree object.ID, parents ...object.ID) (rules.Added, error) {
	added := rules.Added{Tree: tree}
	for _, id := range parents {
		parent, err := b.commit(ctx, id)
		if err != nil {
			return added, err
		}
		added.ParentTrees = append(added.ParentTrees, parent.Tree)
	}
	return added, nil
}

// judged is a rules.Objects.
type judged struct{ *objects }

func (j judged) Hold(ctx context.Context, id object.ID) ([]byte, error) { return j.Read(ctx, id) }

// allowSearch lets a candidate's push spend as much on the search for secrets as its change's own could. It holds up no other change.
func allowSearch(ctx context.Context, req push.Request) {
	if slices.ContainsFunc(req.Repo.ContentRules, func(r cluster.ContentRule) bool { return r.Secrets }) {
		budget.Allow(ctx, budget.Push.WorkBytes)
	}
}
