package packfile

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"
)

const (
	// blockBytes is the shortest match that Diff looks for, and the spacing of its index.
	blockBytes = 16
	// maxCandidates bounds the matches tried at one place, which keeps repetitive data linear.
	maxCandidates = 32
	// goodMatchBytes is a match long enough to stop looking for a better one.
	goodMatchBytes = 4096
	// maxPooledDiffBytes is the largest object whose Diff leaves its memory to the next.
	maxPooledDiffBytes = 256 << 10
)

// Diff returns a delta that makes target of base, or nil if it would be over half of target's size.
func Diff(base, target []byte) []byte {
	if len(base) > math.MaxInt32 {
		return nil
	}
	x := new(blockIndex)
	if max(len(base), len(target)) <= maxPooledDiffBytes {
		x = blockIndexes.Get().(*blockIndex)
		defer blockIndexes.Put(x)
	}
	delta := binary.AppendUvarint(x.delta[:0], uint64(len(base)))
	delta = binary.AppendUvarint(delta, uint64(len(target)))
	limit := len(target) / 2

	// Most edits touch one place, and then there is no need to index the base.
	head := worthCopying(commonPrefix(base, target))
	tail := worthCopying(commonSuffix(base, target[head:]))
	delta = appendCopy(delta, 0, head)
	if middle := target[head : len(target)-tail]; len(middle) < 2*blockBytes {
		delta = appendInsert(delta, middle)
	} else if delta = x.encode(delta, base, middle, limit); delta == nil {
		return nil
	}
	if x.delta = appendCopy(delta, len(base)-tail, tail); len(x.delta) > limit {
		return nil
	}
	return bytes.Clone(x.delta)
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
	first []int32 // by hash
	next  []int32 // by block
	// filter has a bit for each hash, with four more bits to it. Most probes miss, and this tells so with a branch that is foreseen.
	filter []uint16
	shift  uint
	// delta is where the last was built.
	delta []byte
}

var blockIndexes = sync.Pool{New: func() any { return new(blockIndex) }}

func zeroed[T any](old []T, length int) []T { return append(old[:0], make([]T, length)...) }

func (x *blockIndex) build(base []byte) {
	blocks := len(base) / blockBytes
	width := bits.Len(uint(blocks)) + 1
	x.first, x.filter, x.next, x.shift = zeroed(x.first, 1<<width), zeroed(x.filter, 1<<width), zeroed(x.next, blocks+1), uint(60-width)
	for block := blocks; block > 0; block-- { // backward, so that a run is matched from its start
		hash := hashOf(base[(block-1)*blockBytes:], x.shift)
		x.filter[hash/16] |= 1 << (hash % 16)
		x.next[block], x.first[hash/16] = x.first[hash/16], int32(block)
	}
}

func hashOf(block []byte, shift uint) uint64 {
	high, low := binary.LittleEndian.Uint64(block[8:blockBytes]), binary.LittleEndian.Uint64(block)
	return (bits.RotateLeft64(low*0x9e3779b97f4a7c15, 31) + high) * 0xc2b2ae3d27d4eb4f >> (shift & 63)
}

// skip returns the first place from at at which a block of the base may be, or else one with no room for a block.
func (x *blockIndex) skip(target []byte, at int) (_ int, hash uint64) {
	for filter, shift := x.filter, x.shift; at+blockBytes <= len(target); at++ {
		if hash = hashOf(target[at:at+blockBytes], shift); filter[hash/16]>>(hash%16)&1 != 0 {
			break
		}
	}
	return at, hash
}

// encode appends instructions that yield target, or returns nil once the delta is sure to pass limit.
func (x *blockIndex) encode(delta, base, target []byte, limit int) []byte {
	x.build(base)
	delta = slices.Grow(delta, min(limit, maxPooledDiffBytes))
	x.delta = delta
	done := 0
	for at := 0; ; {
		last := min(len(target), done+limit-len(delta)+2*blockBytes) // What is inserted past this would not fit.
		var hash uint64
		if at, hash = x.skip(target[:max(last, 0)], at); at+blockBytes > len(target) {
			return appendInsert(delta, target[done:])
		} else if at+blockBytes > last {
			return nil
		}
		offset, length := x.longestMatch(base, target[at:], x.first[hash/16])
		if length < blockBytes {
			at++
			continue
		}
		back := commonSuffix(base[:offset], target[done:at])
		delta = appendInsert(delta, target[done:at-back])
		delta = appendCopy(delta, offset-back, length+back)
		at += length
		done = at
	}
}

func (x *blockIndex) longestMatch(base, target []byte, block int32) (offset, length int) {
	for tries := 0; block != 0 && tries < maxCandidates && length < goodMatchBytes; tries++ {
		start := int(block-1) * blockBytes
		if n := commonPrefix(base[start:], target); n > length {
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
