package pack

import (
	"fmt"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
)

const (
	// format is a pack's last byte, marked with the format of its ids. It must change whenever a byte of the pack gets a new meaning.
	format      = 3
	footerBytes = 45
)

// footer sizes the sections.
type footer struct {
	// dataBytes and entries include blobBytes and blobs.
	dataBytes, blobBytes, noteBytes    int64
	entries, blobs, positions, rootIDs uint32
	after                              line.Position
	ids                                object.Format
}

func (f *footer) entryRowBytes() int64 { return int64(f.ids.Size()) + entryFieldBytes }

func (f *footer) entriesAt() int64   { return f.dataBytes }
func (f *footer) positionsAt() int64 { return f.entriesAt() + int64(f.entries)*f.entryRowBytes() }
func (f *footer) notesAt() int64     { return f.positionsAt() + int64(f.positions)*positionRowBytes }
func (f *footer) rootIDsAt() int64   { return f.notesAt() + f.noteBytes }
func (f *footer) entryIDsAt() int64  { return f.rootIDsAt() + int64(f.rootIDs)*idRowBytes }
func (f *footer) footerAt() int64    { return f.entryIDsAt() + int64(f.entries)*idRowBytes }

// totals is the row that would follow the last position's.
func (f *footer) totals() positionRow {
	return positionRow{structure: f.entries - f.blobs, blobs: f.blobs, noteBytes: f.noteBytes}
}

func (f *footer) append(b []byte) []byte {
	for _, v := range [...]int64{f.dataBytes, f.blobBytes, f.noteBytes} {
		b = be.AppendUint64(b, uint64(v))
	}
	for _, v := range [...]uint32{f.entries, f.blobs, f.positions, f.rootIDs, uint32(f.after)} {
		b = be.AppendUint32(b, v)
	}
	return append(b, f.ids.Mark(format))
}

// parseFooter takes the last footerBytes of a pack of some size.
func parseFooter(b []byte, size int64) (footer, error) {
	has, ids := object.Unmark(b[footerBytes-1])
	if has != format {
		return footer{}, fmt.Errorf("%w: it has format %d and this program reads format %d: upgrade it", ErrFormat, has, format)
	}
	f := footer{
		dataBytes: int64(be.Uint64(b)), blobBytes: int64(be.Uint64(b[8:])), noteBytes: int64(be.Uint64(b[16:])),
		entries: be.Uint32(b[24:]), blobs: be.Uint32(b[28:]), positions: be.Uint32(b[32:]), rootIDs: be.Uint32(b[36:]),
		after: line.Position(be.Uint32(b[40:])), ids: ids,
	}
	if f.footerAt()+footerBytes != size || f.blobs > f.entries {
		return f, fmt.Errorf("%w: its footer does not match its size", ErrDamaged)
	}
	return f, nil
}
