package etcdgroup

import (
	"context"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
)

// Doubts finds out whether groups may have forked (fork.go). The zero value is ready for use.
type Doubts struct {
	// heard maps each Group to the last jump since which everyone has answered for it, with no fork.
	heard sync.Map
}

// MayHaveForked reports whether some node may hold committed entries that a group lacks. A pack that no record names may then
// be named there. A group that has never jumped needs only its leader's answer. One that has needs its voters' too.
// Once after each jump it also needs everyone's, since a member may have been replaced while it was away.
func (d *Doubts) MayHaveForked(ctx context.Context, client rpc.Caller, g Group, planned, everyone []string) bool {
	neverJumped := func(r Report) bool { return r.Leads && !r.hasJumped() }
	reports := poll(ctx, client, g, planned, timeouts.Probe, neverJumped)
	if reports.mayHaveForked(nil) {
		return true
	}
	jump := reports[reports.Leader()].lastJump()
	if heard, _ := d.heard.Load(g); jump == 0 || heard == jump {
		return false
	}
	if Poll(ctx, client, g, slices.Concat(planned, everyone)).mayHaveForked(everyone) {
		return true
	}
	d.heard.Store(g, jump)
	return false
}
