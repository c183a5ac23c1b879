package packfile

import "encoding/binary"

// decode runs until the block ends, or it needs more input or more room. It takes one by one the symbols
// that hurry leaves.
func (z *inflater) decode(literals, distances *huffman) (ended bool, err error) {
	for {
		z.hurry(&literals.table, &distances.table)
		if z.at+8 > len(z.src) || z.written > z.slideAt {
			return false, nil
		}
		// 56 bits are enough for a length and a distance.
		z.buffer |= binary.LittleEndian.Uint64(z.src[z.at:]) << z.count
		z.at, z.count = z.at+int(63-z.count)>>3, z.count|56
		s, length := z.readSymbol(literals)
		if s&isLiteral != 0 && z.written < len(z.out) {
			z.out[z.written] = byte(s.value())
			z.written++
			continue
		}
		if s&isMatch == 0 {
			return s&isEnd != 0, s.fault()
		}
		s, distance := z.readSymbol(distances)
		from, end := z.written-distance, z.written+length
		if s&isMatch == 0 || from < 0 {
			return false, errBadStream
		}
		if end > len(z.out) {
			return false, errWrongSize
		}
		for z.written < end { // a match may overlap what it writes
			z.written += copy(z.out[z.written:end], z.out[from:z.written])
		}
	}
}

func (z *inflater) readSymbol(code *huffman) (s symbol, value int) {
	if s = code.table[z.buffer&tableMask]; s == 0 {
		s = code.search(z.buffer)
	}
	value = s.read(z.buffer)
	z.buffer, z.count = z.buffer>>s.allBits(), z.count-s.allBits()
	return s, value
}

// hurry is the hot loop. It calls nothing, so that its state stays in registers, and stops before
// whatever is not usual: a long code, a fault, a match that overlaps itself, the end of anything.
func (z *inflater) hurry(literals, distances *[1 << tableBits]symbol) {
	const (
		strideBytes = 16                   // what a match writes at a time; the excess is overwritten later
		matchBits   = 2*tableBits + 5 + 13 // the codes of a length and a distance, and their extra bits
	)
	src, at, buffer, count := z.src, z.at, z.buffer, z.count
	out, written := z.out[:min(len(z.out), z.slideAt)], z.written
	for at+8 <= len(src) && written+3 <= len(out) {
		buffer |= binary.LittleEndian.Uint64(src[at:at+8]) << (count & 63)
		at, count = at+int(63-count)>>3, count|56
		s := literals[buffer&tableMask]
		if s&isLiteral != 0 {
			three := (*[3]byte)(out[written : written+3])
			three[0], written, buffer, count = s.take(written, buffer, count)
			if s = literals[buffer&tableMask]; s&isLiteral != 0 {
				three[1], written, buffer, count = s.take(written, buffer, count)
				if s = literals[buffer&tableMask]; s&isLiteral != 0 {
					three[2], written, buffer, count = s.take(written, buffer, count)
					continue
				}
			}
			if count < matchBits {
				continue
			}
		}
		rest := buffer >> s.allBits()
		d := distances[rest&tableMask]
		length, distance := s.read(buffer), d.read(rest)
		end, from := written+length, written-distance
		if s&d&isMatch == 0 || from < 0 || distance < min(length, strideBytes) || end+strideBytes > len(out) {
			break
		}
		buffer, count = rest>>d.allBits(), count-s.allBits()-d.allBits()
		for {
			stride := [strideBytes]byte(out[from : from+strideBytes])
			*(*[strideBytes]byte)(out[written : written+strideBytes]) = stride
			if written, from = written+strideBytes, from+strideBytes; written >= end {
				break
			}
		}
		written = end
	}
	z.at, z.buffer, z.count, z.written = at, buffer, count, written
}
