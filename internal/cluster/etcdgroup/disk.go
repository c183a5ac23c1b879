package etcdgroup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// minFreeBytes is the room below which a member steps out. etcd ends the process if a write fails.
const minFreeBytes = 3 * walSegmentBytes

var errDiskFull = errors.New("the disk is full")

// Progress is how far a member has got. Seat is zero for a member with no usable disk.
type Progress struct {
	Seat uint64
	Term uint64
	Last position
	Membership
}

// Membership is a group's seats as of entry Applied, in the history of one era.
type Membership struct {
	RecoveryEpoch, Applied uint64
	Seats                  Seats
}

// latest returns whichever of two memberships is the later. Before any entry, one with seats is.
func latest(a, b Membership) Membership {
	if cmp.Or(cmp.Compare(a.RecoveryEpoch, b.RecoveryEpoch), cmp.Compare(a.Applied, b.Applied), cmp.Compare(len(a.Seats), len(b.Seats))) < 0 {
		return b
	}
	return a
}

func (p Progress) empty() bool { return p.Seat == 0 }

// inspect reads all of a stopped member's files. An error means that they cannot be trusted.
func inspect(dir string) (p Progress, err error) {
	if !wal.Exist(datadir.ToWALDir(dir)) {
		return Progress{}, nil
	}
	// The database is mapped into memory and has no checksums, so damage can show as a fault.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			p, err = Progress{}, fmt.Errorf("%v", cause)
		}
	}()
	if err := errors.Join(finishCopy(dir), p.readLog(dir), p.readDatabase(dir)); err != nil {
		return Progress{}, err
	}
	switch {
	case p.Last.Index == 0:
		return Progress{}, nil
	case p.Applied > 0 && len(p.Seats) == 0:
		// Raft would start with no voters, and end the process at the next change of membership.
		return Progress{}, errors.New("the database has applied entries, but names no members")
	case p.Applied > p.Last.Index:
		// etcd applies an entry that others have committed without waiting to log it, so a crash
		// can do this. The entries are safe in the database, and etcd skips them when they return.
		p.Applied = p.Last.Index
	}
	return p, nil
}

// finishCopy puts in place a copy from the leader that the log has accepted. etcd renames it over the
// database without syncing the folder, and stamps the old database with the copy's index as it closes
// it. So a power loss can bring back the old one, which etcd would take to be up to date.
func finishCopy(dir string) error {
	snapshot, err := lastSnapshot(dir)
	if err != nil {
		return fmt.Errorf("finding the last copy: %w", err)
	}
	received := filepath.Join(datadir.ToSnapDir(dir), fmt.Sprintf("%016x.snap.db", snapshot.GetIndex()))
	if err := os.Rename(received, datadir.ToBackendFileName(dir)); !errors.Is(err, os.ErrNotExist) {
		return cmp.Or(err, syncFolders(datadir.ToSnapDir(dir)))
	}
	return nil
}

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
	p.Seat, p.Term, p.RecoveryEpoch = owner.GetNodeID(), state.GetTerm(), RecoveryEpoch(state.GetTerm())
	p.Last = position{snapshot.GetTerm(), snapshot.GetIndex()}
	if len(entries) > 0 {
		last := entries[len(entries)-1]
		p.Last = position{last.GetTerm(), last.GetIndex()}
	}
	if state.GetCommit() > p.Last.Index {
		return errors.New("the log ends before its last commit")
	}
	return nil
}

func (p *Progress) readDatabase(dir string) error {
	db, err := bolt.Open(datadir.ToBackendFileName(dir), 0, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return fmt.Errorf("opening the database: %w", err)
	}
	defer db.Close()
	return db.View(func(tx *bolt.Tx) error {
		return tx.ForEach(func(name []byte, bucket *bolt.Bucket) error {
			var previous []byte
			return bucket.ForEach(func(key, value []byte) error {
				// A search goes through the inner pages, which a scan hardly reads.
				if bytes.Compare(previous, key) >= 0 || !bytes.Equal(bucket.Get(key), value) {
					return errors.New("the database is out of order")
				}
				previous = key
				return p.readRow(name, key, value)
			})
		})
	})
}

func (p *Progress) readRow(bucket, key, value []byte) error {
	switch {
	case bytes.Equal(bucket, schema.Key.Name()):
		return proto.Unmarshal(value, &mvccpb.KeyValue{})
	case bytes.Equal(bucket, schema.Meta.Name()) && bytes.Equal(key, schema.MetaConsistentIndexKeyName):
		p.Applied = binary.BigEndian.Uint64(value)
	case bytes.Equal(bucket, schema.Members.Name()):
		var member membership.Member
		if err := json.Unmarshal(value, &member); err != nil {
			return err
		}
		p.Seats = append(p.Seats, seatsOf([]*membership.Member{&member})...)
		slices.SortFunc(p.Seats, func(a, b Seat) int { return cmp.Compare(a.ID, b.ID) })
	}
	return nil
}

// A disk is marked unproven from each start until the member has been seen to match another. If the
// mark is still there at the next start, the disk may be what stopped it, so the member takes a
// fresh copy when that is safe. This ends a crash loop over damage that inspect cannot see.
func unprovenMark(dir string) string { return filepath.Join(dir, "unproven") }

func markUnproven(dir string) error {
	return errors.Join(
		os.MkdirAll(datadir.ToMemberDir(dir), 0o700),
		os.WriteFile(unprovenMark(dir), nil, 0o600),
		syncFolders(dir),
	)
}

// syncFolders makes the path from the node's folder to a member's durable. etcd does the rest.
func syncFolders(dir string) error {
	for range 3 {
		folder, err := os.Open(dir)
		if err != nil {
			return err
		}
		if err := errors.Join(folder.Sync(), folder.Close()); err != nil {
			return err
		}
		dir = filepath.Dir(dir)
	}
	return nil
}

func isUnproven(dir string) bool {
	_, err := os.Stat(unprovenMark(dir))
	return err == nil
}

func checkRoom(dir string) error {
	var fs syscall.Statfs_t
	if err := syscall.Statfs(dir, &fs); err != nil {
		return fmt.Errorf("measuring free space: %w", err)
	}
	if fs.Bavail*uint64(fs.Bsize) < minFreeBytes {
		return errDiskFull
	}
	return nil
}
