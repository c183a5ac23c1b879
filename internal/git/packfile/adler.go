package packfile

import "encoding/binary"

// adler is zlib's checksum of the bytes so far, which starts at 1.
type adler uint32

// update is hash/adler32's, eight bytes at a step. That one took a tenth of the time to check a pack.
func (sum adler) update(p []byte) adler {
	const (
		modulus = 65521
		// A word's even or odd bytes add up in four lanes of 16 bits. The sums of their sums fit for runBytes.
		lanes, runBytes = 0x00ff00ff00ff00ff, 16 * 8
		// chunkBytes keep b within 64 bits.
		chunkBytes = 1 << 20
	)
	a, b := uint64(sum&0xffff), uint64(sum>>16)
	for len(p) > 0 {
		chunk := p[:min(len(p), chunkBytes)]
		for p = p[len(chunk):]; len(chunk) >= runBytes; chunk = chunk[runBytes:] {
			var even, odd, evenSums, oddSums uint64
			for run, i := (*[runBytes]byte)(chunk), 0; i <= runBytes-16; i += 16 {
				x, y := binary.LittleEndian.Uint64(run[i:]), binary.LittleEndian.Uint64(run[i+8:])
				even, odd = even+x&lanes, odd+x>>8&lanes
				evenSums, oddSums = evenSums+even, oddSums+odd
				even, odd = even+y&lanes, odd+y>>8&lanes
				evenSums, oddSums = evenSums+even, oddSums+odd
			}
			// The sums of sums count each byte as if it were the first of its word.
			b += runBytes*a + 8*(dot(evenSums, 1, 1, 1, 1)+dot(oddSums, 1, 1, 1, 1)) -
				dot(even+odd, 0, 2, 4, 6) - odd*0x0001000100010001>>48
			a += (even + odd) * 0x0001000100010001 >> 48
		}
		for _, c := range chunk {
			a += uint64(c)
			b += a
		}
		a, b = a%modulus, b%modulus
	}
	return adler(b<<16 | a)
}

// dot adds up four lanes with their weights, from the lowest.
func dot(lanes, w0, w1, w2, w3 uint64) uint64 {
	return lanes&0xffff*w0 + lanes>>16&0xffff*w1 + lanes>>32&0xffff*w2 + lanes>>48*w3
}
