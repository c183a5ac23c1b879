package s3

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/support/wait"
)

const (
	// After a renewal a node rests for restsPerRenewal times as long as its change of the catalog took, for each
	// node of the cluster. That time counts as no less than minChange, and no more than maxChange, since
	// a waiting upload has a write lease, which the redundancy check waits for.
	restsPerRenewal      = 3
	minChange, maxChange = 7 * time.Millisecond, 250 * time.Millisecond
)

// renewals paces the renewals of the marker that follow a node's uploads. Each is a compare-and-swap of the whole
// catalog, which makes any other change that is under way start again. So the uploads that are waiting share one,
// and all the nodes together leave the catalog alone for most of the time, even when it is slow.
type renewals struct {
	// turn guards the rest.
	turn chan struct{}
	// lastBegan is when the last one began, and outcome how it ended. One whose caller gave up does not count.
	lastBegan, restUntil time.Time
	outcome              error
}

func newRenewals() *renewals { return &renewals{turn: make(chan struct{}, 1)} }

// await returns the outcome of a renewal that began after the call. The function renew makes one, and says how
// long its change of the catalog took.
func (r *renewals) await(ctx context.Context, nodes int, renew func(context.Context) (time.Duration, error)) error {
	called := time.Now()
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if r.lastBegan.After(called) {
		return r.outcome
	}
	if !wait.Until(ctx, r.restUntil) {
		return ctx.Err()
	}
	began := time.Now()
	took, err := renew(ctx)
	r.restUntil = time.Now().Add(time.Duration(restsPerRenewal*nodes) * min(max(took, minChange), maxChange))
	if err == nil || ctx.Err() == nil {
		r.lastBegan, r.outcome = began, err
	}
	return err
}
