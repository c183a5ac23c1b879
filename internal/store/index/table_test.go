package index

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// countedTable returns a table in memory, and the number of times that Pebble has begun to merge one of its sets.
func countedTable(t *testing.T) (_ *table, merges *int) {
	merges = new(int)
	counting := &pebble.Merger{Name: Merger.Name, Merge: func(key, value []byte) (pebble.ValueMerger, error) {
		*merges++
		return Merger.Merge(key, value)
	}}
	return tableWith(t, counting), merges
}

func tableWith(t *testing.T, merger *pebble.Merger) *table {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Merger: merger})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return newTable(db)
}

func setOf(member string) encodedSet {
	return encodedSet{Key{Kind: KindRoot, Name: "set"}.encode(), appendEntries(nil, Entry{Member: member, Stamp: time.Unix(1, 0)})}
}

func TestAPartitionIsDigestedOnceForEachChange(t *testing.T) {
	table, merges := countedTable(t)
	set := setOf("a")
	digest := func() uint64 {
		digests, err := table.digests([]partition{partitionOf(set.key)})
		if err != nil {
			t.Fatal(err)
		}
		return digests[0]
	}
	last := digest()
	for i, change := range []func() error{
		func() error { return table.add([]encodedSet{set}, false) },
		func() error { return table.drop([]encodedSet{set}) },
		func() error { return table.add([]encodedSet{setOf("b")}, false) },
		func() error { defer table.forgetDigests(); return table.db.Delete(set.key, pebble.NoSync) },
	} {
		if err := change(); err != nil {
			t.Fatal(err)
		}
		now := digest()
		if now == last {
			t.Errorf("change %d left the digest as it was", i)
		}
		before := *merges
		if last = digest(); last != now || *merges != before {
			t.Errorf("after change %d the partition was read twice", i)
		}
	}
}

func TestAWholeSetIsWrittenOnlyIfItIsNews(t *testing.T) {
	table, _ := countedTable(t)
	server, written := &Server{table: table}, uint64(0)
	for i, member := range []string{"a", "a", "b"} {
		set := setOf(strings.Repeat(member, 1000))
		if err := server.store(putRequest{sync: true, whole: true, sets: []encodedSet{set}}); err != nil {
			t.Fatal(err)
		}
		before := written
		written = table.db.Metrics().WAL.BytesIn
		if isNews := i != 1; written-before > 1000 != isNews {
			t.Errorf("put %d wrote %d bytes", i, written-before)
		}
	}
}

// While nodes join, each is sent a busy set by many peers, and no two copies are quite the same.
func TestOnlyWhatIsNewsOfALargeSetIsWritten(t *testing.T) {
	table, merges := countedTable(t)
	var entries []Entry
	for i := range 1000 {
		entries = append(entries, Entry{Member: fmt.Sprint(i), Stamp: time.Unix(int64(2000-i), 0)})
	}
	key := setOf("").key
	addNews := func(entries ...Entry) (written uint64) {
		before := table.db.Metrics().WAL.BytesIn
		if _, err := table.addNews([]encodedSet{{key, appendEntries(nil, entries...)}}); err != nil {
			t.Fatal(err)
		}
		return table.db.Metrics().WAL.BytesIn - before
	}
	addNews(slices.Concat(entries[2:500], entries[501:999])...)
	entries[700].Removed = true
	if written := addNews(entries[1:]...); written > 200 {
		t.Errorf("four changes were written as %d bytes", written)
	}
	if _, err := table.get(key); err != nil {
		t.Fatal(err)
	}
	before := *merges
	if addNews(entries[0]); *merges != before {
		t.Error("the whole set was read for the sake of one entry")
	}
	if stored, err := table.stored(key); err != nil || !bytes.Equal(stored, appendEntries(nil, entries...)) {
		t.Errorf("the set is not the union of its copies (%v)", err)
	}
}

func TestAntiEntropyLeavesMostCoresToOtherCalls(t *testing.T) {
	var working, excess atomic.Int64
	allowed := int64(max(runtime.GOMAXPROCS(0)/4, 1))
	slow := &pebble.Merger{Name: Merger.Name, Merge: func(key, value []byte) (pebble.ValueMerger, error) {
		if working.Add(1) > allowed {
			excess.Add(1)
		}
		defer working.Add(-1)
		time.Sleep(5 * time.Millisecond)
		return Merger.Merge(key, value)
	}}
	s, set := &Server{table: tableWith(t, slow)}, setOf("member")
	if err := s.table.add([]encodedSet{set}, false); err != nil {
		t.Fatal(err)
	}
	on := []partition{partitionOf(set.key)}
	var calls sync.WaitGroup
	for range 2 * allowed {
		calls.Go(func() { s.table.digests(on) })
		calls.Go(func() { s.readPage(firstPage(on), pageBytes) })
		calls.Go(func() { s.table.addNews([]encodedSet{set}) })
	}
	calls.Wait()
	if excess.Load() > 0 {
		t.Errorf("%d times, it took more than %d cores", excess.Load(), allowed)
	}
}
