package packstore

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
)

const (
	// SumBytes is the length of a block's checksum.
	SumBytes = 4
	// SealedBlockBytes is the length of a whole block with its checksum.
	SealedBlockBytes = BlockBytes + SumBytes
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sum is the checksum of block number n of a pack. It covers the name and the number, so that
// intact bytes from the wrong place fail it too.
func Sum(name Name, n int64, block []byte) uint32 {
	key := name.Key()
	place := binary.BigEndian.AppendUint64(key[:], uint64(n))
	return crc32.Update(crc32.Checksum(place, castagnoli), castagnoli, block)
}

// AppendChecksummed appends the blocks of data to dst, each followed by its checksum; the first is block number
// first. A pack is sealed where it is written, and stays so on the wire and on disk until it is read.
func AppendChecksummed(dst []byte, name Name, first int64, data []byte) []byte {
	dst = slices.Grow(dst, int(SealedSize(int64(len(data)))))
	for block := range slices.Chunk(data, BlockBytes) {
		dst = binary.BigEndian.AppendUint32(append(dst, block...), Sum(name, first, block))
		first++
	}
	return dst
}

// Unseal checks sealed blocks and returns their contents, without copying them.
func Unseal(name Name, first int64, sealed []byte) ([][]byte, error) {
	blocks := make([][]byte, 0, len(sealed)/SealedBlockBytes+1)
	for block := range slices.Chunk(sealed, SealedBlockBytes) {
		n, end := first+int64(len(blocks)), len(block)-SumBytes
		if end <= 0 || binary.BigEndian.Uint32(block[end:]) != Sum(name, n, block[:end]) {
			return nil, fmt.Errorf("block %d of %s: %w", n, name, ErrDamaged)
		}
		blocks = append(blocks, block[:end:end])
	}
	return blocks, nil
}

// SealedSize returns how long size bytes are once sealed.
func SealedSize(size int64) int64 { return size + (size+BlockBytes-1)/BlockBytes*SumBytes }

// UnsealedSize undoes SealedSize.
func UnsealedSize(sealed int64) int64 {
	return sealed - (sealed+SealedBlockBytes-1)/SealedBlockBytes*SumBytes
}
