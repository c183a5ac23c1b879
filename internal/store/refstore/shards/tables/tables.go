// Package tables is what one member of a shard derives from the shard's entries, and keeps in a Pebble of its own: the owners
// of refs, the census of packs, and the table of commits (commits.go).
//
// Every change is one batch that includes the Cursor, so whatever survives a crash is the tables as of some earlier cursor.
// That is why nothing here is logged or synced. Package replica brings the tables up to date from the shard's log.
//
// Each entry has a source row, with the revision that wrote the entry and the rows that it gave. So to replace an entry takes no
// history, and a member that has missed too much of the log finds what has changed by comparing revisions.
package tables

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/pebbledb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/space"
	"coppice.dev/coppice/internal/support/wire"
)

// format must rise with any change of the rows, or of what a Schema gives. Tables of another format are built again.
const format = 1

const (
	memTableBytes, blockCacheBytes = 8 << 20, 16 << 20
	// maxMemTables is generous so that the census, which deletion needs, goes on while a full disk takes no flush.
	maxMemTables = 16
	// flushesPerCompaction makes that five minutes or more. A query searches each flush.
	flushesPerCompaction = 10
)

// The first byte of a key says what follows.
const (
	cursorRow  = 'a'
	sourceRow  = 's' // the entry's key in etcd
	ownerRow   = 'o' // proto.EncodeRow
	censusRow  = 'p' // proto.EncodeHolding, and a hash of the entry's key, since two entries may hold a pack alike
	holderRow  = 'h' // a line, and the key of the entry that holds it
	queueRow   = 'q' // a step, and a line that it changed; the value is its ref
	throughRow = 't' // a line; the value is how far it has been read
	placeRow   = 'l' // a line and a position; the value is the ids of the root and its tree
	rootRow    = 'c' // a repository, an id, a line's id and a position; the value is the ref
	treeRow    = 'e' // likewise, for the id of a root's tree
)

// ErrDamaged means that the tables must be deleted, and built again.
var ErrDamaged = errors.New("the tables are damaged")

// Schema says what is derived from an entry.
type Schema struct {
	Labels   refstore.Labeler
	Holdings refstore.Holder
	Roots    refstore.RootReader
}

// Cursor says what the tables reflect: every entry before Unscanned, exactly as it was at Rev. The zero Cursor is that of new tables.
type Cursor struct {
	Rev int64
	// Entry is one of Raft's, no earlier than the one that made Rev. It tells this history from any fork of it.
	Entry etcdgroup.Sighting
	// Unscanned is the key at which a scan goes on, or empty if none is under way.
	Unscanned []byte
	// Step counts the updates. Scanned is the last that was part of a scan.
	Step, Scanned uint64
}

func (c Cursor) encode() (w wire.Writer) {
	for _, n := range []uint64{format, uint64(c.Rev), c.Entry.Term, c.Entry.Index, c.Step, c.Scanned} {
		w.Uint(n)
	}
	w.Text(string(c.Unscanned))
	return w
}

func decodeCursor(stored []byte) (c Cursor, _ error) {
	in := wire.NewReader(stored)
	if in.Uint() != format {
		return c, errors.New("they are of another release")
	}
	c.Rev, c.Entry.Term, c.Entry.Index, c.Step, c.Scanned = int64(in.Uint()), in.Uint(), in.Uint(), in.Uint(), in.Uint()
	c.Unscanned = []byte(in.Text())
	return c, in.Done()
}

// DB is a member's tables. Its callers take turns with Cursor, Update and View, and may use the rest at any time.
type DB struct {
	Cursor Cursor

	pebble *pebble.DB
	schema Schema
	// queueFrom is no later than any step in the queue. Before it are only tombstones, which are slow to pass.
	queueFrom     atomic.Uint64
	damaged, full atomic.Bool
	// sources has the values of some source rows, by their entries' keys.
	sources lately[[]byte]
	// By the keys of lines: the likely holders of some that are queued, and the last position of some that have no rows beyond it.
	holders    lately[refstore.Key]
	whollyRead lately[uint32]
}

// Open opens the tables in a folder, or makes empty ones.
func Open(dir string, schema Schema) (_ *DB, err error) {
	db := &DB{schema: schema}
	o := pebbledb.Options(flushesPerCompaction)
	o.DisableWAL, o.MemTableSize, o.MemTableStopWritesThreshold = true, memTableBytes, maxMemTables
	o.CacheSize = blockCacheBytes + 2*memTableBytes // Pebble charges its memtables to the cache.
	o.EventListener = &pebble.EventListener{
		DataCorruption: func(pebble.DataCorruptionInfo) { db.Distrust() },
		CompactionEnd:  func(compaction pebble.CompactionInfo) { db.note(compaction.Err) },
		FlushEnd: func(flush pebble.FlushInfo) {
			db.full.Store(space.RanOut(flush.Err))
			db.note(flush.Err)
		},
	}
	if db.pebble, err = pebble.Open(dir, o); err != nil {
		return nil, err
	}
	stored, err := db.get([]byte{cursorRow})
	if stored != nil {
		db.Cursor, err = decodeCursor(stored)
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

// Save begins to write what is only in memory. The channel is closed once that is on the disk, which on a full one may be never.
func (db *DB) Save() <-chan struct{} {
	saved, _ := db.pebble.AsyncFlush() // It fails only for a database that is read-only.
	return saved
}

// Close drops whatever has not been saved.
func (db *DB) Close() error { return db.pebble.Close() }

// Distrust marks the tables as damaged. Every later use fails.
func (db *DB) Distrust() { db.damaged.Store(true) }

// IsDamaged reports whether a read or a write has found that, or anyone has called Distrust.
func (db *DB) IsDamaged() bool { return db.damaged.Load() }

// IsFull reports whether the last flush found no room. Work that can wait must.
func (db *DB) IsFull() bool { return db.full.Load() }

func (db *DB) note(err error) {
	if pebbledb.IsDamage(err) {
		db.Distrust()
	}
}

// check ends every read and precedes every write, so that nothing is made of a damaged table.
func (db *DB) check(err error) error {
	db.note(err)
	if db.IsDamaged() {
		return errors.Join(ErrDamaged, err)
	}
	return err
}

// get returns nil for a key that is absent.
func (db *DB) get(key []byte) ([]byte, error) {
	value, closer, err := db.pebble.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, db.check(err)
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

// batch is a pebble.Batch, whose writes cannot fail before its commit.
type batch struct{ *pebble.Batch }

func (b batch) set(key, value []byte) { _ = b.Set(key, value, nil) }
func (b batch) remove(key []byte)     { _ = b.Delete(key, nil) }

func (db *DB) commit(b batch) error {
	defer b.Reset()
	if err := db.check(nil); err != nil {
		return err
	}
	return b.Commit(pebble.NoSync)
}

// State is an entry, and the revision that wrote it. That is zero if the entry is absent.
type State struct {
	refstore.Entry
	Rev int64
	// IsNew may be set if the tables are known not to have the entry, and saves a read.
	IsNew bool
}

// Update gives some entries, each once, the rows of their new states, and moves the cursor, whose Step it sets. It reorders the states.
//
// Queries wait for it, so it must cost less for an entry than the shard's own write did. It therefore reads the source rows in
// order, through one iterator. A Get for each would open every file again.
func (db *DB) Update(states []State, to Cursor) error {
	slices.SortFunc(states, func(a, b State) int {
		return cmp.Or(cmp.Compare(a.Key.Kind, b.Key.Kind), cmp.Compare(a.Key.Repo, b.Key.Repo), cmp.Compare(a.Key.Name, b.Key.Name))
	})
	b, before := batch{db.pebble.NewBatch()}, db.view()
	defer b.Close()
	for _, s := range states {
		db.replace(b, before, s)
	}
	to.Step = db.Cursor.Step + 1
	b.set([]byte{cursorRow}, to.encode())
	err := before.Close()
	if err == nil {
		err = db.commit(b)
	}
	if err != nil {
		db.sources.clear() // It has run ahead of the rows.
		return err
	}
	db.Cursor = to
	return nil
}

func (db *DB) replace(b batch, before *View, s State) {
	key := proto.EncodeKey(s.Key)
	source := append([]byte{sourceRow}, key...)
	var old, fresh []string
	if stored, ok := db.sources.take(key); ok {
		old = decodeSource(stored)
	} else if !s.IsNew {
		old = decodeSource(before.get(source))
	}
	if s.Rev == 0 {
		b.remove(source)
	} else {
		fresh = db.schema.rows(key, s.Entry)
		stored := encodeSource(s.Rev, fresh)
		b.set(source, stored)
		db.sources.put(key, stored, cap(stored))
	}
	for row := range without(old, fresh) {
		b.remove([]byte(row))
		db.enqueue(b, row, false)
	}
	for row := range without(fresh, old) {
		b.set([]byte(row), nil)
	}
	for _, row := range fresh {
		db.enqueue(b, row, true)
	}
}

// rows returns those of an entry, in order.
func (s Schema) rows(key []byte, e refstore.Entry) (rows []string) {
	if e.Key.Kind == refstore.KindRef {
		for _, label := range s.Labels(e) {
			rows = append(rows, string(ownerRow)+string(proto.EncodeRow(e.Key, label)))
		}
	}
	for _, h := range s.Holdings(e) {
		rows = append(rows, string(censusRow)+string(binary.BigEndian.AppendUint64(proto.EncodeHolding(h), xxhash.Sum64(key))))
	}
	if id, _, held := s.Roots.LineOf(e); held {
		rows = append(rows, string(holderRow)+string(keyOfLine(e.Key.Repo, id))+string(key))
	}
	slices.Sort(rows)
	return rows
}

// without yields the rows that are not among some others, which are in order.
func without(rows, others []string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, row := range rows {
			if _, found := slices.BinarySearch(others, row); !found && !yield(row) {
				return
			}
		}
	}
}

func encodeSource(rev int64, rows []string) wire.Writer {
	size := 2 * binary.MaxVarintLen64
	for _, row := range rows {
		size += binary.MaxVarintLen16 + len(row)
	}
	w := make(wire.Writer, 0, size)
	w.Int(rev)
	w.Uint(uint64(len(rows)))
	for _, row := range rows {
		w.Text(row)
	}
	return w
}

// decodeSource is for a value that has passed Pebble's checksum, or for none.
func decodeSource(stored []byte) (rows []string) {
	in := wire.NewReader(stored)
	in.Int()
	for range in.Uint() {
		rows = append(rows, in.Text())
	}
	return rows
}
