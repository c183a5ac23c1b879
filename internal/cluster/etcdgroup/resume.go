package etcdgroup

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/wait"
)

// ErrNotResumable means that a stuck group might lose writes if it went on without its missing members.
var ErrNotResumable = errors.New("the members within reach may lack acknowledged changes; see `coppice status`")

// Resume has a stuck group go on without its Missing members, whose addresses it returns. It is the operator's word for what
// no member can know: that the disks within reach are as the group last left them. Unlike a recovery it changes neither the
// lineage nor the membership. It does nothing to a group that is not stuck, and refuses members that Predate recoveredIn.
func Resume(ctx context.Context, client *rpc.Client, g Group, addrs []string, recoveredIn uint64) (without []string, err error) {
	reports := Examine(ctx, client, g, addrs)
	if !reports.Stuck() {
		return nil, nil
	}
	if !reports.Resumable() || reports.Predate(recoveredIn) {
		return nil, ErrNotResumable
	}
	without = reports.Missing()
	asking, ctx := errgroup.WithContext(ctx)
	for _, voter := range reports.withLogs() {
		asking.Go(func() error {
			_, err := ask[struct{}](ctx, client, voter.Addr, g, methodResume, resumption{without, reports.watermark().Term + 1})
			return err
		})
	}
	return without, asking.Wait()
}

// resumption is the members that a group goes on without, and the first term in which it does.
type resumption struct {
	Without []string
	Term    uint64
}

// resume lets the member start without some others, and waits until it has a leader. The permission ends with the request,
// so it cannot apply to a later outage.
func (m *Member) resume(ctx context.Context, r resumption) (struct{}, error) {
	m.log.Warn("an operator is resuming the group", "without", r.Without)
	if err := m.reached.add(reaching(r.Term)); err != nil {
		return struct{}{}, err
	}
	defer m.excused.CompareAndSwap(&r.Without, nil)
	for !m.hasLeader() && ctx.Err() == nil {
		m.excused.Store(&r.Without) // Again, since another operator's request may have come and gone.
		wait.For(ctx, minRejoinPause)
	}
	return struct{}{}, ctx.Err()
}

func (m *Member) hasLeader() bool {
	e := m.engine.Load()
	return e != nil && e.Lead() != 0
}
