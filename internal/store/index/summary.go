package index

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// Under load every partition differs between any two nodes, if only by a set or two. So a node that is to be sent some
// partitions first says what it has of them, in a summary, and is then sent only the other sets.

// A summary has a hash of each set, end to end. It is cut at maxSummaryBytes (I7), and the sets beyond are sent in vain.
const hashBytes, maxSummaryBytes = 8, 1 << 20

func (e encodedSet) hash() uint64 {
	var sum xxhash.Digest
	sum.ResetWithSeed(xxhash.Sum64(e.key))
	_, _ = sum.Write(e.entries) // It never fails.
	return sum.Sum64()
}

func (t *table) summarize(some []partition) (summary []byte, _ error) {
	t.beginBulk()
	defer t.endBulk()
	for _, on := range some {
		err := t.scan(on.firstKey(), func(e encodedSet) bool {
			summary = binary.BigEndian.AppendUint64(summary, e.hash())
			return len(summary) < maxSummaryBytes
		})
		if err != nil {
			return nil, err
		}
	}
	return summary, nil
}

// listedIn returns whether a summary has a set.
func listedIn(summary []byte) func(encodedSet) bool {
	hashes := make(map[uint64]bool, len(summary)/hashBytes)
	for ; len(summary) >= hashBytes; summary = summary[hashBytes:] {
		hashes[binary.BigEndian.Uint64(summary)] = true
	}
	return func(e encodedSet) bool { return len(hashes) > 0 && hashes[e.hash()] }
}
