package etcdgroup

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A member whose store of sideloads was emptied or damaged cannot tell whether it acknowledged the last entries of its log.
// To cut them could undo a write. To keep them could commit one whose sideloads were never stored. So it changes nothing,
// and reports them as gaps. If there is a leader, it takes a fresh copy. If not, the reports of all the voters decide:
//
//	A          B          C     The members with a gap at entry 7
//	-------    -------    --    ---------------------------------------------------------------------
//	7, gap     6          6     cut it, since no majority had it
//	7, gap     7          6     cut it, since B will send it again with its sideloads
//	7, gap     7, gap     6     keep it, and commit it without them: they are lost, and reported so
//
// Only the last row can commit a write that was never acknowledged, and it takes a majority that have lost data.

// A gap is an entry whose sideloads a member may have lost, and that it does not know to be committed.
type gap struct{ Entry, Previous entryID }

// doubtfulEntry is an entry that has sideloads, and that a stopped member does not know to be committed.
type doubtfulEntry struct {
	*raftpb.Entry
	previous entryID
}

// whole returns the end of the part of the log that has no gaps.
func (p Progress) whole() entryID {
	if len(p.Gaps) > 0 && p.Gaps[0].Previous.compare(p.Last) < 0 {
		return p.Gaps[0].Previous
	}
	return p.Last
}

// mayBeCommitted returns the best log that a majority of the voters have reached. Any log that is as good has every committed
// entry. A voter that has lost its log may have reached any, and so may one that is absent, if those count.
func (s Reports) mayBeCommitted(countAbsent bool) entryID {
	voters := s.Members().Voters()
	if len(voters) == 0 {
		return entryID{}
	}
	ends := make([]entryID, len(voters))
	for i, voter := range voters {
		if report := s[voter.Addr]; s.ownsLog(voter) {
			ends[i] = later(report.Last, report.CutFrom)
		} else if countAbsent || !s.isAbsent(voter.Addr) {
			ends[i] = entryID{Term: math.MaxUint64}
		}
	}
	slices.SortFunc(ends, entryID.compare)
	return ends[len(ends)-voters.quorum()]
}

// cutAt returns the gap at which a member must cut its log before the group resumes, if there is one.
func (s Reports) cutAt(addr string, countAbsent bool) (_ gap, due bool) {
	needed := s.mayBeCommitted(countAbsent)
	isWholeSomewhere := slices.ContainsFunc(s.withLogs(), func(voter MemberInfo) bool { return s[voter.Addr].whole().compare(needed) >= 0 })
	for _, g := range s[addr].Gaps {
		if isWholeSomewhere || g.Entry.compare(needed) > 0 {
			return g, true
		}
	}
	return gap{}, false
}

func (s Reports) mustCut(addr string) bool {
	_, due := s.cutAt(addr, true)
	return due && !s[addr].running()
}

// turnsOnTheAbsent reports whether only a voter that is absent can tell if a member's gaps were acknowledged.
func (s Reports) turnsOnTheAbsent(addr string) bool {
	with, _ := s.cutAt(addr, true)
	without, _ := s.cutAt(addr, false)
	return with != without
}

// findGaps looks for the sideloads of a stopped member's doubtful entries. It cuts the log before the first that it never kept.
func (m *Member) findGaps(p *Progress) error {
	for _, entry := range p.doubtful {
		if entry.GetIndex() <= p.Applied {
			continue
		}
		here, lost := gap{idOf(entry.Entry), entry.previous}, false
		for _, name := range namesIn(entry.Entry) {
			switch data, err := m.host.Sideloads.Load(name); {
			case errors.Is(err, ErrSideloadLost):
				lost = true
			case err != nil:
				return err
			case data == nil:
				return m.cut(p, here)
			}
		}
		if lost {
			p.Gaps = append(p.Gaps, here)
		}
	}
	return nil
}

func (m *Member) cut(p *Progress, at gap) error {
	var cut Progress
	if err := withoutFaults(func() error { return cmp.Or(truncateLog(m.dir, at.Entry.Index), cut.readLog(m.dir)) }); err != nil {
		return err
	}
	m.log.Info("dropped the unconfirmed end of the log, whose packs are not here", "entries", p.Last.Index-cut.Last.Index)
	p.Last, p.LastChange, p.Terms = cut.Last, cut.LastChange, p.Terms.upTo(max(cut.Last.Index, p.Committed.Index))
	return nil
}

// cutGap drops entries that the member may have acknowledged. A note first says so, and no setting trusts such a disk.
func (m *Member) cutGap(own Report, at gap) error {
	if err := writeChecked(rebuildNote(m.dir), note{own.Membership, later(own.Last, own.CutFrom)}); err != nil {
		return err
	}
	return m.cut(&own.Progress, at)
}
