package etcdgroup

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/support/wait"
)

// Load is what a node knows of its own cores, beside its peers'.
type Load interface {
	// Offloads reports whether the node gives work away, and so should be handed no lead that it can be spared.
	Offloads() bool
	// ClaimRelief reports, to one caller, that the node has given away all else, and is still the fuller by far.
	ClaimRelief() bool
}

const reliefCheck = 200 * time.Millisecond

// yieldWhileOverfull hands a shard to a member with room. Followers replace a leader only once it is very slow, by which time its
// queue is long. The lead comes back by yieldToPreferred, once this node has taken back all its clients. It runs for as long as the
// engine does.
func (m *Member) yieldWhileOverfull(ctx context.Context, e *engine) {
	load := m.host.Load
	for load != nil && m.group != Catalog && e.dozer.beat(ctx, reliefCheck) {
		if !e.leads() || !load.ClaimRelief() {
			continue
		}
		reports := Poll(ctx, m.host.client, m.group, []string{m.host.addr})
		for _, voter := range e.members().Voters() {
			if voter.Addr != m.host.addr && m.host.client.Healthy(voter.Addr) && reports[voter.Addr].hasRoomToLead() {
				m.log.Info("handing over the lead, since this machine is much fuller than its peers", "member", voter.Addr)
				reliefs.Inc()
				e.raft.TransferLeadership(ctx, uint64(e.MemberID()), voter.ID)
				wait.For(ctx, minSpreadRest)
				break
			}
		}
	}
}

func (r Report) hasRoomToLead() bool { return r.fitToLead() && !r.Building && !r.Offloads }
