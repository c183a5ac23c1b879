package index

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"strings"
	"sync"
	"time"
	"unsafe"

	"coppice.dev/coppice/internal/support/wire"
)

// keyPrefix begins every key of the index in the Pebble that it shares with packs.
const keyPrefix = 'h'

// keyHeadBytes is the length of a key before its name: prefix, partition, kind and repository.
const keyHeadBytes = 1 + 2 + 1 + 4

// usualEntryBytes is a guess at the length of an encoded entry, by which to make room.
const usualEntryBytes = 64

// encode returns the key as it is stored and sent.
func (k Key) encode() []byte {
	key := make([]byte, 0, keyHeadBytes+len(k.Name))
	key = append(key, keyPrefix, 0, 0, byte(k.Kind))
	key = append(binary.BigEndian.AppendUint32(key, uint32(k.Repo)), k.Name...)
	hashed := key[3:]
	if tagBytes := strings.Index(k.Name, TagEnd); tagBytes >= 0 && k.Kind.tagged() {
		hashed = key[4 : keyHeadBytes+tagBytes]
	}
	if k.Kind.isOfRoots() {
		hashed = key[4:min(len(key), keyHeadBytes+MinPrefixBytes)]
	}
	binary.BigEndian.PutUint16(key[1:], uint16(crc32.ChecksumIEEE(hashed)%partitions))
	if k.Kind == KindGap { // Its name is its partition.
		copy(key[1:3], k.Name)
	}
	return key
}

func validKey(key []byte) bool {
	return len(key) >= keyHeadBytes && key[0] == keyPrefix && partitionOf(key) < partitions
}

func partitionOf(key []byte) partition { return partition(binary.BigEndian.Uint16(key[1:])) }

func kindOf(key []byte) Kind { return Kind(key[3]) }

// firstKey comes before every key on the partition, and after every key on the one before.
func (s partition) firstKey() []byte {
	return binary.BigEndian.AppendUint16([]byte{keyPrefix}, uint16(s))
}

// appendEntries encodes entries without their keys. Two encodings, joined, are the encoding of both.
func appendEntries(w wire.Writer, entries ...Entry) wire.Writer {
	for _, entry := range entries {
		w.Text(entry.Member)
		w.Bytes(entry.Value)
		w.Int(entry.Stamp.Unix())
		w.Uint(uint64(entry.Stamp.Nanosecond()))
		w.Int(int64(entry.TTL))
		w.Bool(entry.Removed)
	}
	return w
}

// readEntry returns an entry whose member and value alias the input, which must not change while it lives.
func readEntry(r *wire.Reader) Entry {
	member := r.Bytes()
	entry := Entry{Member: unsafe.String(unsafe.SliceData(member), len(member)), Value: r.Bytes()}
	entry.Stamp = time.Unix(r.Int(), int64(r.Uint()))
	entry.TTL, entry.Removed = time.Duration(r.Int()), r.Bool()
	return entry
}

// decodeEntries adds to entries, which alias b.
func decodeEntries(entries []Entry, b []byte) ([]Entry, error) {
	r := wire.NewReader(b)
	for r.More() {
		entries = append(entries, readEntry(r))
	}
	return entries, r.Done()
}

var scratch = sync.Pool{New: func() any { return new([]Entry) }}

// recode returns what edit makes of some encoded entries. It allocates nothing but its result.
func recode(encoded []byte, edit func([]Entry) []Entry) (result []byte, _ error) {
	room := scratch.Get().(*[]Entry)
	defer scratch.Put(room)
	entries, err := decodeEntries((*room)[:0], encoded)
	*room = entries
	if err == nil {
		result = appendEntries(make([]byte, 0, len(encoded)), edit(entries)...)
	}
	clear(entries)
	return result, err
}

// encodedSet is some of one set's entries, encoded.
type encodedSet struct{ key, entries []byte }

// without returns the entries of a set that another lacks. If the first is malformed, so is the result.
func without(set, other []byte) (rest []byte) {
	if bytes.Equal(set, other) {
		return nil
	}
	offered, held := wire.NewReader(set), wire.NewReader(other)
	next := readEntry(held)
	for offered.More() {
		e := readEntry(offered)
		for held.More() && latestFirst(next, e) < 0 {
			next = readEntry(held)
		}
		if held.Err() != nil || latestFirst(next, e) != 0 {
			rest = appendEntries(rest, e)
		}
	}
	if offered.Done() != nil {
		return set
	}
	return rest
}
