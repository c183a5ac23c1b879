package index

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

func TestRemovedEntriesLeaveTheDiskOnceTheirRemovalsExpire(t *testing.T) {
	db, err := pebble.Open(t.TempDir(), &pebble.Options{Merger: Merger})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	s, longAgo := newTable(db), time.Now().Add(-time.Hour)
	// Each write is compacted over the one before, which once made Pebble panic.
	write := func(entry Entry, keys int) {
		for i := range keys {
			key := Key{Kind: KindRoot, Name: fmt.Sprint(i)}
			s.add([]encodedSet{{key: key.encode(), entries: appendEntries(nil, entry)}}, false)
		}
		if err := db.Compact(t.Context(), partition(0).firstKey(), partition(partitions).firstKey(), false); err != nil {
			t.Fatal(err)
		}
	}
	write(Entry{Member: "line", Stamp: longAgo}, 100)
	write(Entry{Member: "line", Stamp: longAgo}, 100)
	removal := Entry{Member: "line", Stamp: longAgo.Add(time.Second), TTL: time.Minute, Removed: true}
	write(removal, 90)

	expire := func(want int) {
		t.Helper()
		total := 0
		for on := range partition(partitions) {
			seen, err := s.expire(on)
			total += seen
			if err != nil {
				t.Fatal(err)
			}
		}
		if total != want {
			t.Errorf("expiry saw %d sets, and not %d", total, want)
		}
	}
	expire(100)
	expire(10)
	write(removal, 100)
	expire(100)
	write(removal, 0)
	if size, _ := db.EstimateDiskUsage(partition(0).firstKey(), partition(partitions).firstKey()); size > 0 {
		t.Errorf("%d bytes are left", size)
	}
}

func TestAnEntryThatArrivesAsItsSetIsDroppedIsKept(t *testing.T) {
	db, err := pebble.Open(t.TempDir(), &pebble.Options{Merger: Merger})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	s := newTable(db)
	for i := range 20_000 {
		key := Key{Kind: KindRoot, Name: fmt.Sprint(i)}.encode()
		old := []encodedSet{{key, appendEntries(nil, Entry{Member: "old"})}}
		s.add(old, false)
		var both sync.WaitGroup
		both.Go(func() { s.drop(old) })
		both.Go(func() { s.add([]encodedSet{{key, appendEntries(nil, Entry{Member: "new"})}}, false) })
		both.Wait()
		if stored, err := s.stored(key); !bytes.Contains(stored, []byte("new")) {
			t.Fatalf("set %d is %q: %v", i, stored, err)
		}
	}
}
