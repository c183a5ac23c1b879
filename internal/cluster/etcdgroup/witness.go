package etcdgroup

import (
	"context"
	"sync"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// A member whose memory was taken back must hear of that before it votes. Every call and post carries the count that shows it (rpc/count.go).

// keepWitnesses calls each node with which this one shares a group, unless the two have just talked. Two followers would otherwise
// never hear from each other, and they are the two that elect the next leader.
func (h *Host) keepWitnesses(ctx context.Context) {
	for counts := map[string]rpc.Count{}; wait.Beat(ctx, timeouts.Probe); {
		round, cancel := context.WithTimeout(ctx, timeouts.Probe)
		var calling sync.WaitGroup
		peers := h.fellowMembers()
		for addr := range peers {
			if h.creds.CountAt(addr) == counts[addr] {
				calling.Go(func() { _, _ = h.client.Call(round, addr, methodGreet, nil) }) // The next will do.
			}
		}
		calling.Wait()
		cancel()
		clear(counts)
		for addr := range peers {
			counts[addr] = h.creds.CountAt(addr)
		}
	}
}

func (h *Host) fellowMembers() map[string]bool {
	addrs := map[string]bool{}
	for _, m := range h.Members() {
		if e := m.engine.Load(); e != nil {
			for _, member := range e.members() {
				addrs[member.Addr] = true
			}
		}
	}
	delete(addrs, h.addr)
	return addrs
}
