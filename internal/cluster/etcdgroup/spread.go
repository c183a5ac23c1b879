package etcdgroup

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/support/wait"
)

// A shard's leader builds its pushes and answers its reads, and an election takes no notice of who leads other shards. So
// a leader hands over to the member that the plan prefers. It does so only while the group is whole, and
// rests twice as long after each time, in case that member keeps losing the lead.
const minSpreadRest, maxSpreadRest = time.Second, 5 * time.Minute

// yieldToPreferred runs for as long as the engine does.
func (m *Member) yieldToPreferred(ctx context.Context, e *engine) {
	for rest := minSpreadRest; m.group != Catalog && wait.For(ctx, rest); {
		if preferred, ok := m.preferredLeader(ctx, e); ok {
			m.log.Info("handing the lead to the member whose turn it is", "member", preferred.Addr)
			e.raft.TransferLeadership(ctx, uint64(e.MemberID()), preferred.ID)
			rest = min(2*rest, maxSpreadRest)
		} else {
			rest = max(rest*15/16, minSpreadRest)
		}
	}
}

// preferredLeader returns the member that should lead in this one's place, if it is fit to.
func (m *Member) preferredLeader(ctx context.Context, e *engine) (MemberInfo, bool) {
	// No write is taken during a hand-over, which on slow disks lasts for seconds, and often fails.
	if !e.leads() || m.host.client.Strain().MachineLag >= lagPerPatience {
		return MemberInfo{}, false
	}
	addr := m.plan().Leader
	preferred, isMember := e.members().at(addr)
	another := isMember && addr != m.host.addr
	if !another || !m.host.client.Alive(addr) || m.host.client.OnProbation(addr) {
		return MemberInfo{}, false
	}
	report := Poll(ctx, m.host.client, m.group, []string{addr})[addr]
	return preferred, report.hasRoomToLead() && e.public.InStep() != nil
}

// SetBuilding says whether the member's host is still deriving what a leader answers from.
func (s *Server) SetBuilding(building bool) { s.e.building.Store(building) }
