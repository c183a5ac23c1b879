package etcdgroup

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// Raft replaces a leader that is silent, but keeps one that is only slow, and every write of the group then
// goes at that leader's pace. A hand-over would need the leader's disk, cores and links, which are what is
// lacking. So the followers replace it. If a majority of the voters judge the leader very slow or far behind (see package
// rpc) and each other not, they drop its messages and stand, as if it had fallen silent. Raft allows any
// message to be lost, so a wrong judgement costs an election and no more.
//
// The old leader does not get the lead back until it has served its probation: Raft's pre-vote keeps it from unseating its
// successor, and hand-overs pass it by.
const (
	// The leader is judged once in judgeChecks of the failure detector, and at each of them while it lags in a busy group.
	judgeChecks = 3
	// Voters are probed until probeFor after the last commit. An idle group loses nothing by a slow leader. But one whose leader lags
	// may have stalled, or be only read, so they are probed then too.
	probeFor = time.Second
	// If slowness follows the lead, then after standsAtOnce a member stands only once in standEvery.
	standsAtOnce, standEvery = 3, 10 * time.Second
)

// replaceSlowLeaders runs for as long as the engine does.
func (m *Member) replaceSlowLeaders(ctx context.Context, e *engine) {
	stands := rate.NewLimiter(rate.Every(standEvery), standsAtOnce)
	var committed uint64
	var committedAt time.Time
	beat, period := e.dozer.beat, judgeChecks*timeouts.LeaderCheck
	for beat(ctx, period) {
		beat, period = e.dozer.beat, judgeChecks*timeouts.LeaderCheck
		if index := e.CommittedIndex(); index != committed {
			committed, committedAt = index, time.Now()
		}
		leader := e.Lead()
		if leader == raft.None || e.leads() {
			continue
		}
		addr, _ := e.public.AddrOf(leader)
		probe := m.host.client.Probe
		switch lags, isBusy := m.host.client.Lags(addr), time.Since(committedAt) <= probeFor; {
		case lags && isBusy: // All are sampled alike, so that the leader is not blamed for stalls that they share.
			probe, beat, period = m.host.client.Sample, wait.Beat, timeouts.LeaderCheck
		case lags:
			beat = wait.Beat
		case !isBusy:
			continue
		}
		voters := e.members().Voters()
		for _, member := range voters {
			probe(member.Addr)
		}
		if m.majorityFindsSlow(ctx, e, voters, leader) && e.Lead() == leader && stands.Allow() {
			m.log.Warn("the leader is slow, and is being replaced; check that node's disk, load and network")
			slowLeaders.Inc()
			e.sender.guard.ignored.Store(leader)
			m.stand(ctx, e, leader)
			e.sender.guard.ignored.Store(raft.None)
		}
	}
}

// majorityFindsSlow reports whether this member and enough others judge the leader slow, and each other not.
func (m *Member) majorityFindsSlow(ctx context.Context, e *engine, voters Members, leader uint64) bool {
	self, ours := uint64(e.MemberID()), m.slowAmong(voters)
	if !slices.Contains(ours, leader) || slices.Contains(ours, self) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.Probe)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(voters), func(member MemberInfo) bool { return slices.Contains(ours, member.ID) })
	agrees := make(chan bool, len(others))
	for _, member := range others {
		go func() {
			theirs, _ := ask[[]uint64](ctx, m.host.client, member.Addr, m.group, methodSlow, struct{}{})
			agrees <- slices.Contains(theirs, leader) && !slices.Contains(theirs, self) && !slices.Contains(theirs, member.ID)
		}()
	}
	missing := voters.quorum()
	for range others {
		if <-agrees {
			missing--
		}
		if missing == 0 {
			return true
		}
	}
	return false
}

// slowVoters returns the IDs of the members that this member judges very slow. One that could not lead has no say.
func (m *Member) slowVoters(context.Context, struct{}) ([]uint64, error) {
	e := m.serving.Load()
	if e == nil || m.leaving.Load() {
		return nil, errNotRunning
	}
	return m.slowAmong(e.members().Voters()), nil
}

func (m *Member) slowAmong(members Members) (slow []uint64) {
	for _, member := range members {
		if m.host.client.VerySlow(member.Addr) || m.host.client.FarBehind(member.Addr) {
			slow = append(slow, member.ID)
		}
	}
	return slow
}
