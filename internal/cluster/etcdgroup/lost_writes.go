package etcdgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"coppice.dev/coppice/internal/support/durable"
)

// A member may return with acknowledged writes that its group lacks, and yet be no rival (fork.go):
//
//   - A jump has passed over the end of its log, which it did not know to be committed. An old disk may have known.
//   - It has committed entries that the group lacks, with no jump and no recovery in between. A machine's memory was taken back, or
//     the whole cluster was restored.
//
// The group cannot stop for these, since the first follows most power cuts that take a machine. So the member sets its disk
// aside with the mark of unconfirmed.go, which then lists the writes, before Raft or a leader's copy overwrites it.

// maxListedWrites bounds the list in a mark (I7).
const maxListedWrites = 100

// A Write names what an entry changes, in a user's terms.
type Write struct {
	Repo uint32 `json:",omitempty"`
	Name string
}

// LostWrites is what a disk has and its group lacks.
type LostWrites struct {
	Writes []Write
	// More means that there are, or may be, others.
	More bool `json:",omitempty"`
}

// jumpedFrom reports whether the log left a term by a jump. If it left by an election, a sound majority lacked the rest of that term.
func (t Terms) jumpedFrom(term uint64) bool {
	next := slices.IndexFunc(t, func(first entryID) bool { return first.Term > term })
	return next > 0 && t[next-1:next+1].jumpedAfter(term)
}

// lostBy returns the test of whether a group has lost one of this disk's entries, or nil if it has lost none. The operator has
// accepted what a recovery loses.
func (p Progress) lostBy(group Progress) func(entryID) bool {
	isComparable := !p.empty() && len(group.Terms) > 0 && recoveryEpoch(p.Term) == recoveryEpoch(group.Term)
	isForeign, parted := !group.holdsAllOf(p), p.partsFrom(group)
	isLost := func(entry entryID) bool {
		isHeld := group.holds(entry) && (parted == 0 || entry.Term < parted)
		return !isHeld && (isForeign || group.Terms.jumpedFrom(entry.Term))
	}
	hasPassedTail := !group.holds(p.Last) && slices.ContainsFunc(p.Terms, func(first entryID) bool { return group.Terms.jumpedFrom(first.Term) })
	if !isComparable || !isForeign && !hasPassedTail {
		return nil
	}
	return isLost
}

// findLostWrites reads a stopped member's log. It returns nil if the group lacks nothing that a user would miss.
func (m *Member) findLostWrites(own, group Progress) (*LostWrites, error) {
	isLost := own.lostBy(group)
	if isLost == nil {
		return nil, nil
	}
	first, entries, err := readEntries(m.dir)
	if err != nil {
		return nil, fmt.Errorf("looking for writes that the group lacks: %w", err)
	}
	lost := &LostWrites{More: isLost(first)}
	for _, entry := range entries {
		if !isLost(idOf(entry)) {
			continue
		}
		for _, key := range keysWrittenBy(entry) {
			switch write, matters := m.host.NameWrite(m.group, key); {
			case !matters || slices.Contains(lost.Writes, write):
			case len(lost.Writes) == maxListedWrites:
				lost.More = true
			default:
				lost.Writes = append(lost.Writes, write)
			}
		}
	}
	if lost.Writes == nil && !lost.More {
		return nil, nil
	}
	return lost, nil
}

// spareLostWrites sets a copy of a stopped member's disk aside, if it has writes that the group lacks.
func (m *Member) spareLostWrites(own, group Progress) error {
	to := asidePath(m.dir, own.MemberID, own.Last.Index)
	lost, err := m.findLostWrites(own, group)
	if lost == nil || isUnconfirmed(to) {
		return err
	}
	m.log.Warn("setting a copy of this member's data aside, since it has writes that the group lacks", "to", to, "writes", lost.Writes)
	if err := errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(m.dir)), syncTree(to)); err != nil {
		return errors.Join(fmt.Errorf("setting aside writes that the group lacks: %w", err), os.RemoveAll(to))
	}
	return errors.Join(writeChecked(unconfirmedMark(to), lost), syncFolders(to))
}

// markLostWrites is spareLostWrites for a disk that is about to be cleared, which then sets it aside.
func (m *Member) markLostWrites(own, group Progress) error {
	lost, err := m.findLostWrites(own, group)
	if lost == nil {
		return err
	}
	return writeChecked(unconfirmedMark(m.dir), lost)
}

func syncTree(dir string) error {
	return filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error { return errors.Join(err, durable.Sync(path)) })
}

func keysWrittenBy(entry *raftpb.Entry) [][]byte {
	var request pb.InternalRaftRequest
	if entry.GetType() != raftpb.EntryNormal || proto.Unmarshal(entry.GetData(), &request) != nil {
		return nil
	}
	keys := append(keysWrittenIn(request.GetTxn()), request.GetPut().GetKey(), request.GetDeleteRange().GetKey())
	return slices.DeleteFunc(keys, func(key []byte) bool { return slices.Contains([]string{"", barrierKey, planKey}, string(key)) })
}

func keysWrittenIn(txn *pb.TxnRequest) (keys [][]byte) {
	for _, op := range slices.Concat(txn.GetSuccess(), txn.GetFailure()) {
		keys = append(keys, op.GetRequestPut().GetKey(), op.GetRequestDeleteRange().GetKey())
		keys = append(keys, keysWrittenIn(op.GetRequestTxn())...)
	}
	return keys
}

// lastWrite returns when a member's log was last written, by its machine's clock, or zero.
func lastWrite(dir string) (last time.Time) {
	segments, _ := filepath.Glob(filepath.Join(datadir.ToWALDir(dir), "*.wal"))
	if len(segments) > 0 {
		if newest, err := os.Stat(slices.Max(segments)); err == nil {
			last = newest.ModTime()
		}
	}
	return last
}

// LastWrite returns when any of the voters last wrote its log. It is for an operator, who may know of later changes.
func (s Reports) LastWrite() (last time.Time) {
	for _, voter := range s.withLogs() {
		if written := s[voter.Addr].Written; written.After(last) {
			last = written
		}
	}
	return last
}
