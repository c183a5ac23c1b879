package etcdgroup

import (
	"cmp"
	"context"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryID names the entry at which a log ends.
type entryID struct{ Term, Index uint64 }

// compare says which log is more up to date, as Raft judges that.
func (p entryID) compare(other entryID) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

func idOf(entry *raftpb.Entry) entryID { return entryID{entry.GetTerm(), entry.GetIndex()} }

func later(a, b entryID) entryID {
	if a.compare(b) < 0 {
		return b
	}
	return a
}

// watermark, the vote watermark, makes up for whatever a disk may have forgotten. Raft is safe because a member refuses a
// leader from before its term, a second vote in a term, and a candidate whose log is behind its own. A
// rejoin finds a term and a log that the member's cannot have been ahead of in anything that counted, and
// the member refuses all that it would if it had those.
//
// For example, C is cut off and replaced, and B then loses its disk. C still takes B for one of its
// voters, and B's empty log would elect it. But C's log is below B's watermark, so B never hears it ask.
//
// Nothing lifts a watermark: once the member has caught up, Raft's own rules are the stricter.
type watermark struct {
	Term uint64
	Log  entryID
}

// forbids reports whether a message must be dropped. That goes for the member's own, since to ask for
// votes is to vote for itself.
func (w watermark) forbids(m *raftpb.Message) bool {
	switch kind := m.GetType(); kind {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		// A pre-vote binds no one, and its refusal is how a member learns a later term.
		mayHaveVoted := kind == raftpb.MsgVote && m.GetTerm() <= w.Term
		return mayHaveVoted || entryID{m.GetLogTerm(), m.GetIndex()}.compare(w.Log) < 0
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap, raftpb.MsgTimeoutNow:
		return m.GetTerm() < w.Term
	default:
		return false
	}
}

// loneVoterGuard enforces the watermark where there is no message to drop. A member that catches up from the log goes
// through each past membership, and may have been the only voter of one. So there its clock stands still.
type loneVoterGuard struct {
	raft.Node
	caughtUp func() bool
}

func (g *loneVoterGuard) mayStand() bool {
	return g.caughtUp() || len(g.Status().Config.Voters.IDs()) != 1
}

// Tick implements raft.Node.
func (g *loneVoterGuard) Tick() {
	if g.mayStand() {
		g.Node.Tick()
	}
}

// Campaign implements raft.Node.
func (g *loneVoterGuard) Campaign(ctx context.Context) error {
	if !g.mayStand() {
		return nil
	}
	return g.Node.Campaign(ctx)
}

func (w watermark) reaches(other watermark) bool {
	return w.Term >= other.Term && w.Log.compare(other.Log) >= 0
}

// watermark returns the latest term and the best log among the voters that answered.
func (s Reports) watermark() (w watermark) {
	for _, member := range s.withLogs() {
		report := s[member.Addr]
		w.Term, w.Log = max(w.Term, report.Term), later(w.Log, report.Last)
	}
	return w
}
