// Package wire is the binary encoding of stored records and of hot node-to-node calls: varints,
// fixed fields and length-prefixed bytes. A Reader never panics, and never allocates more than a
// constant times its input.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that ended early or ran on.
var ErrMalformed = errors.New("malformed encoding")

// Writer is a growing encoding.
type Writer []byte

// Byte appends one byte.
func (w *Writer) Byte(v byte) { *w = append(*w, v) }

// Bool appends a flag.
func (w *Writer) Bool(v bool) {
	if v {
		w.Byte(1)
	} else {
		w.Byte(0)
	}
}

// Uint appends a varint.
func (w *Writer) Uint(v uint64) { *w = binary.AppendUvarint(*w, v) }

// Int appends a signed varint.
func (w *Writer) Int(v int64) { *w = binary.AppendVarint(*w, v) }

// Len appends the length of a list.
func (w *Writer) Len(n int) { w.Uint(uint64(n)) }

// Fixed appends bytes whose length the reader knows.
func (w *Writer) Fixed(v []byte) { *w = append(*w, v...) }

// Bytes appends bytes after their length.
func (w *Writer) Bytes(v []byte) {
	w.Len(len(v))
	w.Fixed(v)
}

// Text appends a string after its length.
func (w *Writer) Text(v string) {
	w.Len(len(v))
	*w = append(*w, v...)
}

// Reader decodes what a Writer wrote. After a fault every method returns zero, so a caller reads
// all its fields and checks Err or Done once.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader reads from b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

func (r *Reader) take(n int) []byte {
	if n < 0 || n > len(r.rest) {
		*r = Reader{failed: true}
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.take(1); b != nil {
		return b[0]
	}
	return 0
}

// Bool reads a flag.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint reads a varint.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		n = -1
	}
	r.take(n)
	return v
}

// Int reads a signed varint.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Len reads the length of a list whose items take at least a byte each.
func (r *Reader) Len() int {
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		r.take(-1)
		return 0
	}
	return int(n)
}

// Fixed fills dst.
func (r *Reader) Fixed(dst []byte) { copy(dst, r.take(len(dst))) }

// Bytes reads length-prefixed bytes, which alias the input.
func (r *Reader) Bytes() []byte { return r.take(r.Len()) }

// Text reads a length-prefixed string.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Rest consumes what is left, which aliases the input.
func (r *Reader) Rest() []byte { return r.take(len(r.rest)) }

// More reports whether any input is left.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Err reports whether any read ran past the input.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Done is Err, and also fails if input is left over.
func (r *Reader) Done() error {
	if len(r.rest) > 0 {
		return ErrMalformed
	}
	return r.Err()
}
