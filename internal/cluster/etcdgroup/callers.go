package etcdgroup

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// A node whose disk is empty or old may not know the members that count on it, and former members do not know them
// either. Together those could resume the old group, while the present one waits within reach for that very node. So a
// member that has no leader keeps calling its peers. Each names its callers in its report, and a poll asks them too.

// callerProbes times timeouts.Probe is how long a caller is remembered.
const callerProbes = 10

// caller is a member that has no leader, and the revision of its plan.
type caller struct {
	Addr     string
	Revision int64
}

// noteCaller ignores a caller with an earlier plan, which could lead the present members to a former group's leader.
func (h *Host) noteCaller(_ context.Context, call addressed[caller]) (struct{}, error) {
	if call.Body.Revision < h.plan(call.Group).Revision {
		return struct{}{}, nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.called[call.Group] == nil {
		h.called[call.Group] = map[string]time.Time{}
	}
	h.called[call.Group][call.Body.Addr] = time.Now()
	return struct{}{}, nil
}

// callers returns the addresses from which a group's members have lately called.
func (h *Host) callers(g Group) []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.called[g], func(_ string, at time.Time) bool { return time.Since(at) > callerProbes*timeouts.Probe })
	return slices.Collect(maps.Keys(h.called[g]))
}

// callWhileLeaderless keeps this member known to the nodes that it takes for its peers, until ctx ends.
func (m *Member) callWhileLeaderless(ctx context.Context) {
	for wait.Beat(ctx, timeouts.Probe/2) {
		if m.hasLeader() {
			continue
		}
		plan := m.plan()
		self, peers := caller{m.host.addr, plan.Revision}, append(plan.Addrs(), m.report().Members.addrs()...)
		round, cancel := context.WithTimeout(ctx, timeouts.Probe)
		var calling sync.WaitGroup
		for _, addr := range slices.Compact(slices.Sorted(slices.Values(peers))) {
			calling.Go(func() { _, _ = ask[struct{}](round, m.host.client, addr, m.group, methodCall, self) }) // The next will do.
		}
		calling.Wait()
		cancel()
	}
}
