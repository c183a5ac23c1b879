package index

import (
	"encoding/binary"
	"hash/crc32"
	"strings"
	"sync"
	"time"
	"unsafe"

	"coppice.dev/coppice/internal/support/wire"
)

// keyPrefix begins every hint's key in the Pebble that it shares with packs.
const keyPrefix = 'h'

// keyHeadBytes is the length of a key before its name: prefix, shelf, kind and repository.
const keyHeadBytes = 1 + 2 + 1 + 4

// usualHintBytes is a guess at the length of an encoded hint, by which to make room.
const usualHintBytes = 64

// encode returns the key as it is stored and sent.
func (k Key) encode() []byte {
	key := make([]byte, 0, keyHeadBytes+len(k.Name))
	key = append(key, keyPrefix, 0, 0, byte(k.Kind))
	key = append(binary.BigEndian.AppendUint32(key, uint32(k.Repo)), k.Name...)
	hashed := key[3:]
	if tagBytes := strings.Index(k.Name, TagEnd); tagBytes >= 0 && k.Kind.volatile() {
		hashed = key[4 : keyHeadBytes+tagBytes]
	}
	binary.BigEndian.PutUint16(key[1:], uint16(crc32.ChecksumIEEE(hashed)%partitions))
	return key
}

func validKey(key []byte) bool {
	return len(key) >= keyHeadBytes && key[0] == keyPrefix && partitionOf(key) < partitions
}

func partitionOf(key []byte) partition { return partition(binary.BigEndian.Uint16(key[1:])) }

func kindOf(key []byte) Kind { return Kind(key[3]) }

// firstKey comes before every key on the shelf, and after every key on the one before.
func (s partition) firstKey() []byte {
	return binary.BigEndian.AppendUint16([]byte{keyPrefix}, uint16(s))
}

// appendHints encodes hints without their keys. Two encodings, joined, are the encoding of both.
func appendHints(w wire.Writer, hints ...Entry) wire.Writer {
	for _, h := range hints {
		w.Text(h.Member)
		w.Bytes(h.Value)
		w.Int(h.Stamp.Unix())
		w.Uint(uint64(h.Stamp.Nanosecond()))
		w.Int(int64(h.TTL))
		w.Bool(h.Removed)
	}
	return w
}

// readHint returns a hint whose member and value alias the input, which must not change while it lives.
func readHint(r *wire.Reader) Entry {
	member := r.Bytes()
	h := Entry{Member: unsafe.String(unsafe.SliceData(member), len(member)), Value: r.Bytes()}
	h.Stamp = time.Unix(r.Int(), int64(r.Uint()))
	h.TTL, h.Removed = time.Duration(r.Int()), r.Bool()
	return h
}

// decodeHints adds to hints, which alias b.
func decodeHints(hints []Entry, b []byte) ([]Entry, error) {
	r := wire.NewReader(b)
	for r.More() {
		hints = append(hints, readHint(r))
	}
	return hints, r.Done()
}

var scratch = sync.Pool{New: func() any { return new([]Entry) }}

// recode returns what edit makes of some encoded hints. It allocates nothing but its result.
func recode(encoded []byte, edit func([]Entry) []Entry) (result []byte, _ error) {
	room := scratch.Get().(*[]Entry)
	defer scratch.Put(room)
	hints, err := decodeHints((*room)[:0], encoded)
	*room = hints
	if err == nil {
		result = appendHints(make([]byte, 0, len(encoded)), edit(hints)...)
	}
	clear(hints)
	return result, err
}

// encodedSet is some of one set's hints, encoded.
type encodedSet struct{ key, hints []byte }
