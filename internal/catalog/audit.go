package catalog

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/wait"
)

// fenceAudits does the first two steps of each cluster.Audit.
func (c *controller) fenceAudits(ctx context.Context) {
	var next cluster.Audit // with the Fence that it is to have, which outlasts a failure to raise the floors
	for ctx.Err() == nil {
		changed := c.Changed()
		if audit := c.State().Audit; !audit.Done() && audit.Fence == 0 {
			if next.Since != audit.Since {
				next = audit
			}
			if err := c.fenceAudit(ctx, &next); err != nil {
				slog.Debug("cannot begin the audit of the packs yet", "error", err)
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

func (c *controller) fenceAudit(ctx context.Context, audit *cluster.Audit) (err error) {
	if audit.Fence == 0 {
		// A dead node may be placing packs by an older topology, but its return begins another audit.
		living := slices.DeleteFunc(sortedNodes(c.State()), func(node cluster.Node) bool { return node.Dead })
		unaware := func(p *pong) bool { return p == nil || p.Audit != audit.Since }
		if slices.ContainsFunc(c.pingAll(ctx, living), unaware) {
			return nil
		}
		if audit.Fence, err = c.AdvanceEpoch(ctx); err != nil {
			return err
		}
	}
	if err := c.storage.Fence(ctx, audit.Fence); err != nil {
		return err
	}
	return c.Update(ctx, func(s *cluster.State) error {
		if s.Audit.Since == audit.Since && s.Audit.Fence == 0 {
			s.Audit.Fence = audit.Fence
		}
		return nil
	})
}
