package synth

import (
	"bytes"
	"crypto/sha1"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strconv"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
)

const packHeaderBytes = 12

// Pack is a Git pack that is being made. The zero Pack is empty.
type Pack struct {
	Entries []Entry
	data    []byte
}

// Entry recognises the bytes that an object was sent as.
type Entry struct {
	ID          object.ID
	size        uint32
	tail, crc32 uint32
}

// item is an object on its way into a pack: as pieces, as a delta against base, or else whole.
type item struct {
	kind   object.Type
	id     object.ID
	data   []byte
	pieces []piece
	base   object.ID
	delta  []byte
}

func whole(kind object.Type, data []byte) item {
	return item{kind: kind, id: hash(kind, []piece{{text: data}}), data: data}
}

func blob(pieces []piece) item {
	return item{kind: object.TypeBlob, id: hash(object.TypeBlob, pieces), pieces: pieces}
}

func revision(kind object.Type, data []byte, base object.ID, baseData []byte) item {
	it := whole(kind, data)
	it.base, it.delta = base, packfile.Diff(baseData, data)
	return it
}

// hash names an object with plain SHA-1, which is several times faster than detecting collisions.
func hash(kind object.Type, pieces []piece) (id object.ID) {
	h := sha1.New()
	h.Write(append(strconv.AppendInt([]byte(kind.String()+" "), textBytes(pieces), 10), 0))
	for _, p := range pieces {
		h.Write(p.text)
	}
	h.Sum(id[:0])
	return id
}

func textBytes(pieces []piece) (size int64) {
	for _, p := range pieces {
		size += int64(len(p.text))
	}
	return size
}

// Reset empties the pack, and keeps its memory.
func (p *Pack) Reset() { p.Entries, p.data = p.Entries[:0], p.data[:0] }

func (p *Pack) open() {
	if len(p.data) == 0 {
		p.data = append(p.data, "PACK\x00\x00\x00\x02\x00\x00\x00\x00"...)
	}
}

func (p *Pack) add(it item) {
	p.open()
	start := len(p.data)
	switch {
	case it.pieces != nil:
		p.data = packfile.AppendHeader(p.data, packfile.Header{Type: it.kind, Size: textBytes(it.pieces)})
		p.data = appendZlib(p.data, it.pieces)
	case it.delta != nil:
		p.data = packfile.AppendDelta(p.data, it.base, it.delta)
	default:
		p.data = packfile.AppendWhole(p.data, it.kind, it.data)
	}
	p.Entries = append(p.Entries, newEntry(it.id, p.data[start:]))
}

func newEntry(id object.ID, sent []byte) Entry {
	return Entry{id, uint32(len(sent)), tail(sent), crc32.ChecksumIEEE(sent)}
}

func tail(entry []byte) uint32 { return binary.BigEndian.Uint32(entry[len(entry)-4:]) }

// Append adds the entries of a pack that is not empty.
func (p *Pack) Append(other *Pack) {
	p.open()
	p.Entries, p.data = append(p.Entries, other.Entries...), append(p.data, other.data[packHeaderBytes:]...)
}

// Seal returns the finished pack, which is valid until p next changes.
func (p *Pack) Seal() []byte {
	p.open()
	binary.BigEndian.PutUint32(p.data[8:], uint32(len(p.Entries)))
	sum := sha1.Sum(p.data)
	p.data = slices.Grow(p.data, len(sum))
	return append(p.data, sum[:]...)
}

// Repack makes a pack of objects that were fetched.
func Repack(find Finder, ids []object.ID) *Pack {
	var p Pack
	for _, id := range ids {
		o := find(id)
		p.add(item{kind: o.Type, id: id, data: o.Data})
	}
	return &p
}

// Copies reports whether a pack is sound and holds just these entries, in any order, byte for byte as
// they were sent. That proves its contents without inflating anything.
func Copies(pack []byte, entries []Entry) bool {
	header := binary.BigEndian.AppendUint32([]byte("PACK\x00\x00\x00\x02"), uint32(len(entries)))
	end := len(pack) - sha1.Size
	if end < len(header) || !bytes.HasPrefix(pack, header) || sha1.Sum(pack[:end]) != [sha1.Size]byte(pack[end:]) {
		return false
	}
	rest, unseen := pack[len(header):end], slices.Clone(entries)
	for len(unseen) > 0 {
		i := slices.IndexFunc(unseen, func(e Entry) bool {
			return int(e.size) <= len(rest) && tail(rest[:e.size]) == e.tail &&
				crc32.ChecksumIEEE(rest[:e.size]) == e.crc32
		})
		if i < 0 {
			return false
		}
		rest, unseen[i] = rest[unseen[i].size:], unseen[0]
		unseen = unseen[1:]
	}
	return len(rest) == 0
}
