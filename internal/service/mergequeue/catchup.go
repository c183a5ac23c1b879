package mergequeue

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"coppice.dev/coppice/internal/repo/checks"
)

// A round finds what a record lacks because an earlier release saved it, or because a backup read it at another moment than the rest.
// No migration could, since such a release may still be running, and a pack may be out of reach for any length of time.

// caughtUpPerRound bounds the changes that a round traces, and those that it names (I7). searchAgainAfter paces the search of old squashes.
const caughtUpPerRound, searchAgainAfter = 256, 10 * time.Second

// catchUp completes the records of some waiting changes. What it cannot read is left for a later round, and holds up nothing else.
func (t *tending) catchUp(ctx context.Context, changes []*checks.Change) error {
	waiting := only(changes, func(c *checks.Change) bool { return c.Stage == checks.Waiting })
	untraced := only(waiting, func(c *checks.Change) bool { return !c.IsTraced() })
	untraced = untraced[:min(len(untraced), caughtUpPerRound)]
	var redirected []*checks.Change
	if len(untraced) > 0 {
		if traced, err := t.queue.Trace(ctx, t.repo, untraced...); err != nil {
			t.putOff, untraced = errors.Join(t.putOff, err), nil
		} else if err := t.queue.Remember(ctx, t.repo, traced); err != nil {
			return err
		} else {
			redirected = traced.Redirect(waiting)
		}
	}
	unnamed := only(waiting, func(c *checks.Change) bool { return !c.Named })
	rand.Shuffle(len(unnamed), func(i, j int) { unnamed[i], unnamed[j] = unnamed[j], unnamed[i] })
	unnamed = unnamed[:min(len(unnamed), caughtUpPerRound)]
	naming, cancel := context.WithTimeout(ctx, nameWithin)
	defer cancel()
	t.putOff = errors.Join(t.putOff, t.name(naming, t.repo, unnamed))
	named := only(unnamed, func(c *checks.Change) bool { return c.Named })
	t.memory.hasOneVersion = t.memory.hasOneVersion && len(named) == 0

	hints, err := t.readHints(ctx, waiting)
	if err != nil {
		return err
	}
	t.queue.Deliver(ctx, hints)

	isChanged := map[*checks.Change]bool{}
	for _, c := range slices.Concat(untraced, redirected, named, checks.SharePushers(waiting), hints.Share(waiting)) {
		isChanged[c] = true
	}
	return t.save(ctx, only(waiting, func(c *checks.Change) bool { return isChanged[c] }))
}

// readHints spares the queues that go by no one's approval.
func (t *tending) readHints(ctx context.Context, waiting []*checks.Change) (checks.Hints, error) {
	if len(waiting) == 0 || !checks.ExcludesPushers(t.repo.RuleFor(t.queue.Branch).Checks) {
		return checks.Hints{}, nil
	}
	return checks.ReadHints(ctx, t.queue.DB, t.queue.Repo)
}

// dropOutdated replaces each waiting change of which its own pusher has a later version waiting, as that one's push would have.
func (t *tending) dropOutdated(ctx context.Context, branch *branchView, changes []*checks.Change) error {
	if t.memory.hasOneVersion {
		return nil
	}
	type claim struct{ name, credential, minted, user string }
	latest, unread := map[claim]*checks.Change{}, error(nil)
	var outdated []*checks.Change
	for _, c := range slices.Backward(changes) {
		for name, version := range c.Versions {
			key := claim{name, c.Credential.ID, c.Credential.Minted, c.User}
			switch later := latest[key]; {
			case c.Stage != checks.Waiting:
			case later == nil:
				latest[key] = c
			case outdates(later, c, name):
				if landed, err := branch.has(ctx, version); err != nil {
					unread = err
				} else if !landed {
					dropReplaced(c, later.Pusher, later.Commit)
					outdated = append(outdated, c)
				}
			}
		}
	}
	err := t.save(ctx, outdated)
	t.putOff, t.memory.hasOneVersion = errors.Join(t.putOff, unread), err == nil && unread == nil
	return err
}

// searchSquashes goes on with what a migration has left unfinished. It reports whether it has tried, and so outdated what the round read.
func (t *tending) searchSquashes(ctx context.Context) bool {
	if !t.queue.MayOverlook() || time.Since(t.memory.searched) < searchAgainAfter {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, compareWithin)
	defer cancel()
	err := t.FindOverlooked(ctx, t.repo, &t.queue)
	t.putOff, t.memory.searched, t.acted = errors.Join(t.putOff, err), time.Now(), true
	return true
}
