package packfile

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

// randomDelta makes a delta of some copies and insertions, which may repeat and reorder its base.
func randomDelta(random *rand.Rand, base []byte) []byte {
	var instructions []byte
	size := 0
	for range 1 + random.IntN([]int{3, 40}[random.IntN(2)]) {
		if len(base) == 0 || size > 1<<18 || random.IntN(3) == 0 {
			inserted := binary.AppendUvarint([]byte("new"), random.Uint64())
			instructions, size = appendInsert(instructions, inserted), size+len(inserted)
			continue
		}
		offset := random.IntN(len(base))
		length := 1 + random.IntN(len(base)-offset)
		instructions, size = appendCopy(instructions, offset, length), size+length
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(len(base))), uint64(size)), instructions...)
}

func TestAChainGivesWhatItsDeltasDoOneByOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 400 {
		base := make([]byte, random.IntN([]int{100, 200_000}[random.IntN(2)]))
		_, _ = rand.NewChaCha8([32]byte{}).Read(base)
		var deltas [][]byte
		var failure error
		want := base
		for len(deltas) < 8 && failure == nil {
			delta := randomDelta(random, want)
			if random.IntN(30) == 0 {
				delta[random.IntN(len(delta))] = byte(random.Uint32())
			}
			deltas = append(deltas, delta)
			want, failure = ApplyDelta(want, delta)
		}
		got, err := ApplyChain(base, deltas, func(int64) error { return nil })
		if !bytes.Equal(got, want) || (err == nil) != (failure == nil) {
			t.Fatalf("got %d bytes and %v, want %d and %v", len(got), err, len(want), failure)
		}
	}
}

func TestAChainOfSmallChangesCopiesItsObjectAboutOnce(t *testing.T) {
	base := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(base)
	var deltas [][]byte
	want := base
	for i := range 50 {
		next := slices.Insert(slices.Clone(want), i*7919*50%len(want), []byte("an entry")...)
		deltas, want = append(deltas, Diff(want, next)), next
	}
	var work int64
	got, err := ApplyChain(base, deltas, func(bytes int64) error { work += bytes; return nil })
	if err != nil || !bytes.Equal(got, want) || work > 2*int64(len(want)) {
		t.Errorf("%d bytes took the work of %d, %v", len(got), work, err)
	}
}
