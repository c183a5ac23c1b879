package segments

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/storetest"
	"coppice.dev/coppice/internal/support/space/spacetest"
)

func record(data []byte) Record {
	name := packstore.NewName(1, 2, 3)
	return Record{Name: name, Size: int64(len(data)), Checksummed: packstore.AppendChecksummed(nil, name, 0, data)}
}

func stored(r Record) []byte { return append(r.appendHeader(nil), r.Checksummed...) }

func ignore([]Record, Place) error { return nil }

func open(t testing.TB, dir string, index Index) *Log {
	l, _, err := Open(dir, Place{}, index)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return l
}

func appendAll(t testing.TB, l *Log, sizes ...int) (records []Record) {
	for _, size := range sizes {
		records = append(records, record(storetest.Random(size)))
	}
	if err := l.Append(records...); err != nil {
		t.Fatal(err)
	}
	return records
}

// replay opens a folder afresh, and returns its records from a Place on.
func replay(t testing.TB, dir string, from Place) (found []Record) {
	l, end, err := Open(dir, from, ignore)
	if err == nil {
		err = l.Replay(t.Context(), from, end, func(r Record) error {
			r.Checksummed = bytes.Clone(r.Checksummed)
			found = append(found, r)
			return nil
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return found
}

func same(a, b []Record) bool {
	return slices.EqualFunc(a, b, func(a, b Record) bool {
		return a.Name == b.Name && a.Size == b.Size && a.At == b.At && bytes.Equal(a.Checksummed, b.Checksummed)
	})
}

func TestAppendsThatWaitTogetherShareAnFsync(t *testing.T) {
	const writers = 50
	var batches [][]Record
	l := open(t, t.TempDir(), func(records []Record, _ Place) error {
		batches = append(batches, records)
		return nil
	})
	l.writing.Lock()
	var all sync.WaitGroup
	for i := range writers {
		all.Go(func() {
			r := appendAll(t, l, i*1000)[0]
			got := make([]byte, len(r.Checksummed))
			if err := l.ReadAt(got, r.At); err != nil || !bytes.Equal(got, r.Checksummed) {
				t.Errorf("record %d is not at %v: %v", i, r.At, err)
			}
		})
	}
	for waiting := 0; waiting < writers; l.mu.Unlock() {
		l.mu.Lock()
		if l.next != nil {
			waiting = len(l.next.records)
		}
	}
	l.writing.Unlock()
	all.Wait()
	if len(batches) != 1 || !same(batches[0], replay(t, l.dir, Place{})) {
		t.Errorf("%d batches, or not what a replay finds", len(batches))
	}
}

func TestReplayFindsWhatCameAfterAPlaceAcrossSegmentsAndRestarts(t *testing.T) {
	dir := t.TempDir()
	var ends []Place
	index := func(_ []Record, end Place) error {
		ends = append(ends, end)
		return nil
	}
	l := open(t, dir, index)
	want := slices.Concat(appendAll(t, l, 10), appendAll(t, l, MaxPackBytes))
	l.Finish()
	want = slices.Concat(want, appendAll(t, l, 0), appendAll(t, open(t, dir, index), 40_000))
	for i, from := range ends {
		if got := replay(t, dir, from); !same(got, want[i+1:]) {
			t.Errorf("from %v there are %d records", from, len(got))
		}
	}
}

func TestATornOrDamagedRecordIsNeverReplayed(t *testing.T) {
	l := open(t, t.TempDir(), ignore)
	// The middle pack holds what looks like a record.
	forged := record([]byte("forged"))
	records := []Record{record([]byte("first")), record(stored(forged)), record([]byte("last"))}
	l.Append(records...)
	path := l.path(records[0].At.Segment)
	whole, _ := os.ReadFile(path)
	for at := range int64(len(whole)) {
		hit := slices.IndexFunc(records, func(r Record) bool { return at < r.At.Offset+int64(len(r.Checksummed)) })
		os.WriteFile(path, whole[:at], 0o600)
		if !same(replay(t, l.dir, Place{}), records[:hit]) {
			t.Fatalf("cut at %d", at)
		}
		want, flipped := slices.Clone(records[:hit]), bytes.Clone(whole)
		flipped[at] ^= 1
		if at >= records[hit].At.Offset {
			want = append(want, records[hit+1:]...)
		}
		os.WriteFile(path, flipped, 0o600)
		if !same(replay(t, l.dir, Place{}), want) {
			t.Fatalf("flipped at %d", at)
		}
	}
}

func TestAFailedWriteIsReportedAndItsSegmentLeft(t *testing.T) {
	l := open(t, t.TempDir(), ignore)
	before := appendAll(t, l, 100)
	l.file.Write([]byte("half a record"))
	l.file.Close()
	if err := l.Append(record(nil)); !errors.Is(err, os.ErrClosed) {
		t.Errorf("got %v", err)
	}
	if want := slices.Concat(before, appendAll(t, l, 100)); !same(replay(t, l.dir, Place{}), want) {
		t.Error("a record on either side of the failure is lost")
	}
}

func TestANumberIsNotUsedAgainOnceItsSegmentIsRemoved(t *testing.T) {
	l := open(t, t.TempDir(), ignore)
	last := appendAll(t, l, 1)[0].At
	finished, _ := l.Finish()
	l.Remove(finished[0].Number)
	if _, next, _ := Open(l.dir, last, ignore); next.Segment <= last.Segment {
		t.Errorf("%v follows %v", next, last)
	}
}

func TestSegmentsThatShareAReaderAreToldApartAndARemovedOneIsClosed(t *testing.T) {
	l := open(t, t.TempDir(), ignore)
	first := appendAll(t, l, 9)[0]
	for range openSegments {
		l.Finish()
	}
	second, got := appendAll(t, l, 9)[0], make([]byte, len(first.Checksummed))
	for _, r := range []Record{first, second, first} {
		if err := l.ReadAt(got, r.At); err != nil || !bytes.Equal(got, r.Checksummed) {
			t.Errorf("at %v: %v", r.At, err)
		}
	}
	l.Remove(first.At.Segment)
	if !errors.Is(l.ReadAt(got, first.At), os.ErrNotExist) {
		t.Error("a removed segment is still open")
	}
}

func FuzzReplay(f *testing.F) {
	r := record([]byte("pack"))
	f.Add(slices.Concat(stored(r), stored(r)))
	f.Fuzz(func(t *testing.T, content []byte) {
		l := open(t, t.TempDir(), ignore)
		os.WriteFile(l.path(1), content, 0o600)
		for _, r := range replay(t, l.dir, Place{}) {
			if !bytes.HasPrefix(content[r.At.Offset-headerBytes:], stored(r)) {
				t.Errorf("%v is not in the file", r)
			}
		}
	})
}

func TestASmallDiskHasSegmentsThatItCanCopyWhenFull(t *testing.T) {
	dir := spacetest.SmallDisk(t, 400)
	l := open(t, dir, ignore)
	const spareBytes = 16 << 20 // between a full disk and one whose members step out of their groups
	for range 20 {
		if at := appendAll(t, l, MaxPackBytes)[0].At; at.Offset > spareBytes {
			t.Fatalf("a segment has over %d bytes", at.Offset)
		}
	}
}
