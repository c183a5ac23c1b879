package pack

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/space"
)

// position is a root's id and then the ids of its other entries. Each entry's data is its id, twice.
type position []object.ID

func typeOf(id object.ID) object.Type {
	if id[19]%2 == 1 {
		return object.TypeBlob
	}
	return object.TypeCommit
}

func rootOf(p position, at line.Position) Root {
	return Root{
		ID: p[0], Type: typeOf(p[0]), Position: at, Parents: p[1:], Time: int64(at), Landed: []object.ID{{9, 9, byte(at)}},
		Needs: line.Frontier{{Position: at}}, Covers: line.Frontier{}, Complete: at%2 == 0,
	}
}

func write(out io.Writer, after line.Position, positions []position) error {
	return writeAll(NewWriter(object.SHA1, out, after, ""), positions)
}

func writeAll(w *Writer, positions []position) error {
	after := w.after
	for i, p := range positions {
		w.StartRoot(rootOf(p, after+line.Position(i+1)))
		for _, id := range p {
			w.StartEntry(Entry{ID: id, Type: typeOf(id), OnPrevious: id[0]%2 == 0})
			if _, err := w.Write(append(object.SHA1.Bytes(&id), object.SHA1.Bytes(&id)...)); err != nil {
				return err
			}
		}
	}
	return w.Close()
}

func store(s packstore.Store, fill func(io.Writer) error) (*Reader, error) {
	w := s.Create(context.Background(), packstore.NewName(1, 1, 1))
	if err := fill(w); err != nil {
		return nil, err
	}
	at, err := w.Commit()
	if err != nil {
		return nil, err
	}
	return Open(context.Background(), s, at)
}

func must(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestMergedPacksHoldWhatTheirPartsDid(t *testing.T) {
	ctx := t.Context()
	rapid.Check(t, func(t *rapid.T) {
		// Ids are drawn unevenly, and often share their first 64 bits, as a hostile client's might.
		var serial uint32
		id := rapid.Custom(func(t *rapid.T) (id object.ID) {
			binary.BigEndian.PutUint64(object.SHA1.Bytes(&id), rapid.Uint64().Draw(t, "prefix"))
			serial++
			binary.BigEndian.PutUint32(id[16:], serial)
			return id
		})
		packs := packstore.NewMemory()
		var all []position
		var parts []*Reader
		for _, part := range rapid.SliceOfN(rapid.SliceOfN(rapid.SliceOfN(id, 1, 30), 1, 30), 1, 5).Draw(t, "packs") {
			after := len(all)
			for _, p := range part {
				if typeOf(p[0]) == object.TypeBlob { // which adds nothing else
					p = p[:1]
				}
				all = append(all, p)
			}
			r, err := store(packs, func(w io.Writer) error { return write(w, line.Position(after), all[after:]) })
			must(t, err)
			parts = append(parts, r)
		}
		merged, err := store(packs, func(w io.Writer) error { return Merge(ctx, w, parts) })
		must(t, err)

		wantHolds(t, merged, all)
		if _, found, err := merged.FindEntry(ctx, id.Draw(t, "absent")); found || err != nil {
			t.Fatalf("found an id that is not there (%v)", err)
		}
	})
}

func wantHolds(t rapid.TB, merged *Reader, all []position) {
	ctx := context.Background()
	for i, p := range all {
		at := line.Position(i + 1)
		if root, _, err := merged.FindRoot(ctx, p[0]); !reflect.DeepEqual(root, rootOf(p, at)) {
			t.Fatalf("root %d is %+v (%v)", at, root, err)
		}
		first := func(Root) (bool, error) { return true, nil }
		if root, found, err := merged.FindLanded(ctx, object.ID{9, 9, byte(at)}, first); !found || root.Position != at {
			t.Fatalf("what landed at %d is at %d (%v)", at, root.Position, err)
		}
		stretch, err := merged.Stretch(ctx, at-1, at)
		if err != nil || int(stretch.Count()) != len(p) || stretch.Bytes() != int64(len(p))*40 {
			t.Fatalf("stretch of %d is %+v (%v)", at, stretch, err)
		}
		for _, id := range p {
			e, found, err := merged.FindEntry(ctx, id)
			must(t, err)
			if data, _ := merged.Bytes(ctx, e.Offset, e.End); !found || e.Position != at || !bytes.Equal(data, append(object.SHA1.Bytes(&id), object.SHA1.Bytes(&id)...)) {
				t.Fatalf("entry of %s is %+v", id, e)
			}
			if near, found, err := merged.FindEntryAt(ctx, id, e.Type, at); err != nil || !found || near != e {
				t.Fatalf("at its position, the entry of %s is %+v (%v)", id, near, err)
			}
		}
	}
	held := slices.Concat(all...)
	var asked []object.ID
	for _, id := range held {
		absent := id
		absent[10]++
		asked = append(asked, id, absent)
	}
	slices.SortFunc(asked, object.ID.Compare)
	found, err := merged.FindEntries(ctx, asked)
	if err != nil || len(found) != len(held) || slices.ContainsFunc(found, func(e Entry) bool { return !slices.Contains(held, e.ID) }) {
		t.Fatalf("looking for all at once found %d of %d (%v)", len(found), len(held), err)
	}
}

func TestTheLayoutChangesOnlyWithTheFormatNumber(t *testing.T) {
	var sample bytes.Buffer
	must(t, write(&sample, 0, []position{{{1}, {2, 19: 1}, {3}}, {{4}, {5, 19: 1}}}))
	data := sample.Bytes()
	sums := map[byte]string{3: "14bd01332caa282f"}
	if sum := fmt.Sprintf("%.8x", sha256.Sum256(data)); sum != sums[format] {
		t.Errorf("a pack of format %d hashes to %s, not %s: give the new layout a new number", format, sum, sums[format])
	}
	data[len(data)-1]++
	if _, err := store(packstore.NewMemory(), func(w io.Writer) error { _, err := w.Write(data); return err }); !errors.Is(err, ErrFormat) {
		t.Errorf("opening a pack of the next format: %v", err)
	}
}

func TestALookupReadsAFewBlocksOfALargeIndex(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	positions := make([]position, 30_000)
	for i := range positions {
		positions[i] = make(position, 10)
		for j := range positions[i] {
			_, _ = random.Read(object.SHA1.Bytes(&positions[i][j]))
		}
	}
	packs := packstore.NewMemory()
	r, err := store(packs, func(w io.Writer) error { return write(w, 0, positions) })
	must(t, err)
	const lookups = 1000
	before := packs.Counts().Reads
	for _, p := range positions[:lookups] {
		fresh := &Reader{blocks{store: packs, at: r.at, recent: new(recentBlocks)}, r.footer}
		if _, found, err := fresh.FindEntry(t.Context(), p[5]); !found {
			t.Fatal(err)
		}
	}
	if reads := float64(packs.Counts().Reads-before) / lookups; reads > 2.5 {
		t.Errorf("a lookup read %.1f blocks, where one for the id and one for the entry nearly always do", reads)
	}
}

func TestMoreStructureThanMemoryHoldsComesBackInOrder(t *testing.T) {
	positions := make([]position, 3*backlogBytes/40)
	for i := range positions {
		positions[i] = position{{byte(i >> 16), byte(i >> 8), byte(i)}}
	}
	r, err := store(packstore.NewMemory(), func(w io.Writer) error { return write(w, 0, positions) })
	must(t, err)
	all, err := r.Stretch(t.Context(), 0, math.MaxUint32)
	must(t, err)
	for e, err := range r.Entries(t.Context(), all) {
		must(t, err)
		if data, _ := r.Bytes(t.Context(), e.Offset, e.End); !bytes.Equal(data, append(object.SHA1.Bytes(&e.ID), object.SHA1.Bytes(&e.ID)...)) {
			t.Fatalf("entry %d holds %x", e.Number, data)
		}
	}
}

func FuzzReader(f *testing.F) {
	var seed bytes.Buffer
	must(f, write(&seed, 0, []position{{{1}, {2}}, {{3}}}))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := store(packstore.NewMemory(), func(w io.Writer) error { _, err := w.Write(data); return err })
		if err != nil {
			return
		}
		_, _, _ = r.FindRoot(t.Context(), object.ID{3})
		_, _, _ = r.FindEntry(t.Context(), object.ID{2})
		_, _, _ = r.FindEntryAt(t.Context(), object.ID{2}, object.TypeCommit, 1)
		_, _ = r.Stretch(t.Context(), 1, 2)
	})
}

func TestHoldingBlobsBackChangesNoByte(t *testing.T) {
	positions := make([]position, 3*backlogBytes/40)
	for i := range positions {
		positions[i] = position{{byte(i >> 16), byte(i >> 8), byte(i)}, {byte(i >> 16), byte(i >> 8), byte(i), 19: 1}}
	}
	var want bytes.Buffer
	must(t, write(&want, 0, positions))
	for _, maxBytes := range []int{100, 2 * backlogBytes, 4 * backlogBytes} {
		var got bytes.Buffer
		w := NewWriter(object.SHA1, &got, 0, t.TempDir())
		w.HoldBlobs(int64(maxBytes))
		must(t, writeAll(w, positions))
		if !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Errorf("to hold up to %d bytes back changed the pack", maxBytes)
		}
	}
}

func TestASliceIsThePackThatAWriterWouldMake(t *testing.T) {
	ctx := t.Context()
	rapid.Check(t, func(t *rapid.T) {
		var all []position
		for i, entries := range rapid.SliceOfN(rapid.IntRange(1, 40), 1, 60).Draw(t, "entries") {
			var p position
			for len(p) == 0 || len(p) < entries && typeOf(p[0]) != object.TypeBlob {
				sum := sha256.Sum256(fmt.Append(nil, i, len(p)))
				p = append(p, object.SHA1.ID(sum[:]))
			}
			all = append(all, p)
		}
		after := rapid.IntRange(0, len(all)-1).Draw(t, "after")
		last, perPack := rapid.IntRange(after+1, len(all)).Draw(t, "last"), rapid.IntRange(1, 30).Draw(t, "per pack")
		var parts []*Reader
		for from := after / perPack * perPack; from < last; from += perPack {
			r, err := store(packstore.NewMemory(), func(w io.Writer) error {
				return write(w, line.Position(from), all[from:min(from+perPack, len(all))])
			})
			must(t, err)
			parts = append(parts, r)
		}
		var got, want bytes.Buffer
		must(t, WriteSlice(ctx, &got, parts, line.Position(after), line.Position(last)))
		must(t, write(&want, line.Position(after), all[after:last]))
		if !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Fatalf("the slice has %d bytes, and differs from the pack of %d", got.Len(), want.Len())
		}
	})
}

func TestTheNotesOfManyRootsWaitOnDisk(t *testing.T) {
	dir := t.TempDir()
	w := NewWriter(object.SHA1, io.Discard, 0, dir)
	for range 3 * backlogBytes / object.SHA1Bytes {
		w.StartRoot(Root{})
	}
	waiting := space.NamelessBytes(dir)
	if err := w.Close(); err != nil || waiting == 0 || space.NamelessBytes(dir) > 0 {
		t.Errorf("%d bytes waited on disk, and %d are left (%v)", waiting, space.NamelessBytes(dir), err)
	}
}
