package packfile

import (
	"bufio"
	"math"
	"math/bits"
	"sync"
)

// Inflating is the largest cost of a push. General libraries read a byte at a time and write through a
// window of their own. We know each size in advance, and that a trailer follows, so this inflater reads
// a word at a time and writes in place. See journal/inflate.md.

const (
	// maxInflateRatio is the most that deflate can expand: 258 bytes from two bits.
	maxInflateRatio = 1032
	// historyBytes is how far back a match can reach.
	historyBytes = 32 << 10
	// windowBytes is the buffer that a stream passes through if it is not to be kept.
	windowBytes = 4 * historyBytes
	// maxStepBytes is more than one turn of the decoding loop writes.
	maxStepBytes = 512
)

var (
	errBadStream = invalid("the pack is corrupt: an entry does not inflate")
	errWrongSize = invalid("the pack is corrupt: an entry does not inflate to its stated size")
)

// Inflate reads the zlib stream at the start of src, which must hold exactly size bytes.
func Inflate(src []byte, size int64) ([]byte, error) {
	if size < 0 || size > maxInflateRatio*int64(len(src)) {
		return nil, errWrongSize
	}
	data := make([]byte, size)
	if err := inflate(bitReader{src: src}, size, data, nil); err != nil {
		return nil, err
	}
	return data, nil
}

// inflateFrom consumes a zlib stream of the given size, and shows its bytes to visit unless that is nil.
// They are left in data, unless that is nil. It may wait for lookaheadBytes past the compressed data.
func inflateFrom(in *bufio.Reader, size int64, data []byte, visit func(chunk []byte) error) error {
	return inflate(bitReader{in: in}, size, data, visit)
}

// An inflater accepts exactly the streams that zlib does. Entries are served as they were pushed, so
// one that only we could read would break every clone.
type inflater struct {
	bitReader
	literals, distances huffman

	out      []byte
	written  int // to out
	visited  int // of out
	slideAt  int // once written is past this, out must be emptied
	left     int64
	visit    func(chunk []byte) error
	checksum adler
	window   []byte
}

var inflaters = sync.Pool{New: func() any { return new(inflater) }}

func inflate(from bitReader, size int64, data []byte, visit func(chunk []byte) error) error {
	z := inflaters.Get().(*inflater)
	z.bitReader, z.left, z.visit = from, size, visit
	z.out, z.written, z.visited, z.slideAt = data, 0, 0, math.MaxInt
	if data == nil {
		if z.window == nil {
			z.window = make([]byte, windowBytes)
		}
		z.out, z.slideAt = z.window, windowBytes-maxStepBytes
	}
	z.checksum = 1
	err := z.readStream()
	if !z.finish() {
		err = errTruncated
	}
	z.bitReader, z.out, z.visit = bitReader{}, nil, nil
	inflaters.Put(z)
	return err
}

func (z *inflater) readStream() error {
	const deflateMethod, maxWindowLog, presetDictionary = 8, 7, 0x20
	method, flags := z.take(8), z.take(8)
	isDeflate := method&0x0f == deflateMethod && method>>4 <= maxWindowLog
	soundFlags := (method<<8|flags)%31 == 0 && flags&presetDictionary == 0
	if !isDeflate || !soundFlags {
		return errBadStream
	}
	for last := false; !last; {
		last = z.take(1) == 1
		if err := z.readBlock(); err != nil {
			return err
		}
	}
	if err := z.show(); err != nil {
		return err
	}
	if z.left > 0 {
		return errWrongSize
	}
	z.align()
	if bits.ReverseBytes32(uint32(z.take(32))) != uint32(z.checksum) {
		return errBadStream
	}
	return nil
}

func (z *inflater) readBlock() error {
	const stored, fixed, dynamic = 0, 1, 2
	switch kind := z.take(2); {
	case kind == stored:
		return z.readStored()
	case kind == fixed:
		codes := fixedCodes()
		return z.readSymbols(&codes[0], &codes[1])
	case kind == dynamic && z.readCodes(&z.literals, &z.distances):
		return z.readSymbols(&z.literals, &z.distances)
	default:
		return errBadStream
	}
}

func (z *inflater) readStored() error {
	z.align()
	size := z.take(16)
	if size^z.take(16) != 0xffff {
		return errBadStream
	}
	for size > 0 {
		if z.written > z.slideAt {
			if err := z.slide(); err != nil {
				return err
			}
		}
		if z.written == len(z.out) {
			return errWrongSize
		}
		n := z.read(z.out[z.written:min(z.written+size, len(z.out))])
		if n == 0 {
			return errTruncated
		}
		z.written, size = z.written+n, size-n
	}
	return nil
}

// readSymbols decodes up to the end of a block.
func (z *inflater) readSymbols(literals, distances *huffman) error {
	for {
		if ended, err := z.decode(literals, distances); ended || err != nil {
			return err
		}
		if z.written > z.slideAt {
			if err := z.slide(); err != nil {
				return err
			}
		} else if !z.advance() {
			return errTruncated
		}
	}
}

// show accounts for what has been written since the last call.
func (z *inflater) show() error {
	chunk := z.out[z.visited:z.written]
	z.left -= int64(len(chunk))
	if z.left < 0 {
		return errWrongSize
	}
	z.visited = z.written
	z.checksum = z.checksum.update(chunk)
	if z.visit == nil {
		return nil
	}
	return z.visit(chunk)
}

// slide empties the window of all that no match can reach.
func (z *inflater) slide() error {
	err := z.show()
	z.written = copy(z.out, z.out[z.written-historyBytes:z.written])
	z.visited = z.written
	return err
}
