package packfile

import (
	"bytes"
	"compress/zlib"
	"io"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
)

func TestHeadersSurviveTheRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := rapid.SampledFrom([]Header{
			{Type: object.TypeCommit}, {Type: object.TypeTag}, {Base: object.ID{1, 19: 2}},
			{Distance: rapid.Int64Range(1, 1<<50).Draw(t, "distance")},
		}).Draw(t, "header")
		h.Size = rapid.Int64Range(0, 1<<50).Draw(t, "size")
		b := AppendHeader(nil, h)
		if got, n, err := ParseHeader(object.SHA1, append(b, 0xff)); err != nil || got != h || n != len(b) || n > MaxHeaderBytes {
			t.Fatalf("read %+v from %d bytes of %d: %v", got, n, len(b), err)
		}
	})
}

func FuzzDeflateAgreesWithZlib(f *testing.F) {
	for _, data := range [][]byte{nil, noise(minDeltaBytes), noise(minDeflateBytes), prose(seeded(), 9000)} {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		stream := Deflate([]byte("kept"), data)[len("kept"):]
		if got, err := Inflate(stream, int64(len(data))); err != nil || !bytes.Equal(got, data) {
			t.Fatalf("we cannot read it back: %v", err)
		}
		if got, err := standardInflate(stream); err != nil || !bytes.Equal(got, data) {
			t.Fatalf("zlib cannot read it back: %v", err)
		}
	})
}

func standardInflate(stream []byte) ([]byte, error) {
	r, err := zlib.NewReader(bytes.NewReader(stream))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}

func FuzzApplyDelta(f *testing.F) {
	v := versions(2, 100)
	f.Add(v[0], Diff(v[0], v[1]))
	f.Fuzz(func(t *testing.T, base, delta []byte) {
		_, size, _, _ := openDelta(delta)
		if result, err := ApplyDelta(base, delta); err == nil && int64(len(result)) != size {
			t.Fatalf("made %d bytes, not %d", len(result), size)
		}
	})
}

func FuzzDiff(f *testing.F) {
	text := prose(seeded(), 20)
	f.Add(text, slices.Concat(text[300:], []byte("between"), text[:300]))
	f.Add(make([]byte, 3*maxCopyBytes), make([]byte, 5*maxCopyBytes))
	f.Add([]byte{}, text)
	f.Fuzz(func(t *testing.T, base, target []byte) {
		if delta := Diff(base, target); delta != nil {
			got, err := ApplyDelta(base, delta)
			if err != nil || !bytes.Equal(got, target) || len(delta) > len(target)/2 {
				t.Fatalf("a delta of %d bytes for %d does not apply: %v", len(delta), len(target), err)
			}
		}
	})
}

func TestDiffIsAsCompactAsGitsAndGitAppliesIt(t *testing.T) {
	git := history(t, 100)
	objects := storeOf(git).objects
	p := mustReceive(t, packObjects(git, "@\n"), nil)
	var entries [][]byte
	var ours, gits int
	for e := range p.All() {
		delta := Diff(objects[e.Base].data, objects[e.ID].data)
		if delta == nil {
			entries = append(entries, AppendWhole(nil, e.Type, objects[e.ID].data))
			continue
		}
		entries = append(entries, AppendDelta(nil, e.Base, delta))
		ours, gits = ours+len(delta), gits+int(p.Header(e).Size)
	}
	t.Logf("our deltas take %d bytes, and Git's %d", ours, gits)
	if ours == 0 || ours > gits*102/100 {
		t.Fail()
	}
	clone := gittest.New(t)
	clone.Pipe(packOf(entries...), "index-pack", "--stdin", "--strict")
	clone.Run("rev-list", "--objects", git.Run("rev-parse", "@"))
}

func BenchmarkDiff(b *testing.B) {
	random := seeded()
	base := prose(random, 500)
	target := edit(random, edit(random, edit(random, base)))
	b.SetBytes(int64(len(target)))
	for b.Loop() {
		Diff(base, target)
	}
}
