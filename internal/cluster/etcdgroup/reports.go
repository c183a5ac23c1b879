package etcdgroup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
)

// Phase is where a member is in its life.
type Phase string

// The phases, in order.
const (
	// Inspecting members have yet to find out what their disks hold.
	Inspecting Phase = "inspecting"
	// Hindered members cannot read their disks for now, and count as absent.
	Hindered Phase = "hindered"
	// Waiting members take no part in Raft until it is safe to rejoin.
	Waiting Phase = "waiting"
	// Entering members have asked a leader to admit them, or found it safe to start without one, and may start at any time.
	Entering Phase = "entering"
	// CatchingUp members vote, but answer no one.
	CatchingUp Phase = "catching up"
	Serving    Phase = "serving"
)

// Report is what a member says of itself.
type Report struct {
	Phase Phase
	Leads bool `json:",omitempty"`
	// Stopping members should not be given the lead, or counted on for their votes.
	Stopping bool `json:",omitempty"`
	// Unfit members have a failed disk or can call no other voter, and should not be given the lead either.
	Unfit bool `json:",omitempty"`
	// Building members can lead, but cannot yet answer everything. So they wait for their turn.
	Building bool `json:",omitempty"`
	// Offloads means that the member's node is giving work away. It too waits for its turn.
	Offloads bool `json:",omitempty"`
	// HasServed means that the member has served from this disk since its node started.
	HasServed bool `json:",omitempty"`
	Progress
	// Plan is what the node's copy of the catalog says of the group. It may be as old as the node's disk.
	Plan Plan
	// Callers are the addresses of members that have lately had no leader, and take the node for a peer.
	Callers []string `json:",omitempty"`
	// Founded means that the node knows the group to have run, whether or not it has any of its data.
	Founded bool `json:",omitempty"`
	// Damaged means that the member has files, but cannot use them, or only to vote.
	Damaged bool `json:",omitempty"`
	// DamagedIn is the history of a stopped member's damaged files, which is stored apart from them.
	DamagedIn Lineage `json:",omitempty"`
	// Rebuilding means that it is stopped, with part of a fresh copy at most.
	Rebuilding bool `json:",omitempty"`
	// CutFrom is where its log ended before it was cut at a gap.
	CutFrom entryID `json:",omitzero"`
	// Problem is what keeps it from serving.
	Problem string `json:",omitempty"`
	// Written is when it last wrote its log. It says so only while it has no leader.
	Written time.Time `json:",omitzero"`
	// Bytes is the size of its database.
	Bytes int64 `json:",omitempty"`
}

func (r Report) running() bool { return r.Phase == CatchingUp || r.Phase == Serving }

func (r Report) fitToLead() bool { return r.Phase == Serving && !r.Stopping && !r.Unfit }

func (r Report) isPartial() bool { return r.Rebuilding || len(r.Gaps) > 0 }

// Reports is the reports of a group's reachable members, by address.
type Reports map[string]Report

// Poll asks the nodes at addrs about a group, and then any others that they name.
func Poll(ctx context.Context, client rpc.Caller, g Group, addrs []string) Reports {
	return poll(ctx, client, g, addrs, timeouts.Probe, nil)
}

// Examine is Poll that looks again, with a longer timeout, before it finds a group stuck.
func Examine(ctx context.Context, client rpc.Caller, g Group, addrs []string) Reports {
	if reports := Poll(ctx, client, g, addrs); !reports.Stuck() {
		return reports
	}
	return poll(ctx, client, g, addrs, timeouts.LastChance, nil)
}

// FindLeader returns the address of the first member to claim that it leads, or "".
func FindLeader(ctx context.Context, client rpc.Caller, g Group, addrs []string) string {
	return poll(ctx, client, g, addrs, timeouts.Probe, leads).Leader()
}

func leads(r Report) bool { return r.Leads }

// poll is Poll that ends at once when it hears enough.
func poll(
	ctx context.Context, client rpc.Caller, g Group, addrs []string, timeout time.Duration, enough func(Report) bool,
) Reports {
	type answer struct {
		addr   string
		report Report
		err    error
	}
	answers, asked, ended := make(chan answer), map[string]bool{}, make(chan struct{})
	defer close(ended)
	pending := 0
	call := func(addr string) {
		if asked[addr] {
			return
		}
		asked[addr] = true
		pending++
		go func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			report, err := rpc.CallJSON[Report](ctx, client, addr, methodReport, g)
			select {
			case answers <- answer{addr, report, err}:
			case <-ended:
			}
		}()
	}
	for _, addr := range addrs {
		call(addr)
	}
	reports := Reports{}
	for pending > 0 {
		a := <-answers
		pending--
		if a.err != nil {
			continue
		}
		reports[a.addr] = a.report
		if enough != nil && enough(a.report) {
			break
		}
		for _, addr := range slices.Concat(a.report.Members.addrs(), a.report.Plan.Addrs(), a.report.Callers) {
			call(addr)
		}
	}
	return reports
}

// Leader returns the address of the member that claims to lead in the latest term, or "".
func (s Reports) Leader() string {
	leader := ""
	for addr, report := range s {
		if report.Leads && (leader == "" || report.Term > s[leader].Term) {
			leader = addr
		}
	}
	return leader
}

// Members returns the latest membership that any member knows.
func (s Reports) Members() Members { return s.membership().Members }

func (s Reports) membership() (known Membership) {
	for _, report := range s {
		known = latest(known, report.Membership)
	}
	return known
}

// plan returns the latest plan that any node knows.
func (s Reports) plan() (known Plan) {
	for _, report := range s {
		if cmp.Or(cmp.Compare(known.Revision, report.Plan.Revision), cmp.Compare(len(known.Peers), len(report.Plan.Peers))) < 0 {
			known = report.Plan
		}
	}
	return known
}

// Matches reports whether the group's members are exactly those planned, and all vote and serve.
func (s Reports) Matches(plan Plan) bool {
	members := s[s.Leader()].Members
	return len(members) > 0 && len(members) == len(plan.Peers) && !slices.ContainsFunc(members, func(member MemberInfo) bool {
		return member.Learner || !plan.has(member.Addr) || s[member.Addr].Phase != Serving
	})
}

// CanReplace reports whether a member that must go can be taken out of the plan now. It waits for the members that stay to vote
// and, if it serves itself, for them to serve. It never waits for others that are going, since those may be waiting for it.
func (s Reports) CanReplace(addr string, plan Plan, going []string) bool {
	voters := s[s.Leader()].Members.Voters().addrs()
	votes := func(addr string) bool { return slices.Contains(voters, addr) }
	serves := func(addr string) bool { return votes(addr) && s[addr].Phase == Serving }
	others := those(plan.Addrs(), func(other string) bool { return other != addr })
	if len(others) > 0 && !slices.ContainsFunc(others, serves) {
		return false // The plan would no longer say where the data is.
	}
	isReady := votes
	if serves(addr) {
		isReady = serves
	}
	return !slices.ContainsFunc(others, func(other string) bool { return !isReady(other) && !slices.Contains(going, other) })
}

// Excludes reports whether the group has a leader, and that leader does not count the node at addr as a member.
func (s Reports) Excludes(addr string) bool {
	leader := s.Leader()
	_, isMember := s[leader].Members.at(addr)
	return leader != "" && !isMember
}

// HasLog reports whether a member answered, and has a log that belongs to its member ID and is safe to start from.
func (s Reports) HasLog(member MemberInfo) bool {
	return s.ownsLog(member) && !s.outgrown(s[member.Addr])
}

func (s Reports) ownsLog(member MemberInfo) bool { return s[member.Addr].MemberID == member.ID }

// outgrown reports whether a log is behind, and might make its member the only voter before it has caught up. Such a
// member needs no message to elect itself, so no watermark could stop it. It waits for a leader, which clears its disk.
func (s Reports) outgrown(report Report) bool {
	known := s.membership()
	switch {
	case recoveryEpoch(report.Term) < known.RecoveryEpoch:
		return true // What it has missed begins with a recovery, which leaves one voter.
	case report.Rebuilding && report.Last.Index < report.Applied:
		return true // It reports the members in its note, and its log may have others.
	}
	return report.Members.hasOnlyVoter(report.MemberID) && report.Last.Index < known.Applied
}

// withLogs returns the voters that have their logs.
func (s Reports) withLogs() Members {
	return slices.DeleteFunc(s.Members().Voters(), func(member MemberInfo) bool { return !s.HasLog(member) })
}

func (s Reports) hasLogAt(addr string) bool {
	_, ok := s.withLogs().at(addr)
	return ok
}

// MajorityHasLogs reports whether a majority of the voters answered with their logs, and no learner has overtaken them.
// If none of those has been rolled back, the best of them has every acknowledged write.
func (s Reports) MajorityHasLogs() bool {
	return len(s.withLogs()) >= s.Members().quorum() && !s.overtaken()
}

// MajorityHasData reports whether a recovery would lose nothing, unless a disk has been rolled back. A damaged member may
// have its log, but no recovery starts from it. And a recovery cuts the log at its first gap.
func (s Reports) MajorityHasData() bool {
	sound := slices.DeleteFunc(s.withLogs(), func(member MemberInfo) bool {
		return s[member.Addr].Damaged || len(s[member.Addr].Gaps) > 0
	})
	return len(sound) >= s.Members().quorum() && !s.overtaken()
}

// overtaken reports whether a group that is growing has a learner whose log is better than any voter's, and has a
// change of membership that no one has applied. That learner may have been given its vote, and have committed with the
// leader, whose disk has since forgotten both.
func (s Reports) overtaken() bool {
	known, best := s.membership(), s.watermark().Log
	return len(known.Members.Voters()) < len(s.plan().Peers) && slices.ContainsFunc(known.Members, func(member MemberInfo) bool {
		report := s[member.Addr]
		return member.Learner && s.ownsLog(member) && report.Last.compare(best) > 0 && report.LastChange > known.Applied
	})
}
