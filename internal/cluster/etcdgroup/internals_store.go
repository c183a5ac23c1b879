package etcdgroup

import (
	"bytes"
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// The store, without etcd's request path.
//
// etcd's Range traces each request, counts every key in the range whatever the limit, and cannot read several
// keys in one transaction. Its watch catches up on any amount of history at once, under a lock that every write needs.

// ReadMode says how long a ReadTx will be open.
type ReadMode = mvcc.ReadTxMode

const (
	// Brief holds up the member's writes while it lasts.
	Brief = mvcc.SharedBufReadTxMode
	// Lengthy does not, and pays for that by copying the write buffer.
	Lengthy = mvcc.ConcurrentReadTxMode
)

// RangeOptions has the revision to read at (Rev), the most keys to return (Limit), and whether to leave out
// their values (FastKeysOnly).
type RangeOptions = mvcc.RangeOptions

// ReadTx is a read of this member's own copy, which is stale unless it follows ReadIndex or a confirmed Leadership.
// No compaction starts while it is open.
type ReadTx struct {
	txn   mvcc.TxnRead
	index *indexAdapter
	// rows is the database, at the transaction's revision or later. A Brief one's is etcd's shared view, which txn has locked.
	rows backend.ReadTx
	mode ReadMode
}

// Read opens a transaction, which the caller must End. See KeepOpen.
func (s *Server) Read(mode ReadMode) ReadTx {
	return s.e.store.open(mode)
}

// open takes the index second, since a restore replaces that only while no transaction is open.
func (s *checkedStore) open(mode ReadMode) ReadTx {
	tx := ReadTx{txn: s.WatchableKV.Read(mode, untraced), mode: mode}
	tx.index = (*s.index).(*indexAdapter)
	if mode == Brief {
		tx.rows = tx.index.database.Backend.ReadTx()
	} else {
		tx.rows = &lazyReadTx{of: tx.index.database.Backend}
	}
	return tx
}

// untraced takes no notes, so all may share it.
var untraced = traceutil.TODO()

func init() { *hiddenField[bool](untraced, "stepDisabled") = true }

// Write implements mvcc.KV.
func (s *checkedStore) Write(*traceutil.Trace) mvcc.TxnWrite { return s.WatchableKV.Write(untraced) }

// Read implements mvcc.KV. It assumes that etcd reads briefly only to decide a write's conditions.
func (s *checkedStore) Read(mode ReadMode, _ *traceutil.Trace) mvcc.TxnRead {
	txn := s.WatchableKV.Read(mode, untraced)
	if mode == Brief {
		return &withoutValues{TxnRead: txn, index: *s.index}
	}
	return txn
}

// withoutValues reads the index alone. etcd would fetch and copy a key's value to compare its revision.
// It assumes that etcd is done with the answer for one condition before it asks about the next.
type withoutValues struct {
	mvcc.TxnRead
	index storeIndex

	answer mvcc.RangeResult
	found  [1]*mvccpb.KeyValue
	key    mvccpb.KeyValue
}

func (tx *withoutValues) Range(ctx context.Context, key, end []byte, options RangeOptions) (*mvcc.RangeResult, error) {
	options.FastKeysOnly = string(key) != planKey // A log that format 0 left may compare that value.
	if end != nil || options != (RangeOptions{FastKeysOnly: true}) {
		return tx.TxnRead.Range(ctx, key, end, options)
	}
	tx.answer = mvcc.RangeResult{Rev: tx.Rev()}
	if modified, created, version, absent := tx.index.Get(key, tx.Rev()); absent == nil {
		tx.key.Key, tx.key.ModRevision, tx.key.CreateRevision, tx.key.Version = key, modified.Main, created.Main, version
		tx.found[0], tx.answer.KVs, tx.answer.Count = &tx.key, tx.found[:], 1
	}
	return &tx.answer, nil
}

// End closes the transaction.
func (tx ReadTx) End() {
	if tx.mode == Lengthy {
		tx.rows.RUnlock()
	}
	tx.txn.End()
}

// Revision returns the latest revision that the transaction can see.
func (tx ReadTx) Revision() int64 { return tx.txn.Rev() }

// check takes a revision of zero for the latest. If it fails it returns zero, at which the index has no key.
func (tx ReadTx) check(revision int64) (int64, error) {
	switch latest := tx.txn.Rev(); {
	case revision <= 0:
		return latest, nil
	case revision > latest:
		return 0, ErrFutureRevision
	case revision < tx.txn.FirstRev():
		return 0, ErrCompacted
	}
	return revision, nil
}

// Modified returns the revision that had last written a key at some revision, or zero if it was absent. It allocates nothing.
func (tx ReadTx) Modified(key []byte, revision int64) (int64, error) {
	revision, err := tx.check(revision)
	if s, found := tx.index.find(key, revision); found {
		return s.revision, nil
	}
	return 0, err
}

// Get is Modified, and also returns the value.
func (tx ReadTx) Get(key []byte, revision int64) (value []byte, modified int64, _ error) {
	revision, err := tx.check(revision)
	s, found := tx.index.find(key, revision)
	if !found {
		return nil, 0, err
	}
	c, err := tx.change(s)
	return bytes.Clone(c.Value), c.Revision, err
}

// change returns the one that left a key in some state.
func (tx ReadTx) change(s keyState) (c Change, _ error) {
	place := s.appendPlace(make([]byte, 0, placeBytes))
	_, rows := tx.rows.UnsafeRange(changesBucket, place, nil, 0)
	if len(rows) != 1 || !isSound(place, rows[0]) || c.parse(place, rows[0]) != nil {
		return Change{}, tx.index.database.fail()
	}
	return c, nil
}

// KeyValue is a key, with the revision that last wrote it.
type KeyValue struct {
	Key, Value  []byte
	ModRevision int64
}

// Range returns the keys from start up to end. A nil end asks for start alone, and an empty one for all after it too.
func (tx ReadTx) Range(start, end []byte, options RangeOptions) (found []KeyValue, _ error) {
	revision, err := tx.check(options.Rev)
	if err != nil {
		return nil, err
	}
	var states []keyState
	tx.index.visit(start, end, revision, int(options.Limit), false, func(name []byte, s keyState) {
		kv := KeyValue{Key: start, ModRevision: s.revision}
		if name != nil {
			kv.Key = keyOf(name)
		}
		if found = append(found, kv); !options.FastKeysOnly {
			states = append(states, s)
		}
	})
	for i, s := range states { // The index is no longer locked.
		c, err := tx.change(s)
		if err != nil {
			return nil, err
		}
		found[i].Value = bytes.Clone(c.Value)
	}
	return found, nil
}

// Change is one write in a group's history. Its bytes are etcd's, and last only as long as the visit.
type Change struct {
	// Number counts from zero within the revision.
	Revision, Number int64
	Key, Value       []byte
	Deleted          bool
	// created is the revision that created the key, and version counts its writes since.
	created, version int64
}

// Changes visits, in order, the changes after revision since and up to until, and stops at visit's first error.
// The transaction must be Lengthy, and must have reached until.
//
// This assumes that etcd stores each change as an mvccpb.KeyValue under its revision, so that they are one
// sequential read, and that any which it returns twice come after all the rest.
func (s *Server) Changes(tx ReadTx, since, until int64, visit func(Change) error) error {
	database := s.e.store.database.Load()
	switch {
	case database == nil: // A restore waits for the transaction.
		return ErrRestoring
	case since < tx.txn.FirstRev():
		return ErrCompacted
	}
	// A damaged place can end the range early. So that goes on to the next revision, or else has no end.
	end, last := placeOf(until+2), until+1
	if until == tx.Revision() {
		end, last = []byte{0xff}, until
	}
	places, stored := tx.rows.UnsafeRange(changesBucket, placeOf(since+1), end, 0)

	c := Change{Revision: max(since, 1)} // Every revision but the first has a change.
	for i, place := range places {
		if !isSound(place, stored[i]) {
			return database.fail()
		}
		// What etcd has just committed can come twice, from its database and then from its buffer.
		if i > 0 && bytes.Compare(place, places[i-1]) <= 0 {
			break
		}
		previous := c
		if c.parse(place, stored[i]) != nil || !c.follows(previous) {
			return database.fail()
		}
		if c.Revision > until {
			break
		}
		if err := visit(c); err != nil {
			return err
		}
	}
	if c.Revision < last {
		return database.fail()
	}
	return nil
}

func (c *Change) follows(previous Change) bool {
	return c.Revision == previous.Revision+1 && c.Number == 0 || c.Revision == previous.Revision && c.Number == previous.Number+1
}

// The fields of an mvccpb.KeyValue.
const keyField, createdField, modifiedField, versionField, valueField = 1, 2, 3, 4, 5

// parse reads an mvccpb.KeyValue without copying, since most changes are of no interest to the reader.
func (c *Change) parse(place, stored []byte) error {
	at := mvcc.BytesToRev(place)
	*c = Change{Revision: at.Main, Number: at.Sub, Deleted: mvcc.IsTombstone(place)}
	in := fields{rest: stored}
	for in.next() {
		switch in.number {
		case keyField:
			c.Key = in.bytes
		case valueField:
			c.Value = in.bytes
		case createdField:
			c.created = int64(in.varint)
		case versionField:
			c.version = int64(in.varint)
		}
	}
	if len(in.rest) > 0 {
		return ErrCorrupt
	}
	return nil
}

// Defragment gives the database's free pages back to the disk. The member votes meanwhile, but applies nothing, and
// every ReadTx waits. etcd's own Defragment would also block Size, and with it the member's reports.
func (s *Server) Defragment() error {
	// It first writes a copy, and meanwhile no member of this node must find the disk full.
	used, _ := s.Size()
	if err := s.host.checkFree(minFreeBytes + uint64(used)); err != nil {
		return fmt.Errorf("to shrink its database takes %d MiB of room: %w", used>>20, err)
	}
	return s.e.Backend().Defrag()
}
