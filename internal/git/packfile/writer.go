package packfile

import (
	"encoding/binary"
	"hash"
	"io"

	"coppice.dev/coppice/internal/git/object"
)

const (
	signature = "PACK"
	version   = 2
	// openingBytes covers the signature, the version and the number of entries.
	openingBytes = 12
)

// AppendWhole appends an entry that holds an object.
func AppendWhole(dst []byte, t object.Type, data []byte) []byte {
	return Deflate(AppendHeader(dst, Header{Type: t, Size: int64(len(data))}), data)
}

// AppendCompact is AppendWhole for an entry that will be sent many times, and is worth more work.
func AppendCompact(dst []byte, t object.Type, data []byte) []byte {
	if t == object.TypeTree && len(data) < minCompactTreeBytes {
		return AppendWhole(dst, t, data)
	}
	return deflate(compactDeflaters, AppendHeader(dst, Header{Type: t, Size: int64(len(data))}), data)
}

// AppendDelta appends an entry that holds a delta against base.
func AppendDelta(dst []byte, base object.ID, delta []byte) []byte {
	return Deflate(AppendHeader(dst, Header{Base: base, Size: int64(len(delta))}), delta)
}

// Writer frames entries as a pack. It does not buffer.
type Writer struct {
	w        io.Writer
	checksum hash.Hash
	err      error
}

// NewWriter starts a pack of count entries. If that fails, every later call says so.
func NewWriter(f object.Format, w io.Writer, count uint32) *Writer {
	pw := &Writer{w: w, checksum: f.NewChecksum()}
	opening := binary.BigEndian.AppendUint32([]byte(signature), version)
	_, _ = pw.Write(binary.BigEndian.AppendUint32(opening, count))
	return pw
}

// Write adds bytes of entries, cut anywhere.
func (w *Writer) Write(p []byte) (n int, err error) {
	if w.err == nil {
		n, w.err = w.w.Write(p)
		_, _ = w.checksum.Write(p[:n])
	}
	return n, w.err
}

// Close ends the pack with its checksum, and leaves the underlying writer open.
func (w *Writer) Close() error {
	_, err := w.Write(w.checksum.Sum(nil))
	return err
}
