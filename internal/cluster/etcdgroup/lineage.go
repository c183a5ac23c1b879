package etcdgroup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Two recoveries that know nothing of each other part a group's history in two, and each part may have acknowledged writes.
// Only the operator knows which came last: a clock may have gone back in between.
//
//	        +-- recovered from A, at "10:00" -------- A
//	A, B, C |
//	        +-- recovered from B, at "09:00" -------- B, C
//
// So each member keeps its lineage, which shows that two histories have parted. They are then rivals, and neither resumes
// until the operator has stopped the other's nodes. There is one exception, so that a lone survivor which was given up
// cannot keep a group down: the clock is believed if it favours a majority of the plan over a minority.
// A recovery takes every history that it has heard of into its lineage, so the operator chooses only once.
// test/model searches these rules.

// lineage names the recoveries that a history has been through or has given up, and its own last. Each name is a recovery epoch
// and a random number, in the halves of a term. It is also empty if its file was damaged, and then parts from no other.
// A name with no number stands for any recovery of its epoch.
type lineage []uint64

func (l lineage) descendsFrom(other lineage) bool {
	return len(other) == 0 || slices.ContainsFunc(l, func(name uint64) bool { return sameRecovery(name, other[len(other)-1]) })
}

func sameRecovery(a, b uint64) bool {
	return a == b || recoveryEpoch(a) == recoveryEpoch(b) && (uint32(a) == 0 || uint32(b) == 0)
}

func (l lineage) hasPartedFrom(other lineage) bool {
	return !l.descendsFrom(other) && !other.descendsFrom(l)
}

// after returns the lineage that follows a recovery from one epoch to another. If the earlier names were lost, it
// begins with what the log still tells, so that the survivor's own former peers are no rivals.
func (l lineage) after(from, to uint64, met lineage) lineage {
	if len(l) == 0 && from > 0 {
		l = lineage{from << electionBits}
	}
	return append(l.with(met), to<<electionBits|uint64(rand.Uint32())|1)
}

// with returns a lineage that has another's names too, and still ends in its own.
func (l lineage) with(other lineage) lineage {
	return append(slices.DeleteFunc(slices.Clone(other), func(name uint64) bool { return slices.Contains(l, name) }), l...)
}

func lineageFile(dir string) string { return filepath.Join(dir, "lineage") }

// store must come before the log has the last recovery's epoch.
func (l lineage) store(dir string) error {
	if len(l) == 0 {
		return nil
	}
	return errors.Join(os.MkdirAll(dir, 0o700), writeChecked(lineageFile(dir), l))
}

// readLineage leaves out a recovery that a crash kept from reaching the log, which is in the given epoch.
func readLineage(dir string, epoch uint64) lineage {
	stored, _ := readChecked[lineage](lineageFile(dir))
	return slices.DeleteFunc(stored, func(name uint64) bool { return recoveryEpoch(name) > epoch })
}

// supersedes reports whether a history is what an operator has recovered from another. No clock is involved.
func (m Membership) supersedes(other Membership) bool {
	known := other.RecoveryEpoch == 0 || len(other.Lineage) > 0
	return known && m.RecoveryEpoch > other.RecoveryEpoch && m.Lineage.descendsFrom(other.Lineage)
}

// Rivals is the addresses of the members of two histories between which only an operator can choose.
type Rivals [2][]string

func (r *Rivals) Error() string {
	return fmt.Sprintf("two recoveries have left one history on %s and another on %s; stop the nodes of the one to give up",
		strings.Join(r[0], " and "), strings.Join(r[1], " and "))
}

// Rivals returns nil unless some history has parted from the latest, and does not have to give way to it.
func (s Reports) Rivals() *Rivals {
	best, half := s.membership(), len(s.plan().Peers)/2
	var bestInUse bool
	for _, report := range s {
		bestInUse = bestInUse || report.InUse && report.RecoveryEpoch == best.RecoveryEpoch
	}
	for _, report := range s {
		outnumbered := len(best.Members.Voters()) > half && len(report.Members) <= half
		givesWay := best.RecoveryEpoch > report.RecoveryEpoch && outnumbered && (bestInUse || !report.InUse)
		if best.Lineage.hasPartedFrom(report.Lineage) && !givesWay {
			return &Rivals{s.partedFrom(report.Lineage), s.partedFrom(best.Lineage)}
		}
	}
	return nil
}

// GivesWay reports whether a member's history has parted from the latest. If there are no Rivals, it will be set aside.
func (s Reports) GivesWay(addr string) bool {
	return s[addr].Lineage.hasPartedFrom(s.membership().Lineage)
}

func (s Reports) partedFrom(l lineage) (addrs []string) {
	for addr, report := range s {
		if report.Lineage.hasPartedFrom(l) {
			addrs = append(addrs, addr)
		}
	}
	slices.Sort(addrs)
	return addrs
}

// rivalOf says why a leader has to stop for another member's history, and may not be joined by that member. That is so if
// the other is a later rival, since the leader may have been out of reach, or have resumed on trust. It is also so for any rival, if
// the leader's voters are a minority of the plan, or if both have served since their nodes started.
func (s Reports) rivalOf(leader, other string) *Rivals {
	a, b := s[leader], s[other]
	both := Reports{leader: a, other: b}
	favoured := a.RecoveryEpoch >= b.RecoveryEpoch && len(a.Members.Voters()) > len(both.plan().Peers)/2
	switch {
	case !favoured && a.Lineage.hasPartedFrom(b.Lineage):
		return &Rivals{{other}, {leader}}
	case a.InUse && b.InUse:
		return both.Rivals()
	}
	return nil
}

// Disputed returns an error if a leader is going to stop for the history of the member at addr, or if that is not yet known.
func (s Reports) Disputed(leader, addr string) error {
	if err := s.absent([]string{leader, addr}); err != nil {
		return err
	}
	if rivals := s.rivalOf(leader, addr); rivals != nil && s[leader].Plan.has(addr) {
		return rivals
	}
	return nil
}

// withOwn returns one other member's report, and this one's.
func (m *Member) withOwn(addr string, other Report) Reports {
	own := m.report()
	own.Plan = m.plan()
	return Reports{m.host.addr: own, addr: other}
}

// mustYield says why a leader has to stop, if some node knows of a history that was recovered from its own, or is its rival.
func (s Reports) mustYield(leader string) error {
	if s.membership().supersedes(s[leader].Membership) {
		return errRecovered
	}
	for addr := range s {
		if rivals := s.rivalOf(leader, addr); rivals != nil {
			return rivals
		}
	}
	return nil
}

// noteRecoveries has a waiting member remember the recoveries that are reported, should their nodes fall silent.
func (m *Member) noteRecoveries(reports Reports) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.whileStopped.HeardOf = max(m.whileStopped.HeardOf, reports.membership().RecoveryEpoch)
	m.whileStopped.Met = m.whileStopped.Met.with(reports.met())
}

// met returns the name of every recovery that a member has been through, or has heard of.
func (s Reports) met() (names lineage) {
	for _, report := range s {
		names = names.with(report.Lineage).with(report.Met)
	}
	return names
}

func (s Reports) heardOf() (epoch uint64) {
	for _, report := range s {
		epoch = max(epoch, report.HeardOf)
	}
	return epoch
}

// Outdated reports whether a member has heard of a later recovery than any node that answers has been through. Only
// an operator may give that one up, by a recovery that passes it.
func (s Reports) Outdated() bool { return s.heardOf() > s.membership().RecoveryEpoch }
