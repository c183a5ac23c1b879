package tables

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/wire"
)

// View is the tables at one moment. It reads one range at a time, and what it yields lasts only until its next read.
// Nothing that it has said may be believed until Close has returned nil.
type View struct {
	Cursor Cursor

	db        *DB
	iterator  *pebble.Iterator
	queueFrom uint64
	failure   error
}

// View must be closed before the DB is.
func (db *DB) View() *View {
	v := db.view()
	v.Cursor = db.Cursor
	return v
}

func (db *DB) view() *View {
	v := &View{db: db, queueFrom: db.queueFrom.Load()}
	v.iterator, _ = db.pebble.NewIter(nil) // It fails only for options that conflict.
	return v
}

// Close returns the first failure of any read.
func (v *View) Close() error { return v.db.check(cmp.Or(v.failure, v.iterator.Close())) }

// get returns nil for a key that is absent. It is for a View that has made no scan, which would leave its bounds behind.
func (v *View) get(key []byte) (value []byte) {
	if v.iterator.SeekPrefixGE(key) { // A key's prefix is all of it.
		value = v.iterator.Value()
	}
	v.failure = cmp.Or(v.failure, v.iterator.Error())
	return value
}

// scan yields the rows of a kind that begin with a prefix, and are not before start, each with its value.
func (v *View) scan(kind byte, start, prefix []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(row, value []byte) bool) {
		if bytes.Compare(start, prefix) < 0 {
			start = prefix
		}
		first, end := rowOf(kind, start), []byte(refstore.Below(string(rowOf(kind, prefix))).End)
		if bytes.Compare(first, end) >= 0 {
			return
		}
		v.iterator.SetBounds(first, end)
		more := v.iterator.First()
		for more && yield(v.iterator.Key()[1:], v.iterator.Value()) {
			more = v.iterator.Next()
		}
		v.failure = cmp.Or(v.failure, v.iterator.Error())
	}
}

func rowOf(kind byte, parts ...[]byte) []byte {
	row := append(make([]byte, 0, 64), kind)
	for _, part := range parts {
		row = append(row, part...)
	}
	return row
}

// Rows yields in order the rows of a table that begin with a prefix, and are not before start.
type Rows func(start, prefix []byte) iter.Seq[[]byte]

// Owners has the rows of proto.EncodeRow.
func (v *View) Owners() Rows { return v.rows(ownerRow, 0) }

// Census has the rows of proto.EncodeHolding.
func (v *View) Census() Rows { return v.rows(censusRow, 8) }

func (v *View) rows(kind byte, suffixBytes int) Rows {
	return func(start, prefix []byte) iter.Seq[[]byte] {
		return func(yield func([]byte) bool) {
			for row := range v.scan(kind, start, prefix) {
				if !yield(row[:len(row)-suffixBytes]) {
					return
				}
			}
		}
	}
}

// Sources yields the etcd keys in a span that the tables have taken in, each with the revision that had written it.
func (v *View) Sources(s proto.Span) iter.Seq2[[]byte, int64] {
	return func(yield func([]byte, int64) bool) {
		for key, value := range v.scan(sourceRow, s.Start, nil) {
			if !s.Contains(key) || !yield(key, wire.NewReader(value).Int()) {
				return
			}
		}
	}
}
