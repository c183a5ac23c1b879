package etcdgroup

import (
	"errors"
	"fmt"
	"os"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// The log of a stopped member.
//
// A member must know what its disk holds before it starts, and etcd can say only once it has started and voted.
// This assumes that a forced new cluster keeps the term and the committed entries that it finds in the log.

// etcd's default is 64 MiB, and a node may have many members. It is exported "so that tests can" set it.
func init() { wal.SegmentSizeBytes = walSegmentBytes }

func lastSnapshot(dir string) (*walpb.Snapshot, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(dir))
	if err != nil || len(snapshots) == 0 {
		return &walpb.Snapshot{}, err
	}
	return snapshots[len(snapshots)-1], nil
}

func (p *Progress) readLog(dir string) error {
	snapshot, err := lastSnapshot(dir)
	if err != nil {
		return fmt.Errorf("reading the log: %w", err)
	}
	log, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(dir), snapshot)
	if err != nil {
		return fmt.Errorf("opening the log: %w", err)
	}
	defer log.Close()
	header, state, entries, err := log.ReadAll()
	var owner pb.Metadata
	if err = errors.Join(err, proto.Unmarshal(header, &owner)); err != nil {
		return fmt.Errorf("reading the log: %w", err)
	}
	p.MemberID, p.Term, p.RecoveryEpoch = owner.GetNodeID(), state.GetTerm(), recoveryEpoch(state.GetTerm())
	p.Removal = lastChangeIn(entries) // It is for the database to say whether that removed this member.
	p.Last, p.LastChange = entryID{snapshot.GetTerm(), snapshot.GetIndex()}, max(snapshot.GetIndex(), p.Removal.Index)
	if len(entries) > 0 {
		last := entries[len(entries)-1]
		p.Last = entryID{last.GetTerm(), last.GetIndex()}
	}
	if state.GetCommit() > p.Last.Index {
		return errors.New("the log ends before its last commit")
	}
	previous := entryID{snapshot.GetTerm(), snapshot.GetIndex()}
	p.first, p.Committed, p.Terms = previous, previous, Terms{}.With(previous)
	for _, entry := range entries {
		p.Terms, p.Openings = p.Terms.With(idOf(entry)), p.Openings.following(previous, entry)
		if entry.GetIndex() <= state.GetCommit() {
			p.Committed = idOf(entry)
		} else if hasSideloads(entry) {
			p.doubtful = append(p.doubtful, doubtfulEntry{entry, previous})
		}
		previous = idOf(entry)
	}
	return nil
}

// readEntries returns the entry of a stopped member's last snapshot, and those after it.
func readEntries(dir string) (first entryID, _ []*raftpb.Entry, _ error) {
	snapshot, err := lastSnapshot(dir)
	if err != nil {
		return entryID{}, nil, err
	}
	log, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(dir), snapshot)
	if err != nil {
		return entryID{}, nil, err
	}
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	return entryID{snapshot.GetTerm(), snapshot.GetIndex()}, entries, err
}

// lastChangeIn returns the last change of membership among some entries, or zero.
func lastChangeIn(entries []*raftpb.Entry) (change entryID) {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			change = entryID{entry.GetTerm(), entry.GetIndex()}
		}
	}
	return change
}

// editLog opens a stopped member's log, and gives it to edit with what it holds after its last snapshot.
func editLog(dir string, edit func(*wal.WAL, *raftpb.HardState, []*raftpb.Entry) error) error {
	snapshot, err := lastSnapshot(dir)
	if err != nil {
		return err
	}
	wal.Repair(zap.NewNop(), datadir.ToWALDir(dir)) // A crash may have torn the last write.
	blockSpares(dir)
	log, err := wal.Open(zap.NewNop(), datadir.ToWALDir(dir), snapshot)
	if err != nil {
		return errors.Join(fmt.Errorf("opening the log: %w", err), removeSpares(dir))
	}
	defer log.Close()
	supplySpares(dir, log, func(bool) bool { return false })
	_, state, entries, err := log.ReadAll()
	if err != nil {
		return fmt.Errorf("reading the log: %w", err)
	}
	return edit(log, state, entries)
}

// copyLog writes a new log in the folder to, with whatever edit makes of a stopped member's entries.
func copyLog(dir, to string, edit func([]*raftpb.Entry) ([]*raftpb.Entry, error)) error {
	snapshot, err := lastSnapshot(dir)
	if err != nil {
		return err
	}
	old, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(dir), snapshot)
	if err != nil {
		return err
	}
	defer old.Close()
	header, state, entries, err := old.ReadAll()
	if err == nil {
		entries, err = edit(entries)
	}
	if err != nil {
		return err
	}
	log, err := wal.Create(zap.NewNop(), to, header)
	if err != nil {
		return err
	}
	if snapshot.GetIndex() > 0 {
		err = log.SaveSnapshot(snapshot)
	}
	return errors.Join(err, log.Save(state, entries), log.Close())
}

// truncateLog drops a stopped member's entries from an index on. etcd's log can only be overwritten, so this replaces it by a copy.
func truncateLog(dir string, from uint64) error {
	log := datadir.ToWALDir(dir)
	if err := finishCut(dir); err != nil {
		return err
	}
	err := copyLog(dir, log+".cut", func(entries []*raftpb.Entry) ([]*raftpb.Entry, error) {
		return slices.DeleteFunc(entries, func(e *raftpb.Entry) bool { return e.GetIndex() >= from }), nil
	})
	if err == nil {
		err = os.Rename(log, log+".uncut")
	}
	return errors.Join(err, finishCut(dir))
}

func isMidCut(dir string) bool {
	log := datadir.ToWALDir(dir)
	return !wal.Exist(log) && wal.Exist(log+".cut")
}

// finishCut completes a cut that has set the old log aside, and undoes any other.
func finishCut(dir string) error {
	log := datadir.ToWALDir(dir)
	if isMidCut(dir) {
		if err := errors.Join(os.Rename(log+".cut", log), syncFolders(log)); err != nil {
			return err
		}
	}
	return errors.Join(os.RemoveAll(log+".cut"), os.RemoveAll(log+".uncut"))
}

// noteCommitted has a stopped member's log say that an entry is committed, if it holds that entry. Two logs that
// share an entry share all before it.
func noteCommitted(dir string, committed entryID) error {
	return editLog(dir, func(log *wal.WAL, state *raftpb.HardState, entries []*raftpb.Entry) error {
		isIt := func(entry *raftpb.Entry) bool { return entryID{entry.GetTerm(), entry.GetIndex()} == committed }
		if state.GetCommit() >= committed.Index || !slices.ContainsFunc(entries, isIt) {
			return nil
		}
		state.Commit = &committed.Index
		return log.Save(state, nil)
	})
}

// raiseTerm moves a stopped member on to a later term, in which it has not voted.
func raiseTerm(dir string, term uint64) error {
	return editLog(dir, func(log *wal.WAL, state *raftpb.HardState, _ []*raftpb.Entry) error {
		return log.Save(&raftpb.HardState{Term: &term, Commit: new(state.GetCommit())}, nil)
	})
}

// beginRecoveryEpoch marks all of a stopped member's log as committed, in a new recovery epoch. etcd would drop the
// entries that this member never heard were committed, and those may have been acknowledged.
//
// If the database is ahead of the log, the log begins again at a snapshot of the database. To fill the gap with empty
// entries would not do, since newcomers would be sent those in place of the writes.
func beginRecoveryEpoch(dir string, lineage Lineage) error {
	var p Progress
	if err := errors.Join(p.readLog(dir), p.readDatabase(dir)); err != nil {
		return err
	}
	if lineage.epoch() <= p.RecoveryEpoch {
		return errors.New("another recovery came first")
	}
	return editLog(dir, func(log *wal.WAL, _ *raftpb.HardState, _ []*raftpb.Entry) error {
		if p.Applied > p.Last.Index {
			var members raftpb.ConfState // etcd reads it only for whom to remove.
			for _, member := range p.Members {
				members.Voters = append(members.Voters, member.ID)
			}
			p.Last = entryID{p.Term, p.Applied}
			if err := log.SaveSnapshot(&walpb.Snapshot{Term: &p.Last.Term, Index: &p.Last.Index, ConfState: &members}); err != nil {
				return fmt.Errorf("cutting the log: %w", err)
			}
		}
		if err := lineage.store(dir); err != nil {
			return fmt.Errorf("recording the recovery: %w", err)
		}
		return log.Save(&raftpb.HardState{Term: new(lineage.epoch() << electionBits), Commit: &p.Last.Index}, nil)
	})
}
