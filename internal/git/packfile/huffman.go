package packfile

import (
	"bytes"
	"math/bits"
	"slices"
	"sync"
)

// The codes of RFC 1951.
const (
	maxCodeBits  = 15
	maxLiterals  = 286 // the bytes, the end of a block, and the lengths of matches
	maxDistances = 30
	endOfBlock   = 256

	// Codes up to tableBits long are looked up. The longer ones are rare, and are searched for.
	tableBits = 10
	tableMask = 1<<tableBits - 1
)

// A symbol says what a code means and how long it is. From the lowest bit: six bits for the length of
// the code with its extra bits, two unused, four for the length of the code alone, flags, and a value.
type symbol uint32

const (
	isLiteral symbol = 1 << (12 + iota)
	isMatch          // a length or a distance
	isEnd
)

func (s symbol) allBits() uint  { return uint(s & 63) }
func (s symbol) codeBits() uint { return uint(s >> 8 & 15) }
func (s symbol) value() int     { return int(s >> 16) }

// read adds the extra bits, which follow the code at the start of buffer, to the value.
func (s symbol) read(buffer uint64) int {
	return s.value() + int(buffer&(1<<s.allBits()-1)>>s.codeBits())
}

// take returns a literal, and what the bytes written and the bit buffer become with it.
func (s symbol) take(written int, buffer uint64, count uint) (byte, int, uint64, uint) {
	return byte(s.value()), written + 1, buffer >> s.allBits(), count - s.allBits()
}

// fault says what is wrong if a symbol other than a match stops the decoding.
func (s symbol) fault() error {
	switch {
	case s&isEnd != 0:
		return nil
	case s&isLiteral != 0:
		return errWrongSize
	default:
		return errBadStream
	}
}

// The meanings of the symbols. The two at the end of each alphabet have none.
var literalAlphabet, distanceAlphabet = alphabets()

func alphabets() (literals [maxLiterals + 2]symbol, distances [maxDistances + 2]symbol) {
	for i := range symbol(endOfBlock) {
		literals[i] = isLiteral | i<<16
	}
	literals[endOfBlock], literals[maxLiterals-1] = isEnd, isMatch|258<<16
	ranges := func(symbols []symbol, value symbol, perExtraBit int) {
		for i := range symbols {
			extraBits := symbol(max(0, i/perExtraBit-1))
			symbols[i], value = isMatch|value<<16|extraBits, value+1<<extraBits
		}
	}
	ranges(literals[endOfBlock+1:maxLiterals-1], 3, 4)
	ranges(distances[:maxDistances], 1, 2)
	return literals, distances
}

// A huffman decodes one canonical prefix code.
type huffman struct {
	table  [1 << tableBits]symbol  // by the next bits; zero if the code is longer or unassigned
	counts [maxCodeBits + 1]uint16 // by the length of the code
	sorted [maxLiterals + 2]symbol // by code
}

// build reports whether the lengths make a code. As in zlib, it must use every sequence of bits, unless
// it has no symbol or a single one of one bit.
func (h *huffman) build(lengths []byte, alphabet []symbol, width int) bool {
	clear(h.counts[:])
	for _, length := range lengths {
		h.counts[length&maxCodeBits]++
	}
	var starts [maxCodeBits + 1]uint16
	unused, symbols := 1, uint16(0)
	for length := 1; length <= maxCodeBits; length++ {
		starts[length], symbols = symbols, symbols+h.counts[length]
		unused = 2*unused - int(h.counts[length])
	}
	isLoneCode := symbols <= 1 && symbols == h.counts[1]
	if unused != 0 && !isLoneCode {
		return false
	}
	for i, length := range lengths {
		length &= maxCodeBits
		if length > 0 {
			h.sorted[starts[length]] = alphabet[i] + symbol(length)<<8 + symbol(length)
			starts[length]++
		}
	}
	// The table for codes of one more bit is two copies of this one, plus the new codes.
	h.table[0] = 0
	code, rest := uint16(0), h.sorted[:]
	for length := 1; length <= width; length++ {
		copy(h.table[1<<(length-1):], h.table[:1<<(length-1)])
		for _, s := range rest[:h.counts[length]] {
			h.table[bits.Reverse16(code)>>(16-length)&tableMask] = s
			code++
		}
		code, rest = code<<1, rest[h.counts[length]:]
	}
	return true
}

// search decodes a bit at a time. It returns zero for an unassigned code.
func (h *huffman) search(buffer uint64) symbol {
	rank, skipped := 0, 0 // the code's rank among those of its length, and how many are shorter
	for _, count := range h.counts[1:] {
		if rank = rank<<1 | int(buffer&1); rank < int(count) {
			return h.sorted[skipped+rank]
		}
		rank, skipped, buffer = rank-int(count), skipped+int(count), buffer>>1
	}
	return 0
}

var fixedCodes = sync.OnceValue(func() *[2]huffman {
	run := func(length byte, count int) []byte { return bytes.Repeat([]byte{length}, count) }
	var codes [2]huffman
	codes[0].build(slices.Concat(run(8, 144), run(9, 112), run(7, 24), run(8, 8)), literalAlphabet[:], tableBits)
	codes[1].build(run(5, 32), distanceAlphabet[:], tableBits)
	return &codes
})

// readCodes reads the two codes that open a dynamic block, and reports whether they are valid.
func (r *bitReader) readCodes(literals, distances *huffman) bool {
	const lengthCodeBits = 7
	order := [...]byte{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}
	literalCount, distanceCount := 257+r.take(5), 1+r.take(5)
	// The lengths of the codes are themselves coded, and that code borrows the place of the distances'.
	var lengths [maxLiterals + maxDistances]byte
	for _, i := range order[:4+r.take(4)] {
		lengths[i] = byte(r.take(3))
	}
	return literalCount <= maxLiterals && distanceCount <= maxDistances &&
		distances.build(lengths[:len(order)], literalAlphabet[:], lengthCodeBits) &&
		r.readLengths(lengths[:literalCount+distanceCount], distances.table[:1<<lengthCodeBits]) &&
		literals.build(lengths[:literalCount], literalAlphabet[:], tableBits) &&
		distances.build(lengths[literalCount:][:distanceCount], distanceAlphabet[:], tableBits)
}

func (r *bitReader) readLengths(lengths []byte, table []symbol) bool {
	const repeatLast, repeatZero, repeatZeroOften = 16, 17, 18
	for i := 0; i < len(lengths); {
		r.fill()
		s := table[r.buffer&uint64(len(table)-1)]
		r.buffer, r.count = r.buffer>>s.allBits(), r.count-s.allBits()
		length, times := byte(s.value()), 1
		repeatsNothing := length == repeatLast && i == 0
		switch {
		case s == 0 || repeatsNothing:
			return false
		case length == repeatLast:
			length, times = lengths[i-1], 3+r.take(2)
		case length == repeatZero:
			length, times = 0, 3+r.take(3)
		case length == repeatZeroOften:
			length, times = 0, 11+r.take(7)
		}
		if i+times > len(lengths) {
			return false
		}
		for end := i + times; i < end; i++ {
			lengths[i] = length
		}
	}
	return true
}
