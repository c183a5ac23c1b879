package index

import (
	"strings"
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
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Merger: counting})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return newTable(db), merges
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
