// Package pack is the stored form of a run of positions: Git pack entries, then an index that is
// read a block at a time and never has to fit in memory.
//
//	data       the entries, in position order; each position starts with its root
//	entries    a row per entry, in the same order: id, offset, position, size, type, depth
//	positions  a row per position: its first entry, and the offset of its note
//	notes      per position: the root's parents, tree and time, and what it needs and covers
//	root ids   sorted rows of id prefix and position, for roots and for the commits they landed
//	entry ids  sorted rows of id prefix and entry number
//	footer     the length of each of the above, and the format
//
// Every delta names its base by id, so an entry can be copied anywhere unchanged. Roots have an id
// table of their own because negotiation looks up many commits that are not there, and theirs is
// small enough to stay cached.
package pack

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/line"
	"coppice.dev/coppice/internal/wire"
)

// ErrDamaged reports a pack whose blocks passed their checksums but make no sense.
var ErrDamaged = errors.New("stored pack is damaged")

// MaxDepth bounds the chain of deltas that a writer may put an entry at the end of.
const MaxDepth = 50

const (
	format = 1

	entryRowBytes    = 36
	positionRowBytes = 10
	idRowBytes       = 12
	footerBytes      = 33
)

var be = binary.BigEndian

// Entry describes one stored object.
type Entry struct {
	ID   object.ID
	Type object.Type
	// Size is that of the object, not of its delta. It stops at 4 GiB.
	Size int64
	// Depth is the number of deltas between this entry and a whole one.
	Depth    uint8
	Position line.Position
	// The entry is the bytes of the pack from Offset to End.
	Offset, End int64
}

func (e Entry) appendRow(b []byte) []byte {
	b = appendOffset(append(b, e.ID[:]...), e.Offset)
	b = be.AppendUint32(b, uint32(e.Position))
	b = be.AppendUint32(b, uint32(min(e.Size, math.MaxUint32)))
	return append(b, byte(e.Type), e.Depth)
}

func parseEntryRow(b []byte) Entry {
	return Entry{
		ID:       object.ID(b),
		Offset:   parseOffset(b[20:]),
		Position: line.Position(be.Uint32(b[26:])),
		Size:     int64(be.Uint32(b[30:])),
		Type:     object.Type(b[34]),
		Depth:    b[35],
	}
}

func appendOffset(b []byte, v int64) []byte {
	return be.AppendUint32(be.AppendUint16(b, uint16(v>>32)), uint32(v))
}

func parseOffset(b []byte) int64 { return int64(be.Uint16(b))<<32 | int64(be.Uint32(b[2:])) }

// Root is the object that a position exists for: a commit or a tag, or the tree or blob that a ref
// points straight at.
type Root struct {
	ID       object.ID
	Type     object.Type
	Position line.Position
	// Parents are a commit's parents, or a tag's target if that is a commit or tag.
	Parents []object.ID
	// Tree and Time are a commit's tree and committer date.
	Tree object.ID
	Time int64
	// Needs is closed, and includes the root's line up to Position. Covers is wholly reachable
	// from the root.
	Needs, Covers line.Frontier
	// Landed holds the pushed commits that the landing queue turned into this one.
	Landed []object.ID
}

func (r Root) encodeNote(w *wire.Writer) {
	w.Fixed(r.Tree[:])
	w.Int(r.Time)
	for _, ids := range [][]object.ID{r.Parents, r.Landed} {
		w.Len(len(ids))
		for _, id := range ids {
			w.Fixed(id[:])
		}
	}
	r.Needs.Encode(w)
	r.Covers.Encode(w)
}

func (r *Root) decodeNote(note []byte) error {
	in := wire.NewReader(note)
	in.Fixed(r.Tree[:])
	r.Time = in.Int()
	for _, ids := range []*[]object.ID{&r.Parents, &r.Landed} {
		*ids = make([]object.ID, in.Len())
		for i := range *ids {
			in.Fixed((*ids)[i][:])
		}
	}
	r.Needs, r.Covers = line.DecodeFrontier(in), line.DecodeFrontier(in)
	return in.Done()
}

// idRow leads from the first bytes of an id to a position or an entry that may have that id.
type idRow struct {
	prefix uint64
	target uint32
}

func prefixOf(id object.ID) uint64 { return be.Uint64(id[:]) }

func (r idRow) append(b []byte) []byte {
	return be.AppendUint32(be.AppendUint64(b, r.prefix), r.target)
}

func parseIDRow(b []byte) idRow { return idRow{be.Uint64(b), be.Uint32(b[8:])} }

// footer sizes the sections.
type footer struct {
	dataBytes, noteBytes        int64
	entries, positions, rootIDs uint32
	after                       line.Position
}

func (f footer) entriesAt() int64   { return f.dataBytes }
func (f footer) positionsAt() int64 { return f.entriesAt() + int64(f.entries)*entryRowBytes }
func (f footer) notesAt() int64     { return f.positionsAt() + int64(f.positions)*positionRowBytes }
func (f footer) rootIDsAt() int64   { return f.notesAt() + f.noteBytes }
func (f footer) entryIDsAt() int64  { return f.rootIDsAt() + int64(f.rootIDs)*idRowBytes }
func (f footer) packBytes() int64   { return f.entryIDsAt() + int64(f.entries)*idRowBytes + footerBytes }

func (f footer) append(b []byte) []byte {
	b = be.AppendUint64(be.AppendUint64(b, uint64(f.dataBytes)), uint64(f.noteBytes))
	for _, v := range [...]uint32{f.entries, f.positions, f.rootIDs, uint32(f.after)} {
		b = be.AppendUint32(b, v)
	}
	return append(b, format)
}

func parseFooter(b []byte) (footer, error) {
	if v := b[footerBytes-1]; v != format {
		return footer{}, fmt.Errorf("pack has format %d and this program reads format %d: upgrade it", v, format)
	}
	return footer{
		dataBytes: int64(be.Uint64(b)), noteBytes: int64(be.Uint64(b[8:])),
		entries: be.Uint32(b[16:]), positions: be.Uint32(b[20:]), rootIDs: be.Uint32(b[24:]),
		after: line.Position(be.Uint32(b[28:])),
	}, nil
}
