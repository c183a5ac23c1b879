package etcdgroup

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// A shard's leader does more than its followers, and every push waits for it. An election takes no notice
// of which machine has cores to spare, so a leader on a full machine hands over to a member on a much emptier one.
const (
	// A machine's load is the share of its cores' time that anything at all used in loadWindow.
	loadWindow = 2 * time.Second
	// A machine is full from fullLoad. The dead band is about what leading costs, or the lead would come back.
	fullLoad, deadBand = 0.7, 0.25
	// A leader looks every minSpreadRest. If the load does follow the lead, the rest doubles with each move.
	minSpreadRest, maxSpreadRest = 15 * time.Second, time.Hour
)

// leaveFullMachine runs for as long as the engine does.
func (m *Member) leaveFullMachine(ctx context.Context, e *engine) {
	for rest := minSpreadRest; m.group != Catalog && wait.For(ctx, rest); {
		if !e.leads() {
			continue
		}
		if transferee, ok := m.emptierVoter(ctx, e); ok {
			m.log.Info("handing the lead to a member whose machine has more room", "member", transferee.Addr)
			e.raft.TransferLeadership(ctx, uint64(e.MemberID()), transferee.ID)
			rest = min(2*rest, maxSpreadRest)
		}
	}
}

// emptierVoter returns the one that should lead in this member's place, if any should. All measure at
// the same time, so that members which share a machine agree.
func (m *Member) emptierVoter(ctx context.Context, e *engine) (transferee MemberInfo, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, loadWindow+timeouts.Probe)
	defer cancel()
	voters, plan := e.members().Voters(), m.plan()
	loads, errs := make([]float64, len(voters)), make([]error, len(voters))
	var measuring sync.WaitGroup
	for i, member := range voters {
		measuring.Go(func() {
			loads[i], errs[i] = ask[float64](ctx, m.host.client, member.Addr, m.group, methodLoad, struct{}{})
		})
	}
	measuring.Wait()
	own, least := 0.0, 1.0
	for i, member := range voters {
		switch {
		case errs[i] != nil:
			return MemberInfo{}, false // A group that is not whole has enough to do.
		case member.Addr == m.host.addr:
			own = loads[i]
		case loads[i] < least && plan.has(member.Addr) && m.host.client.Healthy(member.Addr):
			transferee, least = member, loads[i]
		}
	}
	return transferee, own >= fullLoad && least <= own-deadBand && e.leads()
}

// machineLoad fails on a member that could not lead, and on a system that is not Linux.
func (m *Member) machineLoad(ctx context.Context, _ struct{}) (float64, error) {
	idleBefore, allBefore, err := cpuSeconds()
	if err != nil {
		return 0, err
	}
	if !wait.For(ctx, loadWindow) || m.Server() == nil || m.leaving.Load() {
		return 0, errNotRunning
	}
	idle, all, err := cpuSeconds()
	if err != nil || all == allBefore {
		return 0, err
	}
	return 1 - (idle-idleBefore)/(all-allBefore), nil
}

func cpuSeconds() (idle, all float64, _ error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0, err
	}
	stat, err := fs.Stat()
	t := stat.CPUTotal
	idle = t.Idle + t.Iowait
	return idle, idle + t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal, err
}
