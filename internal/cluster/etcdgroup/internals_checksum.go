package etcdgroup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"coppice.dev/coppice/internal/support/rowset"
)

// Checksums.
//
// etcd has no hook for its database either, so its store is given a wrapper, which adds and verifies the checksums of
// checksum.go. This assumes that the store writes every change with UnsafeSeqPut, looks one up with no end to the
// range, scans them as it is restored, and deletes them only in a compaction. It also assumes that every commit
// saves the applied index by UnsafeSave, and that a member's row is deleted only as the member is listed as removed.
var (
	storeOf   = field[etcdserver.EtcdServer, mvcc.WatchableKV]("kv")
	indexerOf = field[etcdserver.EtcdServer, cindex.ConsistentIndexer]("beHooks", "indexer")
	applierOf = field[etcdserver.EtcdServer, apply.UberApplier]("uberApply")
)

// etcd builds an index of its own as it starts, before its store can be wrapped, and that took most of a start. So the bucket
// that its store knows is an empty one, for which the wrapper reads and writes changesBucket.
var changesBucket = schema.Key

func init() { schema.Key = emptyBucket{changesBucket} }

type emptyBucket struct{ backend.Bucket }

func (emptyBucket) ID() backend.BucketID { return math.MaxUint8 }
func (emptyBucket) Name() []byte         { return []byte("no_changes") }

// interceptDatabase must be called before the server starts.
func interceptDatabase(server *etcdserver.EtcdServer, known *commits) (*checkedStore, error) {
	committing := server.Backend().BatchTx()
	committing.Lock()
	committing.UnsafeCreateBucket(changesBucket)
	*indexerOf(server) = &checkedIndexer{ConsistentIndexer: *indexerOf(server), commits: known}
	committing.Unlock()
	store := &checkedStore{WatchableKV: server.KV(), index: indexOf(server.KV()), damaged: make(signal, 1)}
	*storeOf(server) = store
	*applierOf(server) = server.NewUberApplier() // The first has the store unwrapped.
	return store, store.Restore(server.Backend())
}

// checkedStore wraps each database that etcd gives its store: the member's own, and then any copy from a leader.
type checkedStore struct {
	mvcc.WatchableKV
	// index is the field in which that keeps its own.
	index *storeIndex
	pace  *pacer
	// database is nil during a restore, which cannot end while a transaction is open.
	database atomic.Pointer[checkedBackend]
	// damaged is raised by a read that meets a damaged row.
	damaged signal
}

// Restore implements mvcc.KV. The database has been inspected, so a damaged row is one that has been replaced, or
// else an only voter's. This member drops its history, rather than keep that for a reader to meet.
func (s *checkedStore) Restore(database backend.Backend) error {
	if s.pace == nil {
		s.pace = pacerOf(s.WatchableKV)
	}
	checked := &checkedBackend{Backend: database, damaged: s.damaged, index: indexAdapter{pace: s.pace}}
	checked.index.database = checked
	if err := checked.scan(); err != nil {
		return err
	}
	s.database.Store(nil)
	defer s.database.Store(checked)
	checked.restoring.Store(s.index)
	if err := s.WatchableKV.Restore(checked); err != nil || !checked.scannedDamage {
		return err
	}
	if _, err := s.Compact(traceutil.TODO(), s.Rev()); !errors.Is(err, ErrCompacted) {
		return err
	}
	return nil
}

type checkedBackend struct {
	backend.Backend
	damaged signal
	index   indexAdapter
	// restoring is where the store keeps its index, until a restore has been given this one.
	restoring atomic.Pointer[storeIndex]
	// lastPlace and scannedDamage are what scan found.
	lastPlace     []byte
	scannedDamage bool

	// The lock of the BatchTx guards these. tally is stored whenever it has changed.
	tally   tally
	changed bool
}

// scan builds the index and the tally.
func (b *checkedBackend) scan() error {
	tx := b.Backend.ReadTx()
	tx.RLock()
	defer tx.RUnlock()
	goesOn := func(revision int64) bool {
		places, _ := tx.UnsafeRange(changesBucket, placeOf(revision), []byte{0xff}, 1)
		return len(places) > 0
	}
	end := int64(sort.Search(math.MaxInt, func(revision int) bool { return !goesOn(int64(revision)) }))
	parts, err := readParts(partsBefore(end), func(from, to int64) (part scanned, _ error) {
		var memory []byte
		for place, row := range history(tx, from, to) {
			var c Change
			if err := c.parse(place, row); err != nil {
				return part, err
			}
			if cap(memory) < usualRowBytes {
				memory = make([]byte, 0, min(len(part.rows)+1, digestPageRows)*usualRowBytes)
			}
			indexed := appendRow(memory, c.Key, keyState{c.Revision, c.Number, c.Deleted, c.created, c.version})
			part.rows, memory = append(part.rows, indexed), indexed[len(indexed):]
			part.tally.add(place)
			part.lastPlace, part.hasDamage = place, part.hasDamage || !isSound(place, row)
		}
		return part, nil
	})
	rows := make([][][]byte, len(parts))
	for i, part := range parts {
		rows[i], b.tally, b.scannedDamage = part.rows, b.tally+part.tally, b.scannedDamage || part.hasDamage
		if part.lastPlace != nil {
			b.lastPlace = bytes.Clone(part.lastPlace)
		}
	}
	b.index.rows = rowset.Of(slices.Concat(rows...), readers)
	return err
}

// scanned is what scan has found in one part of the history. Its rows are the index's.
type scanned struct {
	rows      [][]byte
	tally     tally
	lastPlace []byte
	hasDamage bool
}

func (b *checkedBackend) fail() error {
	b.damaged.raise()
	return ErrCorrupt
}

func (b *checkedBackend) ReadTx() backend.ReadTx { return checkedReadTx{b.Backend.ReadTx(), b} }

func (b *checkedBackend) ConcurrentReadTx() backend.ReadTx {
	return checkedReadTx{&lazyReadTx{of: b.Backend}, b}
}

// lazyReadTx is a concurrent transaction that is opened when it is first read. etcd opens one for each ReadTx that is Lengthy,
// which has its own. To open that second would copy the write buffer again, and could wait for what waits for the first.
//
// A later view of the database is as good, since a row never changes, and no compaction starts while the store is being read.
type lazyReadTx struct {
	backend.ReadTx
	of backend.Backend
}

func (tx *lazyReadTx) RLock() {}

func (tx *lazyReadTx) UnsafeRange(bucket backend.Bucket, start, end []byte, limit int64) (keys, values [][]byte) {
	if tx.ReadTx == nil {
		tx.ReadTx = tx.of.ConcurrentReadTx()
	}
	return tx.ReadTx.UnsafeRange(bucket, start, end, limit)
}

func (tx *lazyReadTx) RUnlock() {
	if tx.ReadTx != nil {
		tx.ReadTx.RUnlock()
	}
}

func (b *checkedBackend) BatchTx() backend.BatchTx { return checkedBatchTx{b.Backend.BatchTx(), b} }

// lookUp returns the change at a place, or else a stand-in for it, since etcd can take no error here. A stand-in has no
// key, by which readers know it.
func (b *checkedBackend) lookUp(tx backend.UnsafeReader, place []byte) (places, changes [][]byte) {
	places, rows := tx.UnsafeRange(changesBucket, place, nil, 0)
	if len(rows) == 1 && isSound(place, rows[0]) {
		rows[0] = rows[0][:len(rows[0])-trailerBytes]
		return places, rows
	}
	b.damaged.raise()
	standIn, _ := proto.Marshal(&mvccpb.KeyValue{ModRevision: mvcc.BytesToRev(place).Main}) // A number cannot fail to encode.
	return [][]byte{place}, [][]byte{standIn}
}

func isStandIn(kv *mvccpb.KeyValue) bool { return len(kv.Key) == 0 }

func isChanges(bucket backend.Bucket) bool { return bucket.ID() == schema.Key.ID() }

type checkedReadTx struct {
	backend.ReadTx
	of *checkedBackend
}

func (tx checkedReadTx) UnsafeRange(bucket backend.Bucket, start, end []byte, limit int64) (keys, values [][]byte) {
	switch {
	case !isChanges(bucket):
		return tx.ReadTx.UnsafeRange(bucket, storedKey(start), end, limit)
	case end == nil:
		return tx.of.lookUp(tx.ReadTx, start)
	}
	if index := tx.of.restoring.Load(); index != nil {
		// A restore is about to fill an index of etcd's own. It is shown one empty change, from which to take its revision.
		*index = &tx.of.index
		tx.of.restoring.Store(nil)
		if tx.of.lastPlace != nil {
			return [][]byte{tx.of.lastPlace}, [][]byte{nil}
		}
	}
	return tx.ReadTx.UnsafeRange(changesBucket, start, end, limit)
}

type checkedBatchTx struct {
	backend.BatchTx
	of *checkedBackend
}

func (tx checkedBatchTx) UnsafeRange(bucket backend.Bucket, start, end []byte, limit int64) (keys, values [][]byte) {
	switch {
	case !isChanges(bucket):
		return tx.BatchTx.UnsafeRange(bucket, start, end, limit)
	case end == nil:
		return tx.of.lookUp(tx.BatchTx, start)
	}
	places := tx.of.index.nextDropped(int(limit)) // This is a compaction, which needs no more than the places.
	return places, make([][]byte, len(places))
}

func (tx checkedBatchTx) UnsafeSeqPut(bucket backend.Bucket, place, value []byte) {
	if isChanges(bucket) {
		var change Change
		_ = change.parse(place, value) // etcd has just encoded it.
		tx.of.addChange(place, change.Key, slices.Clip(value))
	} else {
		tx.BatchTx.UnsafeSeqPut(bucket, place, value)
	}
}

// addChange stores a change to a key, and appends its checksums. The BatchTx must be locked.
func (b *checkedBackend) addChange(place, key, change []byte) {
	b.tally.add(place)
	b.changed = true
	b.Backend.BatchTx().UnsafeSeqPut(changesBucket, place, withChecksums(place, key, change))
}

func (tx checkedBatchTx) UnsafeDelete(bucket backend.Bucket, place []byte) {
	if isChanges(bucket) {
		tx.of.tally.remove(place)
		bucket, tx.of.changed = changesBucket, true
	}
	tx.BatchTx.UnsafeDelete(bucket, place)
}

func (tx checkedBatchTx) UnsafePut(bucket backend.Bucket, key, value []byte) {
	tx.BatchTx.UnsafePut(bucket, storedKey(key), value)
}

var tallyKey, compactionKey = []byte("tally_of_changes"), []byte("compaction")

// storedKey renames etcd's note of the compaction that it last began. etcd would resume that as it starts, before the wrapper
// is there to tally what is deleted. Now only the wrapper's restore finds the note.
func storedKey(key []byte) []byte {
	if bytes.Equal(key, schema.ScheduledCompactKeyName) {
		return compactionKey
	}
	return key
}

// Unlock stores the tally.
func (tx checkedBatchTx) Unlock() {
	if tx.of.changed {
		tx.BatchTx.UnsafePut(schema.Meta, tallyKey, tx.of.tally.encode())
		tx.of.changed = false
	}
	tx.BatchTx.Unlock()
}

// checkedIndexer stores a checksum of the index of the last entry applied, up to which etcd skips every entry, and of
// who the members were then. It also stores the Terms and Openings of the entries that are committed.
type checkedIndexer struct {
	cindex.ConsistentIndexer
	commits *commits

	// members has the keys of the members that a database should hold. For a moment after a restore, two databases commit.
	mu       sync.Mutex
	database backend.UnsafeReadWriter
	members  map[string]bool
}

var appliedChecksumKey, termsKey, openingsKey = []byte("checksum_of_applied"), []byte("first_entries_of_terms"), []byte("openings_of_terms")

func (c *checkedIndexer) UnsafeSave(tx backend.UnsafeReadWriter) {
	c.ConsistentIndexer.UnsafeSave(indexWriter{tx, c.tallyMembers(tx)})
	if terms, _ := c.commits.get(); len(terms) > 0 {
		tx.UnsafePut(schema.Meta, termsKey, terms.encode())
	}
	if openings := c.commits.opened(); len(openings) > 0 {
		tx.UnsafePut(schema.Meta, openingsKey, openings.encode())
	}
}

// tallyMembers counts a member from when its row is first seen until it is listed as removed. To count the rows that are
// found now would vouch for a damaged page.
func (c *checkedIndexer) tallyMembers(database backend.UnsafeReadWriter) (memberKeys tally) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.database != database {
		c.database, c.members = database, map[string]bool{}
	}
	_ = database.UnsafeForEach(schema.Members, func(key, _ []byte) error { // It fails only if this does.
		c.members[string(key)] = true
		return nil
	})
	for key := range c.members {
		if removed, _ := database.UnsafeRange(schema.MembersRemoved, []byte(key), nil, 0); len(removed) > 0 {
			delete(c.members, key)
		} else {
			memberKeys.add([]byte(key))
		}
	}
	return memberKeys
}

type indexWriter struct {
	backend.UnsafeReadWriter
	memberKeys tally
}

func (tx indexWriter) UnsafePut(bucket backend.Bucket, key, value []byte) {
	tx.UnsafeReadWriter.UnsafePut(bucket, key, value)
	if bytes.Equal(key, schema.MetaConsistentIndexKeyName) {
		tx.UnsafeReadWriter.UnsafePut(bucket, appliedChecksumKey, checksumOfApplied(binary.BigEndian.Uint64(value), tx.memberKeys))
	}
}

// checksumOfApplied is empty for zero, which etcd does not store.
func checksumOfApplied(index uint64, memberKeys tally) []byte {
	if index == 0 {
		return nil
	}
	return appendChecksum(nil, memberKeys.encode(), binary.BigEndian.AppendUint64(nil, index))
}
