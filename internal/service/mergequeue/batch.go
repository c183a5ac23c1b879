package mergequeue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
)

// maxMadeBytes is how much its merges may have made before a batch takes no more changes.
const maxMadeBytes = 64 << 20

// batch is some changes stacked on a branch's tip, in memory, until one push lands them all.
type batch struct {
	objects
	patches *patchCache
	// ref is the branch, or a candidate for it, and start is its tip. That is empty for a new trunk.
	ref   string
	start objectdb.Root
	line  line.ID

	tip object.ID
	// commits are those that the batch adds to the branch.
	commits []object.ID
	// landed maps each commit of the batch to the pushed ones that it stands for, and became is the
	// other way round.
	landed map[object.ID][]object.ID
	became map[object.ID]object.ID
	// bringsCopy is set once a change has brought a commit that some queue made earlier. What that stands for is in
	// landed, but is found only on the branch, so no other change may follow in the batch.
	bringsCopy bool
	// steps says how far each change took the branch, and whose it was.
	steps []push.Step
	// undone has, for each step, the parts of its squash for which that does not stand.
	undone [][]object.ID
	// clean is that of all its changes.
	clean []object.ID
	// tried is the last change to have been sorted, even if it then conflicted or added nothing.
	tried *landing
}

func (b *batch) isFull() bool { return b.madeBytes >= maxMadeBytes || b.bringsCopy }

// merges describes the batch to the push that is to store it.
func (b *batch) merges(branch string) push.Merges {
	return push.Merges{Branch: branch, Onto: b.start.ID, Steps: b.steps, Landed: b.landed, Known: b.wideTrees(), Clean: b.clean}
}

var errRevoked = &push.Refusal{Reason: push.Policy, Message: "your token or key was revoked while the change waited"}

// landBatch stacks changes on the branch as it is now, and pushes the result. It returns how many waiters
// it took, which is at least one. Each of those has a result, which stands unless there is an error.
func (l *Lander) landBatch(waiters []*waiter) (taken int, err error) {
	ctx, stop := whileAnyWaits(waiters)
	defer stop()
	repo, ref := waiters[0].repo, waiters[0].ref
	reader := l.config.Store.NewReader(repo)
	ctx, endLease := reader.Persist(ctx, waiters[0].gone)
	defer endLease()
	b, err := l.openBatch(ctx, reader, ref)
	if err != nil {
		reader.RestartIfGone(err)
		return len(waiters), err
	}
	defer b.close()
	var failures error
	var bill bill
	// A swap is one event, with one set of push options.
	joins := func(w *waiter) bool { return !b.isFull() && w.options == waiters[0].options }
	for ; taken < len(waiters) && joins(waiters[taken]); taken++ {
		w, before := waiters[taken], b.madeBytes
		w.result = l.addWaiter(b, w)
		bill.add(w, b.madeBytes-before)
		failures = errors.Join(failures, w.result.Err)
	}
	reader.RestartIfGone(failures) // Each waiter has its own error, and the queue will try it again.
	if len(b.steps) == 0 {
		return taken, nil
	}

	pack, err := b.pack()
	if err != nil {
		return taken, err
	}
	last := b.steps[len(b.steps)-1]
	req := push.Request{
		Repo: repo, Pusher: last.Pusher, User: last.User, Merges: b.merges(ref),
		Commands: []protocol.Update{{Ref: ref, Old: b.start.ID, New: b.tip}},
		Pack:     pack, Quota: &bill, Options: waiters[0].options,
	}
	if l.config.Policy != nil {
		req.Recheck = func(ctx context.Context, watermark int64) (*cluster.State, error) {
			return l.recheck(ctx, watermark, waiters[:taken])
		}
	}
	if err = l.pushWithin(ctx, req, b.madeBytes, waiters[0].allowance()); err == nil {
		swaps.Inc()
	}
	bill.charge(l.config.Quotas) // A batch that has failed may have left its pack behind.
	return taken, err
}

// recheck refuses a batch if the sender of any change in it may no longer push. Its changes then go one by one.
func (l *Lander) recheck(ctx context.Context, watermark int64, waiters []*waiter) (*cluster.State, error) {
	for _, w := range waiters {
		watermark = max(watermark, w.revision)
	}
	state, err := l.reach(ctx, watermark)
	if err != nil {
		return nil, err
	}
	for _, w := range waiters {
		repo := state.Repos.Get(w.repo.Name)
		if w.result.Err != nil || repo == nil { // The push refuses a repository that is gone.
			continue
		}
		if w.issue().Revoked(l.config.Policy) {
			return nil, errRevoked
		}
		if err := push.MayPush(repo, w.ref, w.pusher); err != nil {
			return nil, err
		}
		if err := cmp.Or(w.refuseUnjudged(repo), refuseIfPurged(repo, w.nextPurge)); err != nil {
			return nil, err
		}
	}
	return state, nil
}

func (l *Lander) reach(ctx context.Context, revision int64) (*cluster.State, error) {
	state, err := l.config.Policy.Reach(ctx, revision)
	if err != nil {
		return nil, fmt.Errorf("%w: this node has yet to hear of a change of policy", refstore.ErrUnavailable)
	}
	return state, nil
}

// whileAnyWaits returns a context that is done once all the waiters' are. It has no one's budget.
func whileAnyWaits(waiters []*waiter) (context.Context, func()) {
	ctx, cancel := context.WithTimeout(context.Background(), landWithin)
	var left atomic.Int64
	stops := make([]func() bool, len(waiters))
	for i, w := range waiters {
		stops[i] = context.AfterFunc(w.ctx, func() {
			if left.Add(1) == int64(len(waiters)) {
				cancel()
			}
		})
	}
	return ctx, func() {
		for _, stop := range stops {
			stop()
		}
		cancel()
	}
}

func (l *Lander) openBatch(ctx context.Context, reader *objectdb.Reader, ref string) (*batch, error) {
	record, err := reader.RefDB.Read(ctx, reader.Repo.ID, ref)
	if err != nil {
		return nil, err
	}
	if err := checkTarget(reader.Repo, record); err != nil {
		return nil, err
	}
	return l.openBatchAt(ctx, reader, record)
}

// checkTarget refuses a branch that does not exist, unless it is a trunk that has yet to get its first commit.
func checkTarget(repo *cluster.Repo, branch *refdb.Record) error {
	if branch.Exists() || repo.MeantAsTrunk(branch.Ref()) {
		return nil
	}
	return &push.Refusal{Reason: push.BadName, Message: fmt.Sprintf("there is no %s to land on; create it first, by a plain push", branch.Ref())}
}

// openBatchAt also takes the pin of a former line, to search it.
func (l *Lander) openBatchAt(ctx context.Context, reader *objectdb.Reader, record *refdb.Record) (b *batch, err error) {
	b = &batch{
		objects: objects{format: max(record.Tip.Format(), reader.Repo.ObjectFormat), reader: reader, scratchDir: l.config.Pusher.ScratchDir(), made: map[object.ID][]byte{}},
		ref:     record.Ref(), patches: l.patches,
		landed: map[object.ID][]object.ID{}, became: map[object.ID]object.ID{},
	}
	if record.Tip.IsZero() {
		return b, nil
	}
	if b.start, err = reader.TipRoot(ctx, record); err != nil {
		return nil, err
	}
	b.tip, b.line = record.Tip, record.Line.ID
	b.stored, err = reader.Open(record.Line).Within(ctx, record.Line.Needs())
	return b, err
}
