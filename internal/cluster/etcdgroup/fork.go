package etcdgroup

import (
	"slices"
)

// A group that starts without some member takes the word of the disks within reach. If one of those is old, the member that
// was missing may hold committed entries which the group has gone on without. The history has then forked.
//
//	         +-- entries 8 and 9, in term 5 -------------- C, and A before it was put back
//	A, B, C  |
//	to 7     +-- resumed: entry 8, in term 536,577 ------- A, B
//
// Raft knows an entry by its term and index, and would splice the two. So such a start jumps to a term that the missing
// member cannot have used, each member remembers where every term of its log began, and a disk rejoins only if the group's log
// holds its last committed entry. The two sides of a fork are Rivals. This file does no I/O, and test/model searches it.

// A jump passes over a whole round of terms, which is more elections than a missing member can have seen. A round has a lane
// for each set of voters. The jump lands in the lane of those that report, and they note it before any starts (reached.go).
// So an earlier jump was either in another lane, or is known to one of them, unless all their disks are old.
const (
	laneTerms  = 1 << 12
	roundTerms = laneTerms << 6
)

// jumpTerm returns the term in which the voters that have logs start without the rest. It is zero if the recovery epoch has
// no round left, which takes thousands of jumps.
func (s Reports) jumpTerm() uint64 {
	var lane uint64
	for i, voter := range s.Members().Voters() {
		if s.HasLog(voter) {
			lane |= 1 << i
		}
	}
	from := s.restartTerm()
	to := (from/roundTerms+2)*roundTerms + lane*laneTerms%roundTerms
	if recoveryEpoch(to+roundTerms) != recoveryEpoch(from) {
		return 0
	}
	return to
}

func isJump(from, to uint64) bool { return to > from+laneTerms/2 }

// MayTake reports whether a member may take a term from a peer that does not lead. It enters a lane only by a jump that it has
// noted, or behind that lane's leader. Otherwise one side of a fork could come to hold its elections in the other's terms.
func (r Reached) MayTake(own, term uint64) bool {
	return !isJump(own, term) || term/laneTerms == r[recoveryEpoch(term)]/laneTerms
}

// Terms has the first entry of each term of a log, whether or not that has been compacted. It is never changed in place.
// Past maxTerms it forgets those of earlier recovery epochs, and old ones that are not beside a jump. An epoch's rounds bound the rest (I7).
type Terms []entryID

const maxTerms, recentTerms = 64, 16

// With returns the Terms of a log that goes on to an entry.
func (t Terms) With(entry entryID) Terms {
	if entry.Index == 0 {
		return t
	}
	if n := len(t); n > 0 && (entry.Term <= t[n-1].Term || entry.Index <= t[n-1].Index) {
		return t
	}
	t = append(slices.Clip(t), entry)
	for len(t) > maxTerms && recoveryEpoch(t[1].Term) < recoveryEpoch(entry.Term) {
		t = t[1:]
	}
	if len(t) <= maxTerms {
		return t
	}
	for i := 1; i < len(t)-recentTerms; i++ {
		if !isJump(t[i-1].Term, t[i+1].Term) {
			return slices.Delete(t, i, i+1)
		}
	}
	return t
}

// upTo returns the Terms of the log as far as an index.
func (t Terms) upTo(index uint64) Terms {
	for len(t) > 0 && t[len(t)-1].Index > index {
		t = t[:len(t)-1]
	}
	return t
}

func (t Terms) lastTerm() uint64 {
	if len(t) == 0 {
		return 0
	}
	return t[len(t)-1].Term
}

// jumpedAfter reports whether the log has jumped to a later term of the same recovery epoch.
func (t Terms) jumpedAfter(term uint64) bool {
	for i := 1; i < len(t); i++ {
		from, to := t[i-1].Term, t[i].Term
		if isJump(from, to) && to > term && recoveryEpoch(from) == recoveryEpoch(term) && recoveryEpoch(to) == recoveryEpoch(term) {
			return true
		}
	}
	return false
}

// holds reports whether this member's log has an entry that was committed. Where Terms has forgotten the entry's term, it
// is enough that no jump came near: between jumps, Raft commits only one entry at each index.
func (p Progress) holds(entry entryID) bool {
	t := p.Terms
	next := len(t.upTo(entry.Index))
	switch {
	case entry.Index == 0:
		return true
	case len(t) == 0 || entry.Index > max(p.Last.Index, p.Committed.Index):
		return false
	case next == 0:
		return entry.Term <= t[0].Term && !isJump(entry.Term, t[0].Term)
	case entry.Term == t[next-1].Term:
		return true
	case next > len(t)-recentTerms:
		return false
	}
	return t[next-1].Term < entry.Term && entry.Term < t[next].Term && !isJump(t[next-1].Term, t[next].Term)
}

// hasForkedFrom reports whether one of two logs has jumped past an entry that the other has committed. It is for the later
// log to have it. A recovery ranks the two by their lineages instead.
func (p Progress) hasForkedFrom(other Progress) bool {
	if p.Last.compare(other.Last) < 0 {
		p, other = other, p
	}
	entry := other.Committed
	comparable := recoveryEpoch(p.Term) == recoveryEpoch(other.Term) && len(p.Terms.upTo(entry.Index)) > 0
	return comparable && !p.holds(entry) && p.Terms.jumpedAfter(entry.Term)
}

// Standing is what a leader finds of a disk that asks to rejoin.
type Standing string

// The standings.
const (
	// Held disks have committed nothing that the group lacks. Only they may be kept or deleted.
	Held Standing = "held by the group"
	// Forked disks stay as they are, and the group stops until an operator chooses a side.
	Forked Standing = "a rival of the group"
	// Foreign disks are set aside. The group has left them by a recovery, or by being restored whole from a backup.
	Foreign Standing = "of another history"
)

// Judge is the rule for a disk, given the progress of a leader that has just committed.
//
//	The last entry that the disk knows to be committed          The disk is
//	---------------------------------------------------------   -----------
//	was passed over by a jump, or its own log made such a jump   Forked
//	is in the leader's log                                       Held
//	is not, or the two logs are strangers (openings.go)          Foreign
func (p Progress) Judge(disk Progress) Standing {
	switch {
	case p.hasForkedFrom(disk):
		return Forked
	case p.holdsAllOf(disk):
		return Held
	}
	return Foreign
}

// holdsAllOf reports whether a log has all that another has committed.
func (p Progress) holdsAllOf(other Progress) bool {
	return p.holds(other.Committed) && !p.isStrangerTo(other)
}

// forkedFrom returns the addresses of the members whose logs have forked from one.
func (s Reports) forkedFrom(p Progress) (addrs []string) {
	for addr, report := range s {
		if p.hasForkedFrom(report.Progress) {
			addrs = append(addrs, addr)
		}
	}
	slices.Sort(addrs)
	return addrs
}

// bestLog returns the best log of the latest history.
func (s Reports) bestLog() (best Progress) {
	for _, report := range s {
		if recoveryEpoch(report.Term) > recoveryEpoch(best.Term) || report.outranks(best) {
			best = report.Progress
		}
	}
	return best
}

// fork returns the two sides, if the best log lacks what another has committed.
func (s Reports) fork() *Rivals {
	others := s.forkedFrom(s.bestLog())
	if len(others) == 0 {
		return s.unplacedFork()
	}
	return &Rivals{s.forkedFrom(s[others[0]].Progress), others}
}

// mayHaveForked is false only if the group has a leader, and neither its voters nor the nodes at addrs can hold the other
// side of a fork.
func (s Reports) mayHaveForked(addrs []string) bool {
	leader, isLed := s[s.Leader()]
	if !isLed {
		return true
	}
	unheard := s.absent(slices.Concat(leader.Members.Voters().addrs(), addrs)) != nil
	for _, report := range s {
		unheard = unheard || report.Phase == Inspecting || report.Phase == Hindered
	}
	return leader.hasJumped() && (unheard || s.Rivals() != nil)
}

func (p Progress) hasJumped() bool { return p.lastJump() > 0 }

// lastJump returns the term in which the member's log last jumped, or zero if it has not since the last recovery.
func (p Progress) lastJump() uint64 {
	for t := p.Terms; len(t) > 1; t = t[:len(t)-1] {
		if t[len(t)-2:].jumpedAfter(recoveryEpoch(p.Term) << electionBits) {
			return t.lastTerm()
		}
	}
	return 0
}
