package etcdgroup

// Transcribing a stopped member, for a migration. This assumes what internals_checksum.go does of the database, and that
// each entry of the log that is no change of membership is empty or an InternalRaftRequest.

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"coppice.dev/coppice/internal/support/durable"
)

// transcribedBytesPerCommit bounds the memory that a transcription takes (I7).
const transcribedBytesPerCommit = 16 << 20

// ErrHasChecksums means that a member needs no transcription.
var ErrHasChecksums = errors.New("the database has checksums already")

// A Conversion returns the new form of a key's value. It must give every member the same result.
type Conversion func(key, value []byte) ([]byte, error)

// Transcribe copies a stopped member to a new folder. It converts every value, in the log and at each revision of the
// database, so the member's place in Raft does not change. The database must have no checksums, and gains them.
func Transcribe(from, to string, convert Conversion) error {
	if err := os.MkdirAll(datadir.ToSnapDir(to), 0o700); err != nil || !wal.Exist(datadir.ToWALDir(from)) {
		return err
	}
	return withoutFaults(func() error {
		if err := finishCopy(from); err != nil {
			return err
		}
		if err := convert.database(datadir.ToBackendFileName(from), datadir.ToBackendFileName(to)); err != nil {
			return err
		}
		if isUnproven(from) {
			if err := markUnproven(to); err != nil {
				return err
			}
		}
		return errors.Join(
			copyLog(from, datadir.ToWALDir(to), convert.entries),
			linkSnapshots(datadir.ToSnapDir(from), datadir.ToSnapDir(to)),
			syncFolders(datadir.ToSnapDir(to)),
		)
	})
}

// linkSnapshots keeps the files that describe Raft's snapshots, which hold no values.
func linkSnapshots(from, to string) error {
	entries, err := os.ReadDir(from)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if name := entry.Name(); filepath.Ext(name) == ".snap" {
			err = errors.Join(err, os.Link(filepath.Join(from, name), filepath.Join(to, name)))
		}
	}
	return err
}

func (convert Conversion) entries(entries []*raftpb.Entry) (_ []*raftpb.Entry, err error) {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0 {
			continue
		}
		var request pb.InternalRaftRequest
		if err := cmp.Or(proto.Unmarshal(entry.Data, &request), convert.put(request.GetPut()), convert.txn(request.GetTxn())); err != nil {
			return nil, err
		}
		if entry.Data, err = proto.Marshal(&request); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

func (convert Conversion) put(put *pb.PutRequest) (err error) {
	if put != nil {
		put.Value, err = convert(put.Key, put.Value)
	}
	return err
}

func (convert Conversion) txn(txn *pb.TxnRequest) (err error) {
	for _, op := range slices.Concat(txn.GetSuccess(), txn.GetFailure()) {
		err = cmp.Or(err, convert.put(op.GetRequestPut()), convert.txn(op.GetRequestTxn()))
	}
	return err
}

func (convert Conversion) database(from, to string) error {
	if info, err := os.Stat(from); errors.Is(err, os.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil
	}
	old, err := bolt.Open(from, 0, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return err
	}
	defer old.Close()
	if file, err := os.Open(from); err == nil { // bbolt maps the file with read-ahead off.
		_, _ = io.Copy(io.Discard, file)
		file.Close()
	}
	fresh, err := bolt.Open(to, 0o600, &bolt.Options{NoSync: true, NoFreelistSync: true})
	if err != nil {
		return err
	}
	t := &transcript{convert: convert, db: fresh, found: contents{Progress: new(Progress)}}
	err = old.View(func(tx *bolt.Tx) error {
		if meta := tx.Bucket(schema.Meta.Name()); meta != nil && meta.Get(appliedChecksumKey) != nil {
			return ErrHasChecksums
		}
		return tx.ForEach(t.copyBucket)
	})
	return cmp.Or(err, fresh.Update(t.addChecksums), fresh.Close(), durable.Sync(to))
}

// transcript is a database that is being written.
type transcript struct {
	convert Conversion
	db      *bolt.DB
	found   contents
}

func (t *transcript) copyBucket(name []byte, from *bolt.Bucket) error {
	rows := from.Cursor()
	key, value := rows.First()
	copySome := func(tx *bolt.Tx) error {
		to, err := tx.CreateBucketIfNotExists(name)
		if err != nil {
			return err
		}
		to.FillPercent = 0.9
		for size := 0; key != nil && size < transcribedBytesPerCommit; key, value = rows.Next() {
			if bytes.Equal(name, changesBucket.Name()) {
				if value, err = t.change(key, value); err != nil {
					return err
				}
			}
			size += len(key) + len(value)
			if err := errors.Join(t.found.readRow(name, storedKey(key), value), to.Put(storedKey(key), value)); err != nil {
				return err
			}
		}
		return nil
	}
	for {
		if err := t.db.Update(copySome); err != nil || key == nil {
			return err
		}
	}
}

func (t *transcript) change(place, row []byte) (_ []byte, err error) {
	var change mvccpb.KeyValue
	if err := proto.Unmarshal(row, &change); err != nil {
		return nil, err
	}
	if change.Value, err = t.convert(change.Key, change.Value); err != nil {
		return nil, err
	}
	row, err = proto.Marshal(&change)
	return withChecksums(place, change.Key, row), err
}

func (t *transcript) addChecksums(tx *bolt.Tx) error {
	meta, err := tx.CreateBucketIfNotExists(schema.Meta.Name())
	if err != nil {
		return err
	}
	return errors.Join(
		meta.Put(tallyKey, t.found.tally.encode()),
		meta.Put(appliedChecksumKey, checksumOfApplied(t.found.Applied, t.found.memberKeys)),
	)
}
