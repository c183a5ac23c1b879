package fsck

import (
	"context"
	"errors"
	"time"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// outageTimeout outlasts an election, so that a check may be run straight after a fault.
	outageTimeout = 30 * time.Second
	retryEvery    = 250 * time.Millisecond
	// A pack is marked as lost once the bucket has refused it for withheldTimeout, while it gave out its marker.
	withheldTimeout = 10 * time.Second
	// maxRestarts is how often a step starts again because a pack was compacted away under it.
	maxRestarts = 16
)

// errReclaimed means that a line was deleted and reclaimed during the check, and so needs no verification.
var errReclaimed = errors.New("the line has been reclaimed")

func isOutage(err error) bool {
	isLoss := errors.Is(err, packstore.ErrDamaged) || packstore.NoCopy(err)
	refsAreOut := errors.Is(err, refstore.ErrUnavailable) || errors.Is(err, refstore.ErrBusy)
	packsAreOut := errors.Is(err, packstore.ErrUnavailable) && !isLoss
	return refsAreOut || packsAreOut
}

// retrying repeats a step while it fails for want of a shard or a node.
func (k *check) retrying(ctx context.Context, step func() error) error {
	for began := time.Now(); ; {
		err := step()
		if !isOutage(err) || k.exhausted.Load() {
			return err
		}
		if time.Since(began) > outageTimeout {
			k.exhausted.Store(true)
		}
		if !wait.For(ctx, retryEvery) {
			return ctx.Err()
		}
	}
}

// onLine does a step on a record's line. A check outlasts the grace period, so if a pack cannot be
// read it starts again from fresh records. The line may then end elsewhere, but its positions never change.
func (k *check) onLine(ctx context.Context, r *refdb.Record, step func(*objectdb.Reader, *objectdb.Line) error) error {
	reader, fresh := k.objects.NewReader(k.repo), true
	attempt := func() error {
		if !fresh {
			reader.Restart()
			again, err := k.objects.RefDB.Line(ctx, k.repo.ID, r.Line.Name)
			if errors.Is(err, refdb.ErrNoLine) {
				return errReclaimed
			} else if err != nil {
				return err
			}
			r = again
		}
		fresh = false
		return step(reader, reader.Open(r.Line))
	}
	return reader.Replan(ctx, 1+maxRestarts, func(ctx context.Context) error { return k.retrying(ctx, attempt) }, nil)
}

func (k *check) line(ctx context.Context, name line.Name) (r *refdb.Record, err error) {
	err = k.retrying(ctx, func() error {
		r, err = k.objects.RefDB.Line(ctx, k.repo.ID, name)
		return err
	})
	return r, err
}

// lenders reads the lines of some bases together. Each has a record or an error.
func (k *check) lenders(ctx context.Context, bases []line.Base) (records []*refdb.Record, errs []error) {
	names := make([]line.Name, len(bases))
	for i, base := range bases {
		names[i] = base.Name
	}
	records, errs = k.objects.RefDB.Lines(ctx, k.repo.ID, names)
	for i, err := range errs {
		if isOutage(err) {
			records[i], errs[i] = k.line(ctx, names[i])
		}
	}
	return records, errs
}
