package etcdgroup

import (
	"bytes"
	"encoding/binary"
	"sync"

	"coppice.dev/coppice/internal/support/rowset"
)

// keyIndex says which change in a member's database holds a key's value at a revision. It stands in for etcd's own index
// (internals_index.go), which has five objects for each key, and so was most of the garbage collector's work.
//
// It has one row for each change, in the order of their keys, and newest first:
//
//	key, escaped | 0 0 | ^revision | ^number | revision that created the key | version
//
// So the first row at or after "key | ^revision" is the state of that key then. A deletion lacks the last two parts.
type keyIndex struct {
	mu   sync.RWMutex
	rows rowset.Set
}

const (
	// usualRowBytes lets most rows be made on the stack.
	usualRowBytes = 128
	// A walk passes over maxPassedRows of no interest, and then seeks. A hot key has thousands.
	maxPassedRows = 16
	// A compaction holds the lock for compactedRows at a time.
	compactedRows = 256
)

// Each zero in a key is escaped, so that the key's end sorts before whatever could continue it.
var escapedZero, endOfKey = []byte{0, 0xff}, []byte{0, 0}

// keyState is what a change left of a key, but for its value.
type keyState struct {
	revision, number int64
	deleted          bool
	created, version int64
}

// appendName appends the part of a row that its key decides.
func appendName(row, key []byte) []byte {
	start := 0
	for i, b := range key {
		if b == 0 {
			row, start = append(append(row, key[start:i]...), 0, 0xff), i+1
		}
	}
	return append(append(row, key[start:]...), 0, 0)
}

func keyOf(name []byte) []byte {
	return bytes.ReplaceAll(name[:len(name)-len(endOfKey)], escapedZero, escapedZero[:1])
}

func appendRevision(name []byte, revision int64) []byte {
	return binary.BigEndian.AppendUint64(name, ^uint64(revision))
}

func parseRow(row []byte) (name []byte, _ keyState) {
	at := bytes.Index(row, endOfKey) + len(endOfKey)
	return row[:at], parseState(row[at:])
}

// parseState takes what follows a row's name.
func parseState(b []byte) keyState {
	rest := b[12:]
	created, n := binary.Varint(rest)
	version, _ := binary.Varint(rest[n:])
	return keyState{int64(^binary.BigEndian.Uint64(b)), int64(^binary.BigEndian.Uint32(b[8:])), len(rest) == 0, created, version}
}

func appendRow(row, key []byte, s keyState) []byte {
	row = appendRevision(appendName(row, key), s.revision)
	row = binary.BigEndian.AppendUint32(row, ^uint32(s.number))
	if !s.deleted {
		row = binary.AppendVarint(binary.AppendVarint(row, s.created), s.version)
	}
	return row
}

func (x *keyIndex) add(key []byte, s keyState) {
	row := appendRow(make([]byte, 0, usualRowBytes), key, s)
	x.mu.Lock()
	defer x.mu.Unlock()
	x.rows.Add(row)
}

// find returns the state of a key at a revision, if the key was there.
func (x *keyIndex) find(key []byte, revision int64) (keyState, bool) {
	name := appendName(make([]byte, 0, usualRowBytes), key)
	x.mu.RLock()
	defer x.mu.RUnlock()
	for row := range x.rows.From(appendRevision(name, revision), name) {
		s := parseState(row[len(name):])
		return s, !s.deleted
	}
	return keyState{}, false
}

// walk yields the names and states of the keys that there were at a revision, from first up to end. An empty end is no bound.
func (x *keyIndex) walk(first, end []byte, revision int64, yield func(name []byte, s keyState) bool) {
	next, bound := appendName(nil, first), appendName(nil, end)
	x.mu.RLock()
	defer x.mu.RUnlock()
	for next != nil {
		var settled []byte
		rows, passed := x.rows.From(next, nil), 0
		next = nil
		for row := range rows {
			name, s := parseRow(row)
			wanted := revision
			if bytes.Equal(name, settled) {
				wanted = 0
			}
			if len(end) > 0 && bytes.Compare(name, bound) >= 0 {
				return
			}
			if s.revision <= wanted {
				settled, passed = name, 0
				if !s.deleted && !yield(name, s) {
					return
				}
			} else if passed++; passed > maxPassedRows {
				next = appendRevision(bytes.Clone(name), wanted)
				break
			}
		}
	}
}

// compact drops the changes that no read at a revision or later can see, and returns them. It keeps the deletions of that
// revision itself, since a member that starts takes its revision from its last change. It tells passed of the rows that it has
// dealt with, which may rest.
func (x *keyIndex) compact(revision int64, passed func(rows int)) (dropped []keyState) {
	// settled names the key whose state at the revision was last passed, and isGone says that this was dropped.
	var settled []byte
	var isGone bool
	for next := []byte{}; next != nil; {
		start, count := next, 0
		next = nil
		x.mu.Lock()
		x.rows.Sift(start, func(row []byte) rowset.Verdict {
			name, s := parseRow(row)
			isOlder := bytes.Equal(name, settled)
			wouldShow := isOlder && isGone // A read would now find a value that a deletion had hidden.
			if count++; count > compactedRows && !wouldShow {
				next = bytes.Clone(row)
				return rowset.Stop
			}
			if !isOlder && s.revision <= revision {
				settled, isGone = append(settled[:0], name...), s.deleted && s.revision < revision
			}
			if isOlder || s.deleted && s.revision < revision {
				dropped = append(dropped, s)
				return rowset.Drop
			}
			return rowset.Keep
		})
		x.mu.Unlock()
		passed(count)
	}
	return dropped
}
