package synth

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
)

var corpus = sync.OnceValue(NewCorpus)

func checkedOut(t testing.TB) (Work, Finder) {
	var pack Pack
	first := corpus().Snapshot(500, Change{Seed: 1}, &pack)
	nothing := func(object.ID) Object { return Object{} }
	objects, err := Unpack(pack.Seal(), nothing)
	if err != nil {
		t.Fatal(err)
	}
	work, err := Checkout(objects.Or(nothing), first, 2)
	if err != nil {
		t.Fatal(err)
	}
	return work, objects.Or(nothing)
}

func TestPushesAreTwentyKiBOfCompressibleText(t *testing.T) {
	work, find := checkedOut(t)
	var sizes []int
	var packed, plain int
	for seed := range uint64(401) {
		var pack Pack
		corpus().Commit(work, Change{Seed: seed}, &pack)
		objects, err := Unpack(pack.Seal(), find)
		if err != nil {
			t.Fatal(err)
		}
		for _, e := range pack.Entries {
			plain += len(objects[e.ID].Data)
			if find(e.ID).Type != 0 || objects[e.ID].Type == 0 {
				t.Fatalf("%s is old or misnamed", e.ID)
			}
		}
		sizes, packed = append(sizes, len(pack.Seal())), packed+len(pack.Seal())
	}
	slices.Sort(sizes)
	if median := sizes[len(sizes)/2]; median < 18<<10 || median > 22<<10 {
		t.Errorf("the median pack has %d bytes", median)
	}
	if ratio := float64(plain) / float64(packed); ratio < 2.5 || ratio > 5 {
		t.Errorf("objects compress %.1f times", ratio)
	}
}

func TestChangeCanBeMadeAgain(t *testing.T) {
	work, _ := checkedOut(t)
	var first, again Pack
	corpus().Commit(work, Change{Seed: 7}, &first)
	corpus().Commit(work, Change{Seed: 7}, &again)
	if !bytes.Equal(first.Seal(), again.Seal()) {
		t.Error("the same change gave different packs")
	}
}

func TestCopiesSpotsAnyDifference(t *testing.T) {
	work, _ := checkedOut(t)
	var pack Pack
	corpus().Commit(work, Change{Seed: 7}, &pack)
	reversed := slices.Clone(pack.Entries)
	slices.Reverse(reversed)
	if !Copies(pack.Seal(), reversed) {
		t.Error("the order of entries mattered")
	}
	if Copies(pack.Seal(), reversed[1:]) || Copies(pack.Seal(), append(reversed, reversed[0])) {
		t.Error("an extra or a missing entry passed")
	}
	pack.data[len(pack.data)/2] ^= 1
	if Copies(pack.Seal(), reversed) {
		t.Error("a flipped bit under a good checksum passed")
	}
}

func BenchmarkCommit(b *testing.B) {
	work, _ := checkedOut(b)
	var pack Pack
	for seed := uint64(0); b.Loop(); seed++ {
		pack.Reset()
		work = corpus().Commit(work, Change{Seed: seed}, &pack)
		pack.Seal()
	}
}

// BenchmarkDeflate is what compressing one median push would add, were the corpus not compressed already.
func BenchmarkDeflate(b *testing.B) {
	text := corpus().Text()
	for b.Loop() {
		packfile.Deflate(nil, text)
	}
}

// BenchmarkCheck compares the two ways to check a fetched pack.
func BenchmarkCheck(b *testing.B) {
	work, find := checkedOut(b)
	var pack Pack
	for seed := uint64(0); len(pack.data)>>10 != 20; seed++ {
		pack.Reset()
		corpus().Commit(work, Change{Seed: seed}, &pack)
	}
	sealed := pack.Seal()
	b.Run("copies", func(b *testing.B) {
		for b.Loop() {
			Copies(sealed, pack.Entries)
		}
	})
	b.Run("unpack", func(b *testing.B) {
		for b.Loop() {
			Unpack(sealed, find)
		}
	})
}

// BenchmarkReceive is the first pass over a push. It has too many for the processor to learn their branches.
func BenchmarkReceive(b *testing.B) {
	work, _ := checkedOut(b)
	packs := make([]Pack, 256)
	sealed := make([][]byte, len(packs))
	for i := range packs {
		corpus().Commit(work, Change{Seed: uint64(i)}, &packs[i])
		sealed[i] = packs[i].Seal()
	}
	for i := 0; b.Loop(); i++ {
		p, err := packfile.Receive(object.SHA1, bytes.NewReader(sealed[i%len(sealed)]), packfile.DefaultLimits, "")
		if err != nil || p.Close() != nil {
			b.Fatal(err)
		}
	}
}
