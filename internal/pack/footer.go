package pack

import (
	"fmt"

	"coppice.dev/coppice/internal/line"
)

const (
	format      = 2
	footerBytes = 46

	// Format 1 is still read. It kept blobs among the structure, and so had a shorter footer and
	// shorter rows.
	oldFormat      = 1
	oldFooterBytes = 33
	oldRowSavings  = 4
)

// footer sizes the sections.
type footer struct {
	format byte
	// dataBytes and entries include blobBytes and blobs.
	dataBytes, blobBytes, noteBytes    int64
	entries, blobs, positions, rootIDs uint32
	after                              line.Position
	mixed                              bool
}

// Mixed reports whether the structure may have blobs among it, as it does in a pack of format 1 and
// in any that was merged from one.
func (f *footer) Mixed() bool { return f.mixed }

func (f *footer) rowBytes(now int64) int64 {
	if f.format == oldFormat {
		return now - oldRowSavings
	}
	return now
}

func (f *footer) entriesAt() int64 { return f.dataBytes }
func (f *footer) positionsAt() int64 {
	return f.entriesAt() + int64(f.entries)*f.rowBytes(entryRowBytes)
}
func (f *footer) notesAt() int64 {
	return f.positionsAt() + int64(f.positions)*f.rowBytes(positionRowBytes)
}
func (f *footer) rootIDsAt() int64  { return f.notesAt() + f.noteBytes }
func (f *footer) entryIDsAt() int64 { return f.rootIDsAt() + int64(f.rootIDs)*idRowBytes }
func (f *footer) footerAt() int64   { return f.entryIDsAt() + int64(f.entries)*idRowBytes }

// totals is the row that would follow the last position's.
func (f *footer) totals() positionRow {
	return positionRow{structure: f.entries - f.blobs, blobs: f.blobs, noteBytes: f.noteBytes}
}

func (f *footer) append(b []byte) []byte {
	var mixed byte
	if f.mixed {
		mixed = 1
	}
	b = be.AppendUint32(be.AppendUint64(append(b, mixed), uint64(f.blobBytes)), f.blobs)
	b = be.AppendUint64(be.AppendUint64(b, uint64(f.dataBytes)), uint64(f.noteBytes))
	for _, v := range [...]uint32{f.entries, f.positions, f.rootIDs, uint32(f.after)} {
		b = be.AppendUint32(b, v)
	}
	return append(b, format)
}

// parseFooter takes the last footerBytes of a pack of some size.
func parseFooter(b []byte, size int64) (footer, error) {
	old := b[footerBytes-oldFooterBytes:]
	f := footer{
		format: b[footerBytes-1], dataBytes: int64(be.Uint64(old)), noteBytes: int64(be.Uint64(old[8:])),
		entries: be.Uint32(old[16:]), positions: be.Uint32(old[20:]), rootIDs: be.Uint32(old[24:]),
		after: line.Position(be.Uint32(old[28:])),
	}
	switch f.format {
	case format:
		f.mixed, f.blobBytes, f.blobs = b[0] != 0, int64(be.Uint64(b[1:])), be.Uint32(b[9:])
	case oldFormat:
		f.mixed, b = true, old
	default:
		return f, fmt.Errorf("%w: it has format %d and this program reads format %d: upgrade it", ErrFormat, f.format, format)
	}
	if f.footerAt()+int64(len(b)) != size || f.blobs > f.entries {
		return f, fmt.Errorf("%w: its footer does not match its size", ErrDamaged)
	}
	return f, nil
}
