package quorum

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/rpc"
)

func (m *Member) Outpaced(ctx context.Context) bool { return m.outpaced(ctx, m.engine.Load()) }

// DelayReports has the Host call wait before each report.
func (h *Host) DelayReports(wait func()) {
	rpc.HandleJSON(h.server, methodReport, func(ctx context.Context, g Group) (Report, error) {
		wait()
		return h.report(ctx, g)
	})
}

// ClaimReach has the Host's members say what their reach is, instead of measuring it.
func (h *Host) ClaimReach(reach func() time.Duration) {
	handle(h, h.server, methodReach, func(*Member, context.Context, uint64) (time.Duration, error) {
		return reach(), nil
	})
}
