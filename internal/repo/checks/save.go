package checks

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// The changes of one transaction leave room for the head and the branch.
const maxSaveSteps, maxSaveBytes = refstore.MaxSteps - 2, refstore.MaxTxnBytes / 2

// ReadBranch returns the branch's record. From then on Save drops a change only while the branch has that tip, since a plain
// push may bring the change, and writes no record of the queue.
func (q *Queue) ReadBranch(ctx context.Context) (_ *refdb.Record, err error) {
	q.judged, err = q.DB.Read(ctx, q.Repo, q.Branch)
	return q.judged, err
}

// Save stores some changes, a few at a time, unless they or the head have been written since they were read.
func (q *Queue) Save(ctx context.Context, changes ...*Change) error {
	if err := q.saveNames(ctx, changes); err != nil {
		return err
	}
	for len(changes) > 0 {
		each, err := q.steps(ctx, changes[:min(len(changes), maxSaveSteps)])
		if err != nil {
			return err
		}
		steps, taken := each[0], 1
		for ; taken < len(each); taken++ {
			more := refstore.Txn{Steps: slices.Concat(steps, each[taken])}
			if len(more.Steps) > maxSaveSteps || more.Size() > maxSaveBytes {
				break
			}
			steps = more.Steps
		}
		if err := q.saveAtOnce(ctx, changes[:taken], steps); err != nil {
			return err
		}
		changes = changes[taken:]
	}
	return nil
}

// steps returns those that store each of some changes.
func (q *Queue) steps(ctx context.Context, changes []*Change) ([][]refstore.Step, error) {
	each := make([][]refstore.Step, len(changes))
	var ended []int
	var outcomes []refstore.Key
	for i, c := range changes {
		name := byCommit + c.Commit.String()
		step := refstore.Step{Key: q.key(refstore.KindQueued, name), Expect: c.version, Delete: true}
		switch c.Stage {
		case Waiting:
			step = put(step.Key, c.version, c)
		case Landed, Dropped:
			c.Versions = nil
			ended, outcomes = append(ended, i), append(outcomes, q.key(refstore.KindOutcome, name))
		}
		each[i] = []refstore.Step{step}
	}
	earlier, err := q.DB.ReadNotes(ctx, outcomes...)
	if err != nil {
		return nil, err
	}
	for k, r := range earlier {
		i, c := ended[k], changes[ended[k]]
		last, _ := decodeChange(r) // One that cannot be read is replaced.
		// A change that never waited has no record whose version would stop its twin.
		if last.Stage == Landed && c.version == refstore.Absent {
			continue
		}
		each[i] = append(each[i], put(r.Key, r.Version, c), put(q.ageKey(c), refstore.Absent, c))
		if isAmended := last.Stage == Dropped && last.Ref == c.Ref; !isAmended {
			continue
		}
		listed, err := q.DB.ReadNotes(ctx, q.ageKey(last))
		if err != nil {
			return nil, err
		}
		if listed[0].Key == q.ageKey(c) {
			each[i][len(each[i])-1].Expect = listed[0].Version
		} else {
			each[i] = append(each[i], refstore.Step{Key: listed[0].Key, Expect: listed[0].Version, Delete: true})
		}
	}
	return each, nil
}

func (q *Queue) ageKey(c *Change) refstore.Key { return q.key(refstore.KindOutcome, byAge+c.Cursor()) }

func (q *Queue) saveAtOnce(ctx context.Context, changes []*Change, steps []refstore.Step) (err error) {
	// A head also keeps the queue running until its last refs have been deleted.
	writesHead := !q.IsOpen() || slices.ContainsFunc(changes, func(c *Change) bool { return c.batched })
	guard := put(q.headKey(), q.version, q.head)
	if !writesHead {
		guard.Put = nil
	}
	steps = append(steps, guard)
	var version refstore.Version
	if q.judged != nil && slices.ContainsFunc(changes, func(c *Change) bool { return c.Stage == Dropped }) {
		version, err = q.swapOnTip(ctx, steps)
	} else {
		version, err = q.DB.SwapNotes(ctx, q.Permit, steps...)
	}
	if err != nil {
		return err
	}
	if writesHead {
		q.version = version
	}
	for _, c := range changes {
		c.version, c.batched = refstore.Absent, false
		if c.Stage == Waiting {
			c.version, c.batched = version, c.InBatch()
		}
	}
	return nil
}

// swapOnTip applies some steps if the branch has the tip that was judged. Maintenance of its record does not get in the way.
func (q *Queue) swapOnTip(ctx context.Context, steps []refstore.Step) (version refstore.Version, err error) {
	branch := refstore.Step{Key: q.judged.Key, Expect: q.judged.Version}
	for range maxAttempts {
		version, err = q.DB.SwapNotes(ctx, q.Permit, append(slices.Clip(steps), branch)...)
		conflict, isConflict := errors.AsType[*refstore.ConflictError](err)
		if !isConflict {
			break
		}
		now, unreadable := refdb.Decode(conflict.Current[len(steps)])
		wasMaintained := unreadable == nil && now.Version != branch.Expect && now.Tip == q.judged.Tip
		if !wasMaintained {
			break
		}
		branch.Expect = now.Version
	}
	return version, err
}
