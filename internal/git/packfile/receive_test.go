package packfile

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/iotest"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
)

func TestGitsPacksAreReadAndRewritten(t *testing.T) {
	git := history(t, 60)
	small := git.Run("rev-parse", "HEAD")
	git.Write("large", noise(3*memoryBytes))
	git.Commit()
	objects := storeOf(git)
	for name, c := range map[string]struct{ tip, option string }{
		"in memory, deltas by offset": {small, "--delta-base-offset"},
		"in memory, deltas by id":     {small, "--no-delta-base-offset"},
		"spooled":                     {"HEAD", "--delta-base-offset"},
	} {
		t.Run(name, func(t *testing.T) {
			p := mustReceive(t, packObjects(git, c.tip+"\n", c.option), nil)
			expectObjects(t, p, objects, countObjects(git, c.tip))

			var entries [][]byte
			for e := range p.All() {
				var entry bytes.Buffer
				if err := p.WriteEntry(&entry, e); err != nil || int64(entry.Len()) != p.StoredBytes(e) {
					t.Fatalf("wrote %d bytes of %d: %v", entry.Len(), p.StoredBytes(e), err)
				}
				entries = append(entries, entry.Bytes())
			}
			slices.Reverse(entries) // no entry may depend on its place
			clone := gittest.New(t)
			clone.Pipe(packOf(entries...), "index-pack", "--stdin", "--strict")
			clone.Run("rev-list", "--objects", git.Run("rev-parse", c.tip))
		})
	}
}

func TestAThinPackReadsEachBaseOnceAndInflatesNothingTwice(t *testing.T) {
	git := history(t, 10)
	objects := storeOf(git)
	p := mustReceive(t, packObjects(git, "@\n^@~3\n", "--thin", "--delta-base-offset"), objects.base)
	rebuilt := p.rebuilt.Load()
	expectObjects(t, p, objects, countObjects(git, "@", "^@~3"))
	bases := make(map[object.ID]bool)
	for e := range p.All() {
		if e.Thin {
			bases[e.Base] = true
		}
	}
	if len(bases) == 0 || objects.reads != len(bases) || p.rebuilt.Load() != rebuilt {
		t.Errorf("%d reads for %d bases, and %d bytes rebuilt", objects.reads, len(bases), p.rebuilt.Load()-rebuilt)
	}
}

// versions returns texts that are each a short delta away from any other.
func versions(count, size int) (texts [][]byte) {
	common := noise(size)
	for i := range count {
		texts = append(texts, fmt.Append(slices.Clip(common), i))
	}
	return texts
}

func TestTangledPacksResolve(t *testing.T) {
	v := versions(3, 100)
	a, b, c := v[0], v[1], v[2]
	for name, test := range map[string]struct {
		entries, stored [][]byte
		objects         int
	}{
		"empty":                {nil, nil, 0},
		"duplicates":           {[][]byte{whole(a), deltaEntry(a, b), whole(a), whole(b), deltaEntry(b, c)}, nil, 3},
		"base after its delta": {[][]byte{deltaEntry(b, c), deltaEntry(a, b), whole(a)}, nil, 3},
		"delta against itself": {[][]byte{deltaEntry(a, a), whole(a)}, nil, 1},
		"revert":               {[][]byte{whole(a), deltaEntry(a, b), deltaEntry(b, a)}, nil, 2},
		"thin revert":          {[][]byte{deltaEntry(b, a), deltaEntry(a, b)}, [][]byte{a}, 2},
		"base from a thin one": {[][]byte{deltaEntry(b, c), deltaEntry(a, b)}, [][]byte{a}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			p := mustReceive(t, packOf(test.entries...), blobs(test.stored...).base)
			expectObjects(t, p, blobs(v...), test.objects)
		})
	}
}

func TestABaseIsAskedForAgainOnceMoreIsKnown(t *testing.T) {
	v := versions(4, 100)
	p, err := Receive(object.SHA1, bytes.NewReader(packOf(deltaEntry(v[0], v[1]), deltaEntry(v[2], v[3]))), DefaultLimits, "")
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	err = p.Resolve(t.Context(), func(ctx context.Context, id object.ID) (object.Type, []byte, error) {
		if _, known := p.Find(blobID(v[3])); !known {
			return blobs(v[2]).base(ctx, id)
		}
		return blobs(v[0]).base(ctx, id)
	})
	if err != nil || p.Len() != 2 {
		t.Errorf("resolved %d objects: %v", p.Len(), err)
	}
}

func TestAFurtherSourceIsAskedOnlyForWhatThePackCannotSupply(t *testing.T) {
	v := versions(5, 100)
	pack := packOf(deltaEntry(v[1], v[2]), deltaEntry(v[0], v[1]), deltaEntry(v[3], v[4]))
	p, err := Receive(object.SHA1, bytes.NewReader(pack), DefaultLimits, "")
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	err = p.Resolve(t.Context(), blobs(v[0]).base, func(ctx context.Context, id object.ID) (object.Type, []byte, error) {
		if id == blobID(v[1]) {
			t.Error("it was asked for a base that is in the pack")
		}
		return blobs(v[0], v[3]).base(ctx, id)
	})
	if err != nil || p.Len() != 3 {
		t.Errorf("resolved %d objects: %v", p.Len(), err)
	}
}

func chain(texts [][]byte) [][]byte {
	entries := [][]byte{whole(texts[0])}
	for i := range texts[1:] {
		entries = append(entries, deltaEntry(texts[i], texts[i+1]))
	}
	return entries
}

func TestADeepChainResolves(t *testing.T) {
	v := versions(30_000, 100)
	expectObjects(t, mustReceive(t, packOf(chain(v)...), nil), blobs(v...), len(v))
}

func TestLargePushesShareTheBudgetsAndGiveThemBack(t *testing.T) {
	var texts, entries [][]byte
	for family := range 4 {
		v := versions(8, int(smallObjectBytes)+family)
		texts, entries = append(texts, v...), append(entries, chain(v)...)
	}
	many := versions(2*pageRecords, 100)
	pack, objects := packOf(append(entries, chain(many)...)...), blobs(append(texts, many...)...)

	t.Run("with no cache to spare", func(t *testing.T) {
		if !cacheBudget.TryAcquire(cacheBudgetBytes - 2<<20) {
			t.Fatal("the cache's budget has leaked")
		}
		defer cacheBudget.Release(cacheBudgetBytes - 2<<20)
		var readers sync.WaitGroup
		for range 2 {
			p := mustReceive(t, pack, nil)
			for range 2 {
				readers.Go(func() { expectObjects(t, p, objects, len(objects.objects)) })
			}
		}
		readers.Wait()
	})
	if !indexBudget.TryAcquire(indexBudgetBytes) || !cacheBudget.TryAcquire(cacheBudgetBytes) {
		t.Fatal("a budget has leaked")
	}
	defer indexBudget.Release(indexBudgetBytes)
	defer cacheBudget.Release(cacheBudgetBytes)
	if _, err := receive(t, pack, DefaultLimits, nil); !errors.Is(err, ErrBusy) {
		t.Errorf("with every budget spent, a large push gets %v", err)
	}
	mustReceive(t, packOf(chain(many[:100])...), nil) // and a small one does not notice
}

func TestAFewBytesCannotMakeUsReadManyLargeBases(t *testing.T) {
	v := versions(50, 100_000)
	var entries [][]byte
	for _, base := range v {
		entries = append(entries, deltaEntry(base, base[:100]))
	}
	limits, stored := DefaultLimits, blobs(v...)
	limits.InflatedBytes, limits.InflatedRatio = 100_000, 0
	if _, err := receive(t, packOf(entries...), limits, stored.base); !errors.Is(err, errBomb) || stored.reads > 10 {
		t.Errorf("after %d reads: %v", stored.reads, err)
	}
}

// repeat returns a delta that makes count copies of a base of maxCopyBytes.
func repeat(count int) []byte {
	delta := binary.AppendUvarint(binary.AppendUvarint(nil, maxCopyBytes), uint64(count)*maxCopyBytes)
	return append(delta, bytes.Repeat([]byte{copyBit}, count)...)
}

func TestBadPacksAreRefusedWithAReason(t *testing.T) {
	limits := Limits{PackBytes: 1 << 20, Objects: 100, ObjectBytes: 1 << 20, InflatedBytes: 4 << 20}
	v, zeros := versions(2, 100), make([]byte, maxCopyBytes)
	stated := func(h Header, data []byte) []byte { return packOf(whole(v[0]), Deflate(AppendHeader(nil, h), data)) }
	repeated := func(count int) []byte { return AppendDelta(nil, blobID(zeros), repeat(count)) }
	delta := Diff(v[0], v[1])
	for _, c := range []struct {
		reason string
		pack   []byte
	}{
		{"not a Git pack", []byte("this is something else")},
		{"checksum", append(packOf()[:openingBytes], make([]byte, object.SHA1Bytes)...)},
		{"101 objects", packOf(make([][]byte, 101)...)},
		{"over the limit of 1 MiB", packOf(whole(noise(2 << 20)))},
		{"stated size", stated(Header{Type: object.TypeBlob, Size: 10}, zeros)},
		{"stated size", stated(Header{Type: object.TypeBlob, Size: 1 << 50}, zeros)},
		{"tree of 2 MiB", stated(Header{Type: object.TypeTree, Size: 2 << 20}, nil)},
		{"malformed header", stated(Header{Type: 5}, nil)},
		{"not at the start", stated(Header{Distance: 3, Size: int64(len(delta))}, delta)},
		{"not at the start", stated(Header{Distance: 1 << 40, Size: int64(len(delta))}, delta)},
		{"does not fit its base", packOf(whole(v[0]), AppendDelta(nil, blobID(v[0]), repeat(1)))},
		{"cannot find", packOf(deltaEntry(v[0], v[1]))},
		{"cannot find", packOf(deltaEntry(v[0], v[1]), deltaEntry(v[1], v[0]))},
		{"expands", packOf(whole(make([]byte, 8<<20)))},
		{"expands", packOf(append(slices.Repeat([][]byte{repeated(16)}, 8), whole(zeros))...)},
		{"object of 4096 MiB", packOf(whole(zeros), repeated(1<<16))},
	} {
		_, err := receive(t, c.pack, limits, blobs().base)
		if _, ok := errors.AsType[*InvalidError](err); !ok || !strings.Contains(err.Error(), c.reason) {
			t.Errorf("got %v, want a refusal that says %q", err, c.reason)
		}
	}
}

func TestEveryTruncationAndEveryFlippedBitIsRefused(t *testing.T) {
	pack := packOf(append(chain(versions(3, 100)), whole(bytes.Repeat([]byte("text "), 50)))...)
	for i := range pack {
		if _, err := receive(t, pack[:i], DefaultLimits, nil); !errors.Is(err, errTruncated) {
			t.Errorf("cut at %d: %v", i, err)
		}
		for bit := range 8 {
			pack[i] ^= 1 << bit
			if _, err := receive(t, pack, DefaultLimits, nil); !errors.As(err, new(*InvalidError)) {
				t.Errorf("bit %d of byte %d flipped: %v", bit, i, err)
			}
			pack[i] ^= 1 << bit
		}
	}
}

func TestTheServersFailuresAreNotBlamedOnThePack(t *testing.T) {
	broken, v := errors.New("broken"), versions(2, 2*memoryBytes)
	large := packOf(whole(v[0]))
	_, err := Receive(object.SHA1, io.MultiReader(bytes.NewReader(large[:99]), iotest.ErrReader(broken)), DefaultLimits, "")
	if !errors.Is(err, broken) {
		t.Errorf("with a broken connection: %v", err)
	}
	if _, err = Receive(object.SHA1, bytes.NewReader(large), DefaultLimits, os.DevNull); !errors.Is(err, syscall.ENOTDIR) {
		t.Errorf("with no scratch space: %v", err)
	}
	_, err = receive(t, packOf(deltaEntry(v[0], v[1])), DefaultLimits,
		func(context.Context, object.ID) (object.Type, []byte, error) { return 0, nil, broken })
	if !errors.Is(err, broken) {
		t.Errorf("with an unreadable base: %v", err)
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// Over SSH the stream stays open after the pack, and one read too many would wait for ever.
func TestNothingIsAwaitedAfterTheTrailer(t *testing.T) {
	shortest := append(AppendHeader(nil, Header{Type: object.TypeBlob}), "\x78\x9c\x03\x00\x00\x00\x00\x01"...)
	for _, pack := range [][]byte{packOf(), packOf(shortest), packOf(whole(noise(2*memoryBytes)), shortest)} {
		dir := t.TempDir()
		trickle := iotest.OneByteReader(bytes.NewReader(pack))
		p, err := Receive(object.SHA1, io.MultiReader(trickle, readerFunc(func([]byte) (int, error) {
			t.Error("read past the trailer")
			return 0, io.EOF
		})), DefaultLimits, dir)
		if err != nil {
			t.Fatal(err)
		}
		if files, _ := os.ReadDir(dir); len(files) > 0 || p.Size() != int64(len(pack)) {
			t.Errorf("read %d bytes of %d, and left %v", p.Size(), len(pack), files)
		}
		_ = p.Close()
	}
}

// The fuzzer writes the entries, and the test frames them, or nothing would get past the checksum.
func FuzzReceive(f *testing.F) {
	v := versions(3, 40)
	byOffset := Deflate(AppendHeader(nil, Header{Distance: int64(len(whole(v[1]))), Size: 7}), Diff(v[1], v[2]))
	f.Add(uint8(2), slices.Concat(whole(v[1]), byOffset))
	f.Add(uint8(3), slices.Concat(deltaEntry(v[1], v[2]), deltaEntry(v[0], v[1]), whole(make([]byte, 99))))
	limits := Limits{PackBytes: 1 << 20, Objects: 255, ObjectBytes: 1 << 20, InflatedBytes: 4 << 20}
	f.Fuzz(func(t *testing.T, count uint8, entries []byte) {
		p, err := receive(t, packOf(append(make([][]byte, max(count, 1)-1), entries)...), limits, blobs(v[0]).base)
		if err != nil {
			if !errors.As(err, new(*InvalidError)) {
				t.Fatal(err)
			}
			return
		}
		for e := range p.All() {
			data, err := p.Content(t.Context(), e)
			if id, _ := object.SHA1.Hash(e.Type, data); id != e.ID && e.Size <= limits.ObjectBytes {
				t.Fatalf("%+v has the content of %v: %v", e, id, err)
			}
		}
	})
}

// BenchmarkReceive checks a push of 20 KiB: a few edits and some new files.
func BenchmarkReceive(b *testing.B) {
	git, random := history(b, 2), seeded()
	for i := range 5 {
		git.Write(fmt.Sprint("dir0/new", i), prose(random, 330))
	}
	git.Commit()
	pack, objects := packObjects(git, "@\n^@~2\n", "--thin", "--delta-base-offset"), storeOf(git)
	b.ReportAllocs()
	for b.Loop() {
		p, err := Receive(object.SHA1, bytes.NewReader(pack), DefaultLimits, "")
		if err != nil || p.Resolve(b.Context(), objects.base) != nil {
			b.Fatal("refused")
		}
		_ = p.Close()
	}
	b.ReportMetric(float64(len(pack)), "pack-bytes")
}

// BenchmarkReceiveFile checks the pack that COPPICE_PACK names, such as a real project's history.
func BenchmarkReceiveFile(b *testing.B) {
	pack, err := os.Open(os.Getenv("COPPICE_PACK"))
	if err != nil {
		b.Skip("set COPPICE_PACK to a pack that is not thin")
	}
	defer pack.Close()
	for b.Loop() {
		p, err := Receive(object.SHA1, io.NewSectionReader(pack, 0, DefaultLimits.PackBytes), DefaultLimits, b.TempDir())
		if err == nil {
			err = errors.Join(p.Resolve(b.Context(), nil), p.Close())
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}

func TestExpansionIsJudgedByTheWholePackInAnyOrder(t *testing.T) {
	zeros := make([]byte, maxCopyBytes)
	entries := [][]byte{whole(zeros), AppendDelta(nil, blobID(zeros), repeat(16)), whole(make([]byte, 1<<20)), whole(noise(64 << 10))}
	for first := range entries {
		pack := packOf(slices.Concat(entries[first:], entries[:first])...)
		for ratio, want := range map[int64]error{40: nil, 25: errBomb} {
			limits := DefaultLimits
			limits.InflatedBytes, limits.InflatedRatio = 0, ratio
			if _, err := receive(t, pack, limits, blobs().base); !errors.Is(err, want) {
				t.Errorf("with entry %d first and a ratio of %d: got %v, want %v", first, ratio, err, want)
			}
		}
	}
}
