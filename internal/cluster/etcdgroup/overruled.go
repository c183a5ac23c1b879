package etcdgroup

import (
	"maps"
	"slices"
)

// Some forks have no jump: those that 0.4 made, and those of a cluster that was restored whole. A leader sets a disk of the far
// side aside. But with no leader that disk may have the latest term, and would be elected. So the logs are judged first, and no
// election discards what a majority of the voters have committed. This file does no I/O.
//
//	A log that would outrank a majority of the voters            It is
//	----------------------------------------------------------   -------------------------------------------
//	plainly lacks what each of them has committed                overruled, and counts as damaged
//	has Terms that begin too late to tell for some of them       their rival, and an operator chooses
//
// Raft would splice two strangers (openings.go) whichever were elected, so their ranks do not matter.
//
//	A log that is a stranger to                                  It is
//	----------------------------------------------------------   -------------------------------------------
//	a majority, unless they too are strangers to a majority      overruled
//	any other that is not overruled                              its rival

// outranks reports whether Raft would prefer a log to another of the same recovery epoch.
func (p Progress) outranks(other Progress) bool {
	return recoveryEpoch(p.Term) == recoveryEpoch(other.Term) && p.Last.compare(other.Last) > 0
}

// plainlyLacks reports whether a log lacks what another has committed.
func (p Progress) plainlyLacks(other Progress) bool {
	return len(p.Terms.upTo(other.Committed.Index)) > 0 && !p.holds(other.Committed)
}

func (p Progress) mayLack(other Progress) bool {
	return p.plainlyLacks(other) || p.beginsAfter(other) || p.hasOutlived(other)
}

// beginsAfter reports whether nothing shows that a log has another's committed entries, since all that it remembers is later.
func (p Progress) beginsAfter(other Progress) bool {
	isTooLate := other.Committed.Index > 0 && len(p.Terms) > 0 && len(p.Terms.upTo(other.Committed.Index)) == 0
	return isTooLate && !other.holds(p.Terms[0])
}

// majorityBelow returns the voters that a log outranks and that meet a condition, if they are a majority and no one leads.
func (s Reports) majorityBelow(p Progress, meets func(Progress) bool) []string {
	members := s.Members()
	below := slices.DeleteFunc(members.Voters(), func(voter MemberInfo) bool {
		theirs := s[voter.Addr].Progress
		return !s.ownsLog(voter) || !p.outranks(theirs) || !meets(theirs)
	})
	if len(below) < members.quorum() || s.Leader() != "" {
		return nil
	}
	return slices.Sorted(slices.Values(below.addrs()))
}

// strangersTo returns the reports of the members whose logs are strangers to one, if no one leads.
func (s Reports) strangersTo(addr string) Reports {
	own := s[addr].Progress
	if len(own.Openings) == 0 || s.Leader() != "" {
		return nil
	}
	strangers := Reports{}
	for other, report := range s {
		if own.isStrangerTo(report.Progress) {
			strangers[other] = report
		}
	}
	return strangers
}

// facesMajority goes by the voters that the strangers know, since each history may have changed its members.
func (s Reports) facesMajority(addr string) bool {
	strangers := s.strangersTo(addr)
	return len(strangers) > 0 && len(strangers.withLogs()) >= strangers.Members().quorum()
}

func (s Reports) isOutvoted(addr string) bool {
	stands := func(stranger string) bool { return !s.facesMajority(stranger) }
	return s.facesMajority(addr) && slices.ContainsFunc(s.strangersTo(addr).addrs(), stands)
}

// rivalStrangers returns the two sides, if there are strangers of which neither is outvoted.
func (s Reports) rivalStrangers() *Rivals {
	stands := func(addr string) bool { return !s.isOutvoted(addr) }
	for _, addr := range those(s.addrs(), stands) {
		if others := those(s.strangersTo(addr).addrs(), stands); len(others) > 0 {
			isAlike := func(other string) bool { return !s[addr].isStrangerTo(s[other].Progress) }
			return &Rivals{those(s.strangersTo(others[0]).addrs(), isAlike), others}
		}
	}
	return nil
}

func (s Reports) addrs() []string { return slices.Sorted(maps.Keys(s)) }

func (s Reports) isOverruled(addr string) bool {
	own := s[addr].Progress
	return (s.majorityBelow(own, own.mayLack) != nil || s.isOutvoted(addr)) && s.Rivals() == nil
}

// withoutOverruled returns the reports as they would be if each overruled member's files were damaged.
func (s Reports) withoutOverruled() Reports {
	judged := s
	for addr, report := range s {
		if s.isOverruled(addr) {
			report.Damaged, report.DamagedIn, report.Progress = true, report.Lineage, Progress{}
			judged = maps.Clone(judged)
			judged[addr] = report
		}
	}
	return judged
}

// unplacedFork returns the two sides, if the best log cannot be compared with those of a majority, or if strangers are rivals.
func (s Reports) unplacedFork() *Rivals {
	best := s.bestLog()
	behind := s.majorityBelow(best, best.mayLack)
	if behind == nil || s.majorityBelow(best, best.plainlyLacks) != nil {
		return s.rivalStrangers()
	}
	ahead := those(s.addrs(), func(addr string) bool {
		theirs := s[addr].Progress
		return !theirs.empty() && !best.mayLack(theirs)
	})
	return &Rivals{ahead, behind}
}

// HasUnmarkedFork reports whether the members are of two histories that no jump or recovery tells apart.
func (s Reports) HasUnmarkedFork() bool {
	return s.unplacedFork() != nil || slices.ContainsFunc(s.addrs(), s.isOverruled)
}

// facing returns the side that an address is not on, or nothing if it is on neither.
func (r *Rivals) facing(addr string) []string {
	switch {
	case r == nil:
	case slices.Contains(r[0], addr):
		return r[1]
	case slices.Contains(r[1], addr):
		return r[0]
	}
	return nil
}
