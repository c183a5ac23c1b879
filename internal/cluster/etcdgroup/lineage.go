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

// Each recovery begins a history with a new id. Two recoveries that know nothing of each other leave two histories, and each
// may have acknowledged writes.
//
//	        +-- recovered from A -------- A
//	A, B, C |
//	        +-- recovered from B -------- B, C
//
// A member gives up its history only for one that descends from it. If neither of two descends from the other they are
// rivals, and nothing ranks them: the group stops until an operator recovers it from one, in a history that descends from both.

// Lineage is the ids of the histories that one descends from, and its own last. It is empty for a group as it was founded.
// An id is a recovery epoch and a random number, in the halves of a term. One with no number stands for any of its epoch.
type Lineage []uint64

// descendsFrom also holds for a history and itself.
func (l Lineage) descendsFrom(other Lineage) bool {
	return len(other) == 0 || slices.ContainsFunc(l, func(id uint64) bool { return sameHistory(id, other[len(other)-1]) })
}

func (l Lineage) supersedes(other Lineage) bool {
	return l.descendsFrom(other) && !other.descendsFrom(l)
}

func sameHistory(a, b uint64) bool {
	unnumbered := uint32(a) == 0 || uint32(b) == 0
	return a == b || unnumbered && recoveryEpoch(a) == recoveryEpoch(b)
}

// nextLineage returns that of a new history, which goes on from a survivor's and descends from every one that is reported.
// Its epoch is above all of theirs, and no lower than least.
func (s Reports) nextLineage(survivor string, least uint64) Lineage {
	ids := slices.Clone(s[survivor].Lineage)
	for _, report := range s {
		for _, id := range report.Lineage {
			if !slices.Contains(ids, id) {
				ids = slices.Insert(ids, 0, id) // The survivor's stays last, should a crash undo the recovery.
			}
		}
	}
	return append(ids, max(least, ids.epoch()+1)<<electionBits|uint64(rand.Uint32())|1)
}

func (l Lineage) epoch() uint64 {
	if len(l) == 0 {
		return 0
	}
	return recoveryEpoch(slices.Max(l))
}

func lineageFile(dir string) string { return filepath.Join(dir, "lineage") }

// store must come before the log has the last recovery's epoch.
func (l Lineage) store(dir string) error {
	if len(l) == 0 {
		return nil
	}
	return errors.Join(os.MkdirAll(dir, 0o700), writeChecked(lineageFile(dir), l))
}

// readLineage returns the lineage of a log that is in the given epoch.
func readLineage(dir string, epoch uint64) Lineage {
	stored, _ := readChecked[Lineage](lineageFile(dir))
	return stored.at(epoch)
}

// at returns a lineage that ends in an epoch. A crash may have kept a later recovery from reaching the log. And if the id
// has been lost, the epoch is all that is known of it.
func (l Lineage) at(epoch uint64) Lineage {
	l = slices.DeleteFunc(l, func(id uint64) bool { return recoveryEpoch(id) > epoch })
	if l.epoch() != epoch {
		return append(l, epoch<<electionBits)
	}
	return l
}

// Rivals is the addresses of the members of two histories between which only an operator can choose.
type Rivals [2][]string

func (r *Rivals) Error() string {
	return fmt.Sprintf("two recoveries, or a resume, have left one history on %s and another on %s; "+
		"`coppice recover --keep NODE` chooses one",
		strings.Join(r[0], " and "), strings.Join(r[1], " and "))
}

// Rivals returns nil if one of the reported histories descends from all the others, and has not forked. Only the one with the
// highest epoch can.
func (s Reports) Rivals() *Rivals {
	others := s.outside(s.membership())
	if len(others) == 0 {
		return s.fork()
	}
	return &Rivals{s.outside(s[others[0]].Membership), others}
}

// rivalsLeader reports whether there is a leader, and neither its history nor a member's descends from the other.
func (s Reports) rivalsLeader(addr string) bool {
	own, leaders := s[addr].Membership, s[s.Leader()].Membership
	return !own.descendsFrom(leaders) && !leaders.descendsFrom(own)
}

// predate reports whether all these members have missed the recovery that began an epoch. If they went on, what they
// acknowledged would be set aside as soon as a member of that recovery returned.
func (s Reports) predate(epoch uint64) bool { return s.membership().RecoveryEpoch < epoch }

// outside returns the addresses of the members from whose histories a given one does not descend.
func (s Reports) outside(m Membership) (addrs []string) {
	for addr, report := range s {
		if !m.descendsFrom(report.Membership) {
			addrs = append(addrs, addr)
		}
	}
	slices.Sort(addrs)
	return addrs
}
