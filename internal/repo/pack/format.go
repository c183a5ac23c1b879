// Package pack is the stored form of a run of positions: Git pack entries, then an index that is
// read a block at a time and never has to fit in memory.
//
//	blobs      the entries of blobs, in position order
//	structure  the entries of commits, trees and tags, in position order
//	entries    a row per entry, in the same order: id, offset, position, size, type, depth, base
//	positions  a row per position: its first entry of each kind, and the offset of its note
//	notes      per position: the root's parents, tree and time, and what it needs and covers
//	root ids   sorted rows of id prefix and position, for roots and for the commits they landed
//	entry ids  sorted rows of id prefix and entry number
//	footer     the length of each of the above, and the format
//
// Every delta names its base by id, so an entry can be copied anywhere unchanged. Blobs lie apart so
// that a partial clone, or a walk of trees, reads none of them. Roots have an id table of their own
// because negotiation looks up many commits that are not there, and theirs is small enough to stay
// cached.
package pack

import (
	"encoding/binary"
	"errors"
	"math"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/wire"
)

// ErrDamaged reports a pack whose blocks passed their checksums but make no sense.
var ErrDamaged = errors.New("stored pack is damaged")

// ErrFormat reports a pack that is newer than this program, or that holds something other than history.
var ErrFormat = errors.New("stored pack cannot be read")

// MaxDepth bounds the chain of deltas that a writer may put an entry at the end of.
var MaxDepth = limit.Of[uint8](50, 4)

const (
	// entryFieldBytes is what follows the id in the row of an entry.
	entryFieldBytes  = 20
	positionRowBytes = 14
	idRowBytes       = 12

	// onPreviousBit shares a byte with an entry's type.
	onPreviousBit = 0x80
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
	// BaseAt is where the base was, on whichever line held it, when the delta was written. It is only advice, which
	// spares a search at each step down a chain, and is zero if unknown.
	BaseAt line.Position
	// OnPrevious promises that the base is at the entry's own path in a parent of the position's commit.
	OnPrevious bool
	// The entry is the one with this Number in its pack, and the bytes from Offset to End.
	Number      uint32
	Offset, End int64
}

func (e Entry) appendRow(f object.Format, b []byte) []byte {
	b = appendOffset(f.Append(b, e.ID), e.Offset)
	b = be.AppendUint32(b, uint32(e.Position))
	b = be.AppendUint32(b, uint32(min(e.Size, math.MaxUint32)))
	kind := byte(e.Type)
	if e.OnPrevious {
		kind |= onPreviousBit
	}
	return be.AppendUint32(append(b, kind, e.Depth), uint32(e.BaseAt))
}

func parseEntryRow(f object.Format, row []byte) Entry {
	b := row[f.Size():]
	return Entry{
		ID:         f.ID(row),
		Offset:     parseOffset(b),
		Position:   line.Position(be.Uint32(b[6:])),
		Size:       int64(be.Uint32(b[10:])),
		Type:       object.Type(b[14] &^ onPreviousBit),
		Depth:      b[15],
		OnPrevious: b[14]&onPreviousBit != 0,
		BaseAt:     line.Position(be.Uint32(b[16:])),
	}
}

// positionRow counts what comes before a position: entries of each kind, and bytes of notes. The root
// is the position's first entry of structure, or else is a blob.
type positionRow struct {
	structure, blobs uint32
	noteBytes        int64
}

func (p positionRow) append(b []byte) []byte {
	return be.AppendUint32(appendOffset(be.AppendUint32(b, p.structure), p.noteBytes), p.blobs)
}

func parsePositionRow(b []byte) positionRow {
	return positionRow{structure: be.Uint32(b), noteBytes: parseOffset(b[4:]), blobs: be.Uint32(b[10:])}
}

func appendOffset(b []byte, v int64) []byte {
	return be.AppendUint32(be.AppendUint16(b, uint16(v>>32)), uint32(v))
}

func parseOffset(b []byte) int64 { return int64(be.Uint16(b))<<32 | int64(be.Uint32(b[2:])) }

// Root is the object that a position exists for: a commit or a tag, or the tree or blob that a ref
// points straight at.
type Root struct {
	ID   object.ID
	Type object.Type
	// Complete promises that the position holds all that the commit's tree adds to its parents' trees, and
	// nothing else besides the commit.
	Complete bool
	Position line.Position
	// Parents are a commit's parents, or a tag's target if that is a commit or tag.
	Parents []object.ID
	// Tree and Time are a commit's tree and committer date.
	Tree object.ID
	Time int64
	// Needs is closed, and includes the root's line up to Position. Covers is wholly reachable
	// from the root.
	Needs, Covers line.Frontier
	// Landed holds the pushed commits that the merge queue turned into this one.
	Landed []object.ID
}

func (r Root) encodeNote(f object.Format, w *wire.Writer) {
	w.Fixed(f.Bytes(&r.Tree))
	w.Int(r.Time)
	for _, ids := range [][]object.ID{r.Parents, r.Landed} {
		w.Len(len(ids))
		for _, id := range ids {
			w.Fixed(f.Bytes(&id))
		}
	}
	r.Needs.Encode(w)
	r.Covers.Encode(w)
	w.Bool(r.Complete)
}

func (r *Root) decodeNote(f object.Format, note []byte) error {
	in := wire.NewReader(note)
	in.Fixed(f.Bytes(&r.Tree))
	r.Time = in.Int()
	for _, ids := range []*[]object.ID{&r.Parents, &r.Landed} {
		*ids = make([]object.ID, in.Len())
		for i := range *ids {
			in.Fixed(f.Bytes(&(*ids)[i]))
		}
	}
	r.Needs, r.Covers = line.DecodeFrontier(in), line.DecodeFrontier(in)
	r.Complete = in.Bool()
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
