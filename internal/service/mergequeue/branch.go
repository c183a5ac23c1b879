package mergequeue

import (
	"context"
	"errors"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
)

// branchView says what a checked queue's branch has, or had, of the changes that wait. Their own records cannot, since commits
// also come and go by plain pushes and under other changes. It reads no pack until it must.
type branchView struct {
	*refdb.Record
	lander *Lander
	reader *objectdb.Reader
	// opened has an empty batch on each line that has been searched.
	opened map[line.ID]func() (*batch, error)
	// covers has what some of the branch's earlier tips cover.
	covers map[object.ID]line.Frontier
	// discarded has the result of discardedCommits for some of the opened.
	discarded map[*batch][]quotable
	// compareUntil is set by the first comparison with an old squash.
	compareUntil time.Time
}

// viewBranch must follow the read of the queue's head.
func (l *Lander) viewBranch(ctx context.Context, repo *cluster.Repo, q *checks.Queue) (*branchView, error) {
	record, err := q.ReadBranch(ctx)
	return &branchView{
		Record: record, lander: l, reader: l.config.Store.NewReader(repo),
		opened: map[line.ID]func() (*batch, error){}, covers: map[object.ID]line.Frontier{}, discarded: map[*batch][]quotable{},
	}, err
}

// judge ends a waiting change that the branch has, or can no longer take.
func (v *branchView) judge(ctx context.Context, q *checks.Queue, c *checks.Change) error {
	if refusal := checkTarget(v.reader.Repo, v.Record); refusal != nil {
		c.Drop(checks.Refused, "%v", refusal)
		return nil
	}
	if err := v.landIfThere(ctx, c); err != nil || c.Stage == checks.Landed {
		return err
	}
	if err := v.settleDoubts(ctx, c); err != nil || c.Stage == checks.Landed {
		return err
	}
	return v.dropIfUndoes(ctx, c, q.DiscardsSince(c))
}

// landIfThere ends a change whose commit the branch has, as itself or as a copy. It searches only what has come since
// a tip that lacked it.
func (v *branchView) landIfThere(ctx context.Context, c *checks.Change) (err error) {
	defer func() { v.reader.RestartIfGone(err) }()
	lacked := c.LackedBy()
	if lacked == v.Tip {
		return nil
	}
	now, err := v.now(ctx)
	if err != nil {
		return err
	}
	if _, known := v.covers[lacked]; !known && !lacked.IsZero() {
		root, found, err := now.stored.FindRoot(ctx, lacked)
		if err != nil {
			return err
		}
		v.covers[lacked] = nil
		if found {
			v.covers[lacked] = root.Covers
		}
	}
	on, err := now.find(ctx, c.Commit, v.covers[lacked])
	if on == nil {
		return err
	}
	unproven, err := now.isUnproven(ctx, on, c.Commit)
	hasLanded := !unproven
	if unproven && err == nil {
		hasLanded, err = v.provesEdit(ctx, c, on, now)
	}
	if hasLanded && err == nil {
		c.Land(on.id)
	}
	return err
}

// has reports whether the branch has a commit, as itself or as a copy.
func (v *branchView) has(ctx context.Context, id object.ID) (bool, error) {
	now, err := v.now(ctx)
	if err != nil {
		return false, err
	}
	on, err := now.find(ctx, id, nil)
	return on != nil, err
}

// now returns the branch's history, which is empty if there is no such branch.
func (v *branchView) now(ctx context.Context) (*batch, error) {
	if !v.Exists() {
		return &batch{}, nil
	}
	return v.history(ctx, v.Line.ID)
}

// history returns the branch as it is on one of its lines, or was when it left that.
func (v *branchView) history(ctx context.Context, on line.ID) (*batch, error) {
	if v.opened[on] == nil {
		v.opened[on] = sync.OnceValues(func() (*batch, error) { return v.open(ctx, on) })
	}
	return v.opened[on]()
}

func (v *branchView) open(ctx context.Context, on line.ID) (_ *batch, err error) {
	record := v.Record
	if !v.Exists() || v.Line.ID != on {
		if record, err = v.reader.RefDB.Line(ctx, v.reader.Repo.ID, line.Name{Ref: v.Ref(), ID: on}); err != nil {
			return nil, err
		}
	}
	if record.Tip.IsZero() { // It is being reclaimed.
		return nil, refdb.ErrNoLine
	}
	return v.lander.openBatchAt(ctx, v.reader, record)
}

// dropIfUndoes drops a change that would bring back a commit which one of some discards took off the branch.
func (v *branchView) dropIfUndoes(ctx context.Context, c *checks.Change, discards []checks.Discard) error {
	for _, d := range discards {
		now, err := v.now(ctx)
		if err == nil {
			err = now.stored.Intact() // A branch can be mended, so its losses decide nothing.
		}
		if err != nil {
			return err
		}
		err = v.dropIfBringsBack(ctx, c, d.Line, now)
		neverKnown := d.Many || errors.Is(err, refdb.ErrNoLine) // A lost pack may come back.
		switch {
		case c.Stage == checks.Dropped:
			return nil
		case neverKnown:
			c.Drop(checks.Conflict, "%s was force-pushed or deleted while this change waited, and what that took off can no longer "+
				"be read; fetch, rebase and push again", c.Branch)
			return nil
		case errors.Is(err, errTooManyDiscarded):
			c.Drop(checks.Conflict, "too much was force-pushed off %s while this change waited; fetch, rebase and push again", c.Branch)
			return nil
		case err != nil:
			v.reader.RestartIfGone(err)
			return err
		}
	}
	return nil
}

func (v *branchView) dropIfBringsBack(ctx context.Context, c *checks.Change, left line.ID, now *batch) error {
	before, err := v.history(ctx, left)
	if err != nil {
		return err
	}
	kept, err := v.openKept(ctx, c)
	if err != nil {
		return err
	}
	brought, err := broughtBy(ctx, c, kept)
	if err != nil {
		return err
	}
	for _, id := range brought {
		if had, err := before.find(ctx, id, nil); err != nil {
			return err
		} else if had == nil {
			continue
		}
		if has, err := now.find(ctx, id, nil); err != nil {
			return err
		} else if has == nil {
			c.Drop(checks.Conflict, "this change has %s, which was force-pushed off %s while it waited; fetch and rebase", id, c.Branch)
			return nil
		}
	}
	return v.dropIfSquashedOff(ctx, c, kept, before, now)
}

// openKept returns the history of the ref that keeps a change, or that kept a dropped one.
func (v *branchView) openKept(ctx context.Context, c *checks.Change) (*batch, error) {
	record, err := v.reader.RefDB.Read(ctx, v.reader.Repo.ID, c.Ref)
	if err != nil {
		return nil, err
	}
	if record.Exists() {
		return v.lander.openBatchAt(ctx, v.reader, record)
	}
	if c.Stage == checks.Dropped {
		for pin, err := range v.reader.RefDB.Pins(ctx, v.reader.Repo.ID, c.Ref) {
			if err != nil {
				return nil, err
			}
			if pin.Kind == refdb.FormerLine && pin.Tip == c.Commit {
				return v.lander.openBatchAt(ctx, v.reader, pin)
			}
		}
	}
	return nil, refdb.ErrNoLine
}

// broughtBy returns the commits of a change, and those that they stand for.
func broughtBy(ctx context.Context, c *checks.Change, kept *batch) (ids []object.ID, _ error) {
	for _, id := range c.Commits {
		root, _, err := kept.stored.FindRoot(ctx, id)
		if err != nil {
			return nil, err
		}
		ids = append(append(ids, id), root.Landed...)
	}
	return ids, nil
}
