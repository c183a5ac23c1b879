package etcdgroup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// This file is the rejoin's rule. It does no I/O and reads no clock, and test/model searches it.

// Step is what a stopped member does next.
type Step string

// The steps.
const (
	Wait         Step = "wait"
	AskLeader    Step = "ask the leader for admission"
	Found        Step = "found the group"
	Cut          Step = "cut its log at a gap"
	Start        Step = "start behind a vote watermark"
	StartOnTrust Step = "start as in plain Raft"
)

// Verdict is a Step, with the watermark of a Start, the gap of a Cut or the reason for a Wait.
type Verdict struct {
	Step Step
	Mark watermark
	// Jump is the term to which a member moves on before it starts without some others, or zero.
	Jump uint64
	At   gap
	Why  error
}

var (
	errLost          = errors.New("too few members have the group's data")
	errOtherHistory  = errors.New("another member has a history that its leader lacks")
	errAwaitCut      = errors.New("waiting for a member that has lost packs to drop the end of its log")
	errAwaitElection = errors.New("waiting for the members that have the group's data to elect a leader")
)

// Decide says what the stopped member at self may do, given its own report and those of the others within reach. The
// excused are those without whom an operator has told the group to resume. The first row that matches decides.
//
//	The reports show                                   The member
//	-----------------------------------------------    ----------------------------------------------------------
//	rival histories                                    waits for `coppice recover --keep`
//	a leader that another's recovery has left behind   waits for that leader to stop
//	a leader                                           asks it for admission
//	that no one has ever been in an election           founds the group, if the plan allows and all have reported
//	a majority of logs, and that disks are trusted     starts as in plain Raft, unless its own copy is partial
//	that a witness is absent                           waits for it, or for `coppice resume`
//	no majority of logs                                waits for `coppice recover`
//	a voter that has forgotten the group               waits for a leader, or for `coppice resume`
//	no usable log of its own                           waits for a leader
//	a gap of its own that the group can spare          cuts its log there (gaps.go)
//	such a gap in another's log                        waits for that one to cut it
//	none of these                                      starts, behind the latest term and the best log
//
// A leader admits a member by committing a write without it, which leaves every earlier write on a quorum of the others.
// With no leader, an acknowledged write may be on one sound disk only, and that may be any disk. So every witness must report.
// A member that starts without one, on trust or on an operator's word, first jumps to a term of its own (fork.go).
// A log that lacks what a majority have committed counts as damaged (overruled.go).
func (s Reports) Decide(self string, excused []string) Verdict {
	s = s.withoutOverruled()
	own, leader := s[self], s.Leader()
	waitFor := func(why error) Verdict { return Verdict{Step: Wait, Why: why} }
	switch rivals, obstacle := s.Rivals(), s.obstacle(excused); {
	case rivals != nil:
		return waitFor(rivals)
	case leader != "" && s.leftBehind(leader, self):
		return waitFor(errOtherHistory)
	case leader != "": // If this member's own recovery has left that leader behind, the request stops it.
		return Verdict{Step: AskLeader}
	case s.mayFound(self):
		return Verdict{Step: Found}
	case s.unborn():
		return waitFor(cmp.Or(s.absent(own.Plan.Addrs()), errLost))
	case s.trusted() && s.isIntact(self):
		return Verdict{Step: StartOnTrust, Jump: s.jump()}
	case obstacle != nil:
		return waitFor(obstacle)
	case !s.hasLogAt(self):
		return waitFor(errAwaitElection)
	case s.mustCut(self):
		at, _ := s.cutAt(self, true)
		return Verdict{Step: Cut, At: at}
	case slices.ContainsFunc(s.withLogs().addrs(), s.mustCut):
		return waitFor(errAwaitCut)
	}
	return Verdict{Step: Start, Mark: s.watermark(), Jump: s.jump()}
}

func (s Reports) mustJump() bool { return len(s.Missing()) > 0 && !s.plan().MayFound }

func (s Reports) jump() uint64 {
	if !s.mustJump() {
		return 0
	}
	return s.jumpTerm()
}

// obstacle says why a group that has no leader cannot resume, though it does without the excused.
func (s Reports) obstacle(excused []string) error {
	needed := slices.DeleteFunc(s.witnesses(), func(addr string) bool { return slices.Contains(excused, addr) })
	switch rivals, absent, forgetful := s.Rivals(), s.absent(needed), those(needed, s.hasForgotten); {
	case rivals != nil:
		return rivals
	case absent != nil:
		return absent
	case !s.MajorityHasLogs(), slices.ContainsFunc(s.withLogs().addrs(), s.turnsOnTheAbsent):
		return errLost
	case len(excused) > 0 && s.mustJump() && s.jumpTerm() == 0:
		return errLost
	case len(forgetful) > 0 && s.mayHaveMoved():
		return fmt.Errorf("the group has no leader, and the data of %s is gone; waiting for `coppice resume`", strings.Join(forgetful, ", "))
	}
	return nil
}

// hasForgotten reports whether a voter's disk says nothing of the group. It may have had the only word within reach that the
// group has moved on: "B and C are intact, and A is empty" is also what a recovery from A leaves, once A has been retired.
func (s Reports) hasForgotten(addr string) bool {
	voter, votes := s.Members().Voters().at(addr)
	remembers := s.ownsLog(voter) || len(s[addr].Members) > 0
	if remembers || !votes {
		return false
	}
	// A node with damaged files still has its plan, which shows a move, and their lineage, which shows a recovery.
	return !s[addr].Damaged || !s.membership().Lineage.descendsFrom(s[addr].DamagedIn)
}

// mayHaveMoved is false for a group that is still being founded, and if the operator trusts disks. It is also false if a majority
// have served since their nodes started: had those not stopped their members, they would have elected a leader unasked.
func (s Reports) mayHaveMoved() bool {
	if s.plan().MayFound || s.trusted() {
		return false
	}
	stayed := those(s.withLogs().addrs(), func(addr string) bool { return s[addr].HasServed })
	return len(stayed) < s.Members().quorum()
}

// Missing returns the witnesses that are absent, or have forgotten the group.
func (s Reports) Missing() []string {
	return those(s.witnesses(), func(addr string) bool { return s.isAbsent(addr) || s.hasForgotten(addr) })
}

// Resumable reports whether the group is stuck only for want of the Missing. To go on without them loses nothing, if the
// disks within reach are as the group last left them.
func (s Reports) Resumable() bool {
	onlyForThem := s.obstacle(nil) != nil && s.obstacle(s.Missing()) == nil
	return onlyForThem && s.Stuck()
}

// leftBehind reports whether some recovery has superseded the history of each of these members.
func (s Reports) leftBehind(addrs ...string) bool {
	return !slices.ContainsFunc(addrs, func(addr string) bool { return len(s.outside(s[addr].Membership)) == 0 })
}

func (s Reports) mayFound(self string) bool {
	plan := s[self].Plan
	isFounder, allAreNew := plan.MayFound && plan.has(self), s.unborn() && s.absent(plan.Addrs()) == nil
	return isFounder && allAreNew
}

// unborn reports whether no node that answered knows of an election. Founding is term 1.
func (s Reports) unborn() bool {
	for _, report := range s {
		if report.Term > 1 || report.Rebuilding || report.Damaged || report.Founded {
			return false
		}
	}
	return true
}

// trusted reports whether the operator trusts disks. An old disk brings back the old setting, so that is taken from the
// latest plan, and only once so many members have reported that one of their disks is sound.
func (s Reports) trusted() bool {
	plan := s.plan()
	return plan.TrustDisks && len(s.withLogs()) >= max(s.Members().quorum(), len(plan.Peers)/2+1)
}

func (s Reports) isIntact(addr string) bool { return s.hasLogAt(addr) && !s[addr].isPartial() }

// witnesses returns the addresses that must all report before the group resumes. Those are its voters, if they have as
// many logs as the plan has nodes. If not, as after a recovery, the group may since have grown or moved, and have
// committed writes of which no sound disk among them knows. Only the nodes that were to join can say that it has not.
func (s Reports) witnesses() []string {
	members, plan := s.Members(), s.plan()
	if len(members) == 0 || len(s.withLogs()) >= len(plan.Peers) {
		return members.Voters().addrs()
	}
	return slices.Compact(slices.Sorted(slices.Values(append(plan.Addrs(), members.addrs()...))))
}

func (s Reports) isAbsent(addr string) bool {
	return slices.Contains([]Phase{"", Inspecting, Hindered}, s[addr].Phase)
}

func (s Reports) absent(addrs []string) error {
	if absent := those(addrs, s.isAbsent); len(absent) > 0 {
		return fmt.Errorf("the group has no leader; waiting to hear from %s", strings.Join(absent, ", "))
	}
	return nil
}

func those(addrs []string, are func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return !are(addr) })
}

// Stuck reports whether the group cannot resume unless members that are absent come back, or an
// operator resumes or recovers it.
func (s Reports) Stuck() bool {
	for _, report := range s {
		if report.Leads || report.Phase == Inspecting {
			return false
		}
	}
	voters := s.Members().Voters()
	var running int
	for _, member := range voters {
		if report := s[member.Addr]; report.running() || report.Phase == Entering {
			running++
		}
	}
	if running >= voters.quorum() {
		return s.needsFormerVoter()
	}
	return s.obstacle(nil) != nil
}

// needsFormerVoter reports whether no voter can be elected without a member that has applied its own removal, and so never
// starts again. A voter that has the entry takes that member's word for it, but the entry may be lost or unreported.
func (s Reports) needsFormerVoter() bool {
	voters := s.withLogs()
	return len(voters) > 0 && !slices.ContainsFunc(voters, func(voter MemberInfo) bool {
		own := s[voter.Addr]
		able := slices.DeleteFunc(own.Members.Voters(), func(member MemberInfo) bool { return !slices.Contains(voters, member) })
		return !own.running() || len(able) >= own.Members.quorum() || slices.Equal(own.Members, s.Members()) ||
			s.unappliedRemoval(voter.Addr).Index > 0
	})
}
