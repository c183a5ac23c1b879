package catalog

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/wait"
)

// fenceChecks does the first two steps of each cluster.RedundancyCheck.
func (c *controller) fenceChecks(ctx context.Context) {
	var next cluster.RedundancyCheck // with the Fence that it is to have, which outlasts a failure to raise the watermarks
	for ctx.Err() == nil {
		changed := c.Changed()
		if check := c.State().Redundancy; check.Fence == 0 && check.Awaited() != (cluster.SlotSet{}) {
			if next.Since != check.Since {
				next = check
			}
			if err := c.fenceCheck(ctx, &next); err != nil {
				slog.Debug("cannot begin the redundancy check of the packs yet", "error", err)
				wait.For(ctx, controlEvery)
			}
		}
		select {
		case <-changed:
		case <-time.After(controlEvery):
		case <-ctx.Done():
		}
	}
}

func (c *controller) fenceCheck(ctx context.Context, check *cluster.RedundancyCheck) (err error) {
	if check.Fence == 0 {
		// A dead node may be placing packs by an older topology, but its return begins another redundancy check.
		living := slices.DeleteFunc(sortedNodes(c.State()), func(node cluster.Node) bool { return node.Dead })
		unaware := func(p *pong) bool { return p == nil || p.Redundancy != check.Since }
		if slices.ContainsFunc(c.inquire(ctx, living...), unaware) {
			return nil
		}
		if check.Fence, err = c.AdvanceEpoch(ctx); err != nil {
			return err
		}
	}
	if err := c.storage.Fence(ctx, check.Fence); err != nil {
		return err
	}
	return c.Update(ctx, func(s *cluster.State) error {
		if s.Redundancy.Since == check.Since && s.Redundancy.Fence == 0 {
			s.Redundancy.Fence = check.Fence
		}
		return nil
	})
}
