package mergequeue

import (
	"context"
	"errors"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
)

// Withdraw drops the change that find has just read from a queue, and returns it as it has ended, which may be by landing.
func (l *Lander) Withdraw(
	ctx context.Context, repo *cluster.Repo, by string, find func() (*checks.Queue, *checks.Change, error),
) (ended *checks.Change, _ error) {
	var inDoubt *checks.Change
	err := checks.Retry(ctx, func() error {
		q, c, err := find()
		if err != nil {
			return err
		}
		ended = c
		if inDoubt != nil && c.Ref != inDoubt.Ref { // It has been pushed again, and this request is not for that push.
			ended = inDoubt
		}
		if ended.Stage != checks.Waiting {
			return nil
		}
		branch, err := l.viewBranch(ctx, repo, q)
		if err != nil {
			return err
		}
		if err := branch.landIfThere(ctx, c); err != nil && !q.WasSought(c) {
			return err
		}
		if err := branch.settleDoubts(ctx, c); err != nil {
			return err
		}
		if c.Stage == checks.Waiting {
			c.Drop(checks.Withdrawn, "it was withdrawn by %s", by)
		}
		if err = q.Save(ctx, c); errors.Is(err, refstore.ErrUnknown) {
			inDoubt = c
		}
		return err
	})
	return ended, err
}

// Reconsider makes each change that was dropped one that has landed, if its branch has since got it in some other way, and it
// has not been pushed again. It saves nothing. If that cannot be read, the change stays as it ended.
func (l *Lander) Reconsider(ctx context.Context, repo *cluster.Repo, q *checks.Queue, changes ...*checks.Change) {
	var commits []object.ID
	byCursor := map[string]*checks.Change{}
	for _, c := range changes {
		if c.Stage == checks.Dropped {
			commits, byCursor[c.Cursor()] = append(commits, c.Commit), c
		}
	}
	if len(commits) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.ShardCall)
	defer cancel()
	branch, err := l.viewBranch(ctx, repo, q)
	if err != nil {
		return
	}
	latest, _ := q.StillDropped(ctx, commits) // This follows the read of the branch, so no later push's landing is in that.
	for _, last := range latest {
		if c := byCursor[last.Cursor()]; c != nil {
			_ = branch.landIfThere(ctx, c)
			c.Ended = last.Ended
		}
	}
}
