package mergequeue

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/rules"
	"coppice.dev/coppice/internal/support/panics"
)

// Rules on content meet a change twice. Extract judges its commits as they were pushed, and the change remembers which rules
// those have passed. Each push of the queue's then judges what the merges made. This file is for a rule that is added in between.

// maxRejudged bounds the waiting changes that one round judges by new rules (I7). The others sit the round out.
const maxRejudged = 32

var errUnjudged = errors.New("the change has yet to be judged by a new rule")

// refuseUnjudged sends a change back to its pusher, who is still waiting, if it has not met every rule that now binds it.
func (c *change) refuseUnjudged(repo *cluster.Repo) error {
	unmet := rules.Binding(repo, c.ref, c.pusher).Unmet(c.passed)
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
