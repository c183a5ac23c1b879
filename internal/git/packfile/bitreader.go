package packfile

import (
	"bufio"
	"encoding/binary"
)

// lookaheadBytes is how much a bitReader waits for. It is less than the checksums that end an entry and
// its pack, so that it never waits for bytes that the client will not send.
const lookaheadBytes = 16

// A bitReader reads bits, lowest first. Past the end of its input it reads zeros, and finish says so.
type bitReader struct {
	in     *bufio.Reader // nil if src is all there is
	src    []byte        // a view of what in has buffered, or of padded
	at     int
	buffer uint64 // count bits that come before src[at]
	count  uint

	padded [2 * lookaheadBytes]byte // the last of the input, then zeros
	ended  bool                     // src is padded
	real   int                      // how much of padded is input
}

// rewind puts the whole bytes of the buffer back.
func (r *bitReader) rewind() {
	r.at, r.count = r.at-int(r.count/8), r.count%8
	r.buffer &= 1<<r.count - 1
}

// advance makes sure of lookaheadBytes in src. It fails once the padding too has been used up.
func (r *bitReader) advance() bool {
	if r.ended {
		return false
	}
	r.rewind()
	if r.in == nil {
		r.src = r.src[r.at:]
	} else {
		_, _ = r.in.Discard(r.at)
		r.src, _ = r.in.Peek(lookaheadBytes)
		if len(r.src) == lookaheadBytes {
			r.src, _ = r.in.Peek(r.in.Buffered())
		}
	}
	r.at = 0
	if len(r.src) < lookaheadBytes {
		r.real, r.src, r.ended = copy(r.padded[:], r.src), r.padded[:], true
	}
	return true
}

// fill makes sure of 32 bits in the buffer.
func (r *bitReader) fill() {
	if r.count >= 32 {
		return
	}
	if r.at+8 > len(r.src) && !r.advance() {
		r.at, r.real = lookaheadBytes, -1 // it is too late to matter which zeros are read
	}
	r.buffer |= binary.LittleEndian.Uint64(r.src[r.at:]) << r.count
	r.at, r.count = r.at+int(63-r.count)>>3, r.count|56
}

// take reads up to 32 bits.
func (r *bitReader) take(n uint) int {
	r.fill()
	value := r.buffer & (1<<n - 1)
	r.buffer, r.count = r.buffer>>n, r.count-n
	return int(value)
}

// align skips to the start of a byte.
func (r *bitReader) align() { r.take(r.count % 8) }

// read copies some aligned bytes, and none only if the input has ended.
func (r *bitReader) read(p []byte) int {
	r.rewind()
	if r.at == len(r.src) {
		r.advance()
	}
	n := copy(p, r.src[r.at:])
	r.at += n
	return n
}

// finish leaves in just after the last bit read, and reports whether all that was read was input.
func (r *bitReader) finish() bool {
	r.rewind()
	if r.in != nil {
		_, _ = r.in.Discard(r.at)
	}
	return !r.ended || r.at <= r.real
}
