package etcdgroup

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/wait"
)

// ErrNotResumable means that a stuck group might lose writes if it went on without its missing members.
var ErrNotResumable = errors.New("the members within reach may lack acknowledged changes; see `coppice status`")

// Resume has a stuck group go on without its Missing members, whose addresses it returns. It is the operator's word for what
// no member can know: that the disks within reach are as the group last left them. Unlike a recovery it changes neither the
// lineage nor the membership. It does nothing to a group that is not stuck, and refuses members that Lack what was seen.
//
// Nor does it resume a member whose node was silent when the caller asked what each knew, since that may be a reason not to.
func Resume(ctx context.Context, client *rpc.Client, g Group, addrs []string, seen Sighting, silent ...string) (without []string, err error) {
	reports, err := settle(ctx, func() Reports { return Examine(ctx, client, g, addrs) })
	if err != nil || !reports.Stuck() {
		return nil, err
	}
	if !reports.Resumable() || reports.Lack(seen) {
		return nil, ErrNotResumable
	}
	if slices.ContainsFunc(silent, reports.hasLogAt) {
		return nil, ErrUnsettled
	}
	without = reports.Missing()
	asking, ctx := errgroup.WithContext(ctx)
	for _, voter := range reports.withLogs() {
		asking.Go(func() error {
			_, err := ask[struct{}](ctx, client, voter.Addr, g, methodResume, without)
			return err
		})
	}
	return without, asking.Wait()
}

// resume lets the member start without some others, and waits until it has a leader. The permission ends with the request,
// so it cannot apply to a later outage.
func (m *Member) resume(ctx context.Context, without []string) (struct{}, error) {
	m.log.Warn("an operator is resuming the group", "without", without)
	defer m.excused.CompareAndSwap(&without, nil)
	for !m.hasLeader() && ctx.Err() == nil {
		m.excused.Store(&without) // Again, since another operator's request may have come and gone.
		wait.For(ctx, minRejoinPause)
	}
	return struct{}{}, ctx.Err()
}

func (m *Member) hasLeader() bool {
	e := m.engine.Load()
	return e != nil && e.Lead() != 0
}
