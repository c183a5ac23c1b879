package mergequeue

import (
	"context"
	"errors"

	"coppice.dev/coppice/internal/cluster"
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
	opened map[line.ID]*batch
}

// viewBranch must follow the read of the queue's head.
func (l *Lander) viewBranch(ctx context.Context, repo *cluster.Repo, branch string) (*branchView, error) {
	record, err := l.config.Store.RefDB.Read(ctx, repo.ID, branch)
	return &branchView{Record: record, lander: l, reader: l.config.Store.NewReader(repo), opened: map[line.ID]*batch{}}, err
}

// now returns the branch's history, which is empty if there is no such branch.
func (v *branchView) now(ctx context.Context) (*batch, error) {
	if !v.Exists() {
		return &batch{}, nil
	}
	return v.history(ctx, v.Line.ID)
}

// history returns the branch as it is on one of its lines, or was when it left that.
func (v *branchView) history(ctx context.Context, on line.ID) (b *batch, err error) {
	if b = v.opened[on]; b != nil {
		return b, nil
	}
	record := v.Record
	if !v.Exists() || v.Line.ID != on {
		if record, err = v.reader.RefDB.Line(ctx, v.reader.Repo.ID, line.Name{Ref: v.Ref(), ID: on}); err != nil {
			return nil, err
		}
	}
	if record.Tip.IsZero() { // It is being reclaimed.
		return nil, refdb.ErrNoLine
	}
	if b, err = v.lander.openBatchAt(ctx, v.reader, record); err != nil {
		return nil, err
	}
	v.opened[on] = b
	return b, nil
}

// dropIfUndoes drops a change that would bring back a commit which one of some discards took off the branch.
func (v *branchView) dropIfUndoes(ctx context.Context, c *checks.Change, discards []checks.Discard) error {
	for _, d := range discards {
		err := v.dropIfBringsBack(ctx, c, d.Line)
		neverKnown := d.Many || errors.Is(err, refdb.ErrNoLine) || errors.Is(err, line.ErrLost)
		switch {
		case c.Stage == checks.Dropped:
			return nil
		case neverKnown:
			c.Drop(checks.Conflict, "%s was force-pushed or deleted while this change waited, and what that took off can no longer "+
				"be read; fetch, rebase and push again", c.Branch)
			return nil
		case err != nil:
			v.reader.RestartIfGone(err)
			return err
		}
	}
	return nil
}

func (v *branchView) dropIfBringsBack(ctx context.Context, c *checks.Change, left line.ID) error {
	before, err := v.history(ctx, left)
	if err != nil {
		return err
	}
	now, err := v.now(ctx)
	if err != nil {
		return err
	}
	for _, id := range c.Commits {
		if had, err := before.find(ctx, id, nil); err != nil {
			return err
		} else if had == nil {
			continue
		}
		if has, err := now.find(ctx, id, nil); err != nil {
			return err
		} else if has == nil {
			c.Drop(checks.Conflict, "this change has %s, which was force-pushed off %s while it waited; fetch and rebase", id, c.Branch)
			break
		}
	}
	return nil
}
