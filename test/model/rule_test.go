package model

import (
	"slices"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
)

// This file puts the model's worlds to the rule that the server runs, Reports.Decide. A design that lacks a part of
// that rule is made by hiding something from it, or by excusing members that it would wait for.

// question is all that a verdict depends on. The members that were not heard are zero.
type question struct {
	members   [maxMembers]member
	committed raftLog
	heard     memberSet
	self      int
}

// verdict is the rule's, in the model's terms. It also has the voters that were reported, and those whose logs count.
type verdict struct {
	step             etcdgroup.Step
	term             uint8
	log              entryID
	voters, withLogs memberSet
}

func addrOf(i int) string         { return "ABCDEF"[i : i+1] }
func setOf(addr string) memberSet { return 1 << (addr[0] - 'A') }

// The server's terms have 32 bits for elections, and its logs begin with one entry that founds the group.
func realTerm(term uint8) uint64 {
	return uint64(term>>electionBits)<<32 | uint64(term%(1<<electionBits))
}
func modelTerm(term uint64) uint8   { return uint8(term>>32)<<electionBits | uint8(term) }
func realIndex(length uint8) uint64 { return uint64(length) + 1 }

func membersOf(voters, learners memberSet) (members etcdgroup.Members) {
	for i := range maxMembers {
		if (voters | learners).has(i) {
			members = append(members, etcdgroup.MemberInfo{ID: uint64(i + 1), Addr: addrOf(i), Learner: !voters.has(i)})
		}
	}
	return members
}

func planOf(peers memberSet) (plan etcdgroup.Plan) {
	for _, member := range membersOf(peers, 0) {
		plan.Peers = append(plan.Peers, etcdgroup.Peer{Addr: member.Addr})
	}
	return plan
}

func (d *design) decide(w *world, self int, heard memberSet) verdict {
	q := question{committed: w.committed, heard: heard, self: self}
	for i, m := range w.members {
		if heard.has(i) {
			q.members[i] = member{log: m.log, term: m.term, applied: m.applied, rejoinState: rejoinState{
				stopped: m.stopped, empty: m.empty, incomplete: m.incomplete, trusting: m.trusting, noted: m.noted,
			}}
		}
	}
	v, known := d.verdicts[q]
	if !known {
		v = d.answer(q)
		d.verdicts[q] = v
	}
	return v
}

func (d *design) answer(q question) (v verdict) {
	reports := etcdgroup.Reports{}
	for i := range d.size() {
		if q.heard.has(i) {
			reports[addrOf(i)] = d.report(i, &q.members[i], q.committed)
		}
	}
	for _, voter := range reports.Members().Voters() {
		v.voters |= setOf(voter.Addr)
		if reports.HasLog(voter) {
			v.withLogs |= setOf(voter.Addr)
		}
	}
	got := reports.Decide(addrOf(q.self), d.excuse(reports.Missing(), q.heard, v.voters))
	v.step, v.term = got.Step, modelTerm(got.Mark.Term)
	v.log = entryID(modelTerm(got.Mark.Log.Term)<<4 | uint8(got.Mark.Log.Index-1))
	return v
}

// excuse returns those of the missing members that a design does without.
func (d *design) excuse(missing []string, heard, voters memberSet) []string {
	var excusable memberSet
	if !d.unattended {
		excusable = heard
	}
	if d.noPlan || d.planForMinority && voters.count() >= d.planned.quorum() {
		excusable |= ^voters
	}
	if d.majorityWillDo || d.allButOneWillDo && (voters&^heard).count() == 1 {
		return missing
	}
	return slices.DeleteFunc(missing, func(addr string) bool { return setOf(addr)&excusable == 0 })
}

func (d *design) report(i int, m *member, committed raftLog) etcdgroup.Report {
	r := etcdgroup.Report{Phase: etcdgroup.Serving, Founded: true, Plan: d.plan(m)}
	if m.stopped {
		r.Phase, r.Rebuilding = etcdgroup.Waiting, m.incomplete || m.noted > 0
	}
	if m.empty && m.stopped && m.noted == 0 {
		return r
	}
	known := member{log: committed, applied: max(m.applied, m.noted)}
	r.Applied, r.Members = realIndex(known.applied), membersOf(d.votersOf(&known), d.planned)
	if r.RecoveryEpoch = uint64(max(m.term, committed.prefix(m.noted).lastTerm()) >> electionBits); r.RecoveryEpoch > 0 {
		r.Lineage = etcdgroup.Lineage{realTerm(recoveredTerm)}
	}
	if m.empty && m.stopped {
		return r
	}
	r.MemberID, r.Term = uint64(i+1), realTerm(m.term)
	r.Last.Term, r.Last.Index = realTerm(m.log.lastTerm()), realIndex(m.log.length)
	for index, e := range m.log.entries[:m.log.length] {
		if e.toggles != 0 && !d.noLearners {
			r.LastChange = realIndex(uint8(index + 1))
		}
	}
	return r
}

// plan returns what a member's copy of the catalog says. That of an old disk which trusts is behind a sound one's.
func (d *design) plan(m *member) etcdgroup.Plan {
	plan := planOf(d.planned)
	plan.TrustDisks = d.trust || m.trusting
	switch {
	case m.trusting && d.votersWord:
		plan.Revision, plan.Peers = 1, nil
	case m.trusting:
		plan.Revision = 1
	case !m.empty:
		plan.Revision = 2
	}
	return plan
}
