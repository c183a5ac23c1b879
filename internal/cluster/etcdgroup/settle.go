package etcdgroup

import (
	"context"
	"errors"
	"time"

	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// settleProbes bounds the wait for a group to be led or stuck, in multiples of timeouts.Probe.
const settleProbes = 15

// ErrUnsettled means that a group has no leader, but may yet get one by itself.
var ErrUnsettled = errors.New("the group has no leader, but some members are still starting; nothing was changed, " +
	"so see `coppice status`, and try again")

// settle looks at a group until it has a leader or is stuck. The members of a stuck group start over now and then, and
// while one does, no one can tell.
func settle(ctx context.Context, look func() Reports) (Reports, error) {
	for began := time.Now(); ; {
		if reports := look(); reports.Leader() != "" || reports.Stuck() {
			return reports, nil
		}
		if time.Since(began) > settleProbes*timeouts.Probe || !wait.For(ctx, minRejoinPause) {
			return nil, ErrUnsettled
		}
	}
}
