package etcdgroup

import (
	"context"
	"errors"
	"slices"
	"time"

	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// settleProbes bounds the wait for a group to be led or stuck, in multiples of timeouts.Probe.
const settleProbes = 15

// ErrUnsettled means that a group has no leader, but may yet get one by itself.
var ErrUnsettled = errors.New("the group has no leader, but some members are still starting; nothing was changed, " +
	"so see `coppice status`, and try again")

// settle looks at a group until it runs or is stuck. No one can tell while a member starts over, or while a leader has yet
// to notice that its majority is gone.
func settle(ctx context.Context, look func() Reports) (Reports, error) {
	for began := time.Now(); ; {
		reports := look()
		if reports.runs() || reports.Stuck() {
			return reports, nil
		}
		if time.Since(began) <= settleProbes*timeouts.Probe && wait.For(ctx, minRejoinPause) {
			continue
		}
		if reports.Leader() == "" {
			return nil, ErrUnsettled
		}
		return reports, nil // It would have stepped down by now, so it reaches members that this node does not.
	}
}

// runs reports whether the group has a leader, and a running majority.
func (s Reports) runs() bool {
	voters := s[s.Leader()].Members.Voters()
	quorum := voters.quorum()
	return len(slices.DeleteFunc(voters, func(voter MemberInfo) bool { return !s[voter.Addr].running() })) >= quorum
}
