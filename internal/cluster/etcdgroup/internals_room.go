package etcdgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/internal/support/space"
)

// Writes that find the disk full.
//
// Another program can fill a disk before its members have stepped out. etcd ends the process if a commit or a snapshot then
// fails, and cannot do either again. So the write itself waits for room. The member is silent meanwhile, and then rejoins.
//
// This assumes that bbolt writes every page by writeAt, that etcd calls UnsafeSave before each commit and under its lock, and
// that it writes a snapshot's file before it touches the log.
var writeAtOf, boltLoggerOf = field[bolt.DB, func([]byte, int64) (int, error)]("ops", "writeAt"), field[bolt.DB, bolt.Logger]("logger")

// boltOf takes a BatchTx that is locked.
func boltOf(tx backend.UnsafeReadWriter) *bolt.DB { return (*hiddenField[*bolt.Tx](tx, "tx")).DB() }

// interceptWrites must be called after interceptLog, and before the server starts.
func (e *engine) interceptWrites() {
	committing := e.Backend().BatchTx()
	committing.Lock()
	defer committing.Unlock()
	*indexerOf(e.EtcdServer) = &patientCommits{ConsistentIndexer: *indexerOf(e.EtcdServer), waiting: e.silenceForRoom}
	*boltLoggerOf(boltOf(committing)) = nil // Each write would make two lines for it to drop. Its errors reach etcd too.
	*storageOf(e.EtcdServer) = patientSnapshots{*storageOf(e.EtcdServer), e.silenceForRoom}
}

func (e *engine) silenceForRoom(err error) {
	e.keeper.silence(fmt.Errorf("%w: %w", errDiskFull, err))
	e.spare.review()
}

// patientCommits goes by the hook before each commit, since etcd opens another database for a copy, and when it defragments.
type patientCommits struct {
	cindex.ConsistentIndexer
	waiting func(error)

	mu   sync.Mutex
	last *bolt.DB
}

func (c *patientCommits) UnsafeSave(tx backend.UnsafeReadWriter) {
	c.ConsistentIndexer.UnsafeSave(tx)
	db := boltOf(tx)
	c.mu.Lock()
	defer c.mu.Unlock()
	if db == c.last {
		return
	}
	c.last = db
	writeAt := *writeAtOf(db)
	*writeAtOf(db) = func(page []byte, offset int64) (int, error) {
		return space.Await(c.waiting, func() (int, error) { return writeAt(page, offset) })
	}
}

type patientSnapshots struct {
	storage.Storage
	waiting func(error)
}

// SaveSnap implements storage.Storage. A write to the log cannot be repeated, but its room is nearly always allocated in advance.
func (s patientSnapshots) SaveSnap(snapshot *raftpb.Snapshot) error {
	outcome, _ := space.Await(s.waiting, func() (outcome, repeatable error) {
		err := s.Storage.SaveSnap(snapshot)
		if failed, ok := errors.AsType[*fs.PathError](err); ok && filepath.Ext(failed.Path) == ".snap" {
			return err, err
		}
		return err, nil
	})
	return outcome
}
