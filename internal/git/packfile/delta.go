package packfile

import "encoding/binary"

// A delta is the sizes of its base and its result, then instructions. An instruction with its top bit
// set copies from the base; its other bits say which bytes of an offset and a length follow. Any other
// inserts that many of the bytes that follow.
const (
	copyBit        = 0x80
	maxInsertBytes = 0x7f
	// maxCopyBytes is the longest copy that Git writes, and the meaning of a length of zero.
	maxCopyBytes = 1 << 16
	// minDeltaBytes is the shortest delta that Git applies.
	minDeltaBytes = 4
)

var errBadDelta = invalid("the pack is corrupt: a delta is malformed or does not fit its base")

func openDelta(delta []byte) (baseSize, resultSize int64, instructions []byte, err error) {
	var sizes [2]int64
	for i := range sizes {
		size, n := binary.Uvarint(delta[:min(len(delta), maxVarintBytes)])
		if n <= 0 {
			return 0, 0, nil, errBadDelta
		}
		sizes[i], delta = int64(size), delta[n:]
	}
	return sizes[0], sizes[1], delta, nil
}

// ApplyDelta returns the object that delta makes of base. A few bytes can make a huge one, so a
// stranger's delta must have come through Receive, which bounds it.
func ApplyDelta(base, delta []byte) ([]byte, error) {
	baseSize, resultSize, instructions, err := openDelta(delta)
	if err != nil || baseSize != int64(len(base)) || len(delta) < minDeltaBytes {
		return nil, errBadDelta
	}
	// A dry run, so that a false size allocates nothing.
	size := int64(0)
	for rest := instructions; len(rest) > 0; {
		var piece []byte
		if piece, rest = nextPiece(base, rest); piece == nil {
			return nil, errBadDelta
		}
		size += int64(len(piece))
	}
	if size != resultSize {
		return nil, errBadDelta
	}
	result := make([]byte, 0, size)
	for rest := instructions; len(rest) > 0; {
		var piece []byte
		piece, rest = nextPiece(base, rest)
		result = append(result, piece...)
	}
	return result, nil
}

// nextPiece returns the bytes that the first instruction yields, or nil if it is malformed.
func nextPiece(base, instructions []byte) (piece, rest []byte) {
	in, rest := nextInstruction(instructions)
	switch {
	case !in.fits(int64(len(base))):
		return nil, nil
	case in.insert != nil:
		return in.insert, rest
	}
	return base[in.offset : in.offset+in.length], rest
}

// An instruction either inserts some bytes, or copies a range of the base. The zero instruction is malformed.
type instruction struct {
	insert         []byte
	offset, length int64
}

func (in instruction) fits(baseSize int64) bool {
	return in.insert != nil || in.length > 0 && in.offset+in.length <= baseSize
}

func nextInstruction(instructions []byte) (_ instruction, rest []byte) {
	op, rest := instructions[0], instructions[1:]
	if op&copyBit == 0 {
		if op == 0 || int(op) > len(rest) {
			return instruction{}, nil
		}
		return instruction{insert: rest[:op]}, rest[op:]
	}
	var fields int64 // four bytes of offset, then three of length
	for i := range 7 {
		if op&(1<<i) != 0 {
			if len(rest) == 0 {
				return instruction{}, nil
			}
			fields, rest = fields|int64(rest[0])<<(8*i), rest[1:]
		}
	}
	in := instruction{offset: fields & 0xffffffff, length: fields >> 32}
	if in.length == 0 {
		in.length = maxCopyBytes
	}
	return in, rest
}

func appendCopy(delta []byte, offset, length int) []byte {
	for length > 0 {
		n := min(length, maxCopyBytes)
		op := len(delta)
		delta = append(delta, copyBit)
		fields := uint64(offset) | uint64(n%maxCopyBytes)<<32
		for i := range 7 {
			if b := byte(fields >> (8 * i)); b != 0 {
				delta = append(delta, b)
				delta[op] |= 1 << i
			}
		}
		offset, length = offset+n, length-n
	}
	return delta
}

func appendInsert(delta, data []byte) []byte {
	for len(data) > 0 {
		n := min(len(data), maxInsertBytes)
		delta, data = append(append(delta, byte(n)), data[:n]...), data[n:]
	}
	return delta
}
