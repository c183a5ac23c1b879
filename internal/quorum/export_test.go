package quorum

import (
	"context"
	"time"

	dto "github.com/prometheus/client_model/go"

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

// Stand has a follower act as if its leader were gone.
func (m *Member) Stand(ctx context.Context) {
	e := m.engine.Load()
	m.stand(ctx, e, e.Lead())
}

// Suspicions counts those of all members in the process.
func Suspicions() int {
	var m dto.Metric
	suspicions.Write(&m)
	return int(m.GetCounter().GetValue())
}

const MethodReport = methodReport

// RefuseDigests keeps other members from comparing their data with that of the Host's.
func (h *Host) RefuseDigests() {
	handle(h, h.server, methodDigest, func(*Member, context.Context, int64) (digest, error) {
		return digest{}, errNotRunning
	})
}
