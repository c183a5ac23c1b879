package packfile

import (
	"encoding/binary"
	"math"
	"math/bits"
)

const (
	// blockBytes is the shortest match that Diff looks for, and the spacing of its index.
	blockBytes = 16
	// maxCandidates bounds the matches tried at one place, which keeps repetitive data linear.
	maxCandidates = 32
	// goodMatchBytes is a match long enough to stop looking for a better one.
	goodMatchBytes = 4096
)

// Diff returns a delta that makes target of base, or nil if it would be over half of target's size.
func Diff(base, target []byte) []byte {
	if len(base) > math.MaxInt32 {
		return nil
	}
	delta := binary.AppendUvarint(make([]byte, 0, 64), uint64(len(base)))
	delta = binary.AppendUvarint(delta, uint64(len(target)))
	limit := len(target) / 2

	// Most edits touch one place, and then there is no need to index the base.
	head := worthCopying(commonPrefix(base, target))
	tail := worthCopying(commonSuffix(base, target[head:]))
	delta = appendCopy(delta, 0, head)
	if middle := target[head : len(target)-tail]; len(middle) < 2*blockBytes {
		delta = appendInsert(delta, middle)
	} else if delta = indexBlocks(base).encode(delta, middle, limit); delta == nil {
		return nil
	}
	if delta = appendCopy(delta, len(base)-tail, tail); len(delta) > limit {
		return nil
	}
	return delta
}

func worthCopying(length int) int {
	const copyInstructionBytes = 4
	if length <= copyInstructionBytes {
		return 0
	}
	return length
}

// A blockIndex is a hash table of the base's aligned blocks, which it numbers from 1.
type blockIndex struct {
	base  []byte
	first []int32 // by hash
	next  []int32 // by block
	shift int
}

func indexBlocks(base []byte) blockIndex {
	blocks := len(base) / blockBytes
	width := bits.Len(uint(blocks)) + 1 // most probes miss, and should find an empty bucket
	table := make([]int32, 1<<width+blocks+1)
	x := blockIndex{base: base, first: table[:1<<width], next: table[1<<width:], shift: 64 - width}
	for block := blocks; block > 0; block-- { // backward, so that a run is matched from its start
		bucket := x.bucket(base[(block-1)*blockBytes:])
		x.next[block], *bucket = *bucket, int32(block)
	}
	return x
}

func (x *blockIndex) bucket(block []byte) *int32 {
	low, high := binary.LittleEndian.Uint64(block), binary.LittleEndian.Uint64(block[8:])
	return &x.first[(bits.RotateLeft64(low*0x9e3779b97f4a7c15, 31)+high)*0xc2b2ae3d27d4eb4f>>x.shift]
}

// encode appends instructions that yield target, or returns nil once the delta is sure to pass limit.
func (x blockIndex) encode(delta, target []byte, limit int) []byte {
	done := 0
	for at := 0; at+blockBytes <= len(target); {
		offset, length := x.longestMatch(target[at:])
		if length < blockBytes {
			at++
			if len(delta)+at-done > limit+blockBytes {
				return nil
			}
			continue
		}
		back := commonSuffix(x.base[:offset], target[done:at])
		delta = appendInsert(delta, target[done:at-back])
		delta = appendCopy(delta, offset-back, length+back)
		at += length
		done = at
	}
	return appendInsert(delta, target[done:])
}

func (x *blockIndex) longestMatch(target []byte) (offset, length int) {
	block := *x.bucket(target)
	for tries := 0; block != 0 && tries < maxCandidates && length < goodMatchBytes; tries++ {
		start := int(block-1) * blockBytes
		if n := commonPrefix(x.base[start:], target); n > length {
			offset, length = start, n
		}
		block = x.next[block]
	}
	return offset, length
}

func commonPrefix(a, b []byte) (n int) {
	limit := min(len(a), len(b))
	for ; n+8 <= limit; n += 8 {
		if x := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); x != 0 {
			return n + bits.TrailingZeros64(x)/8
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

func commonSuffix(a, b []byte) (n int) {
	limit := min(len(a), len(b))
	for ; n+8 <= limit; n += 8 {
		x := binary.LittleEndian.Uint64(a[len(a)-n-8:]) ^ binary.LittleEndian.Uint64(b[len(b)-n-8:])
		if x != 0 {
			return n + bits.LeadingZeros64(x)/8
		}
	}
	for n < limit && a[len(a)-n-1] == b[len(b)-n-1] {
		n++
	}
	return n
}
