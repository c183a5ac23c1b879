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
	// ChecksummedBlockBytes is the length of a whole block with its checksum.
	ChecksummedBlockBytes = BlockBytes + SumBytes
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
// first. Checksums are added where a pack is written, and stay with it on the wire and on disk until it is read.
func AppendChecksummed(dst []byte, name Name, first int64, data []byte) []byte {
	dst = slices.Grow(dst, int(ChecksummedSize(int64(len(data)))))
	for block := range slices.Chunk(data, BlockBytes) {
		dst = binary.BigEndian.AppendUint32(append(dst, block...), Sum(name, first, block))
		first++
	}
	return dst
}

// VerifyBlocks checks blocks against their checksums and returns their contents, without copying them.
func VerifyBlocks(name Name, first int64, checksummed []byte) ([][]byte, error) {
	blocks := make([][]byte, 0, len(checksummed)/ChecksummedBlockBytes+1)
	for block := range slices.Chunk(checksummed, ChecksummedBlockBytes) {
		n, end := first+int64(len(blocks)), len(block)-SumBytes
		if end <= 0 || binary.BigEndian.Uint32(block[end:]) != Sum(name, n, block[:end]) {
			return nil, fmt.Errorf("block %d of %s: %w", n, name, ErrDamaged)
		}
		blocks = append(blocks, block[:end:end])
	}
	return blocks, nil
}

// ChecksummedSize returns how long size bytes are with their checksums.
func ChecksummedSize(size int64) int64 { return size + (size+BlockBytes-1)/BlockBytes*SumBytes }

// ContentSize undoes ChecksummedSize.
func ContentSize(checksummed int64) int64 {
	return checksummed - (checksummed+ChecksummedBlockBytes-1)/ChecksummedBlockBytes*SumBytes
}
