package etcdgroup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

// exercise does a fixed series of random things to a store, and returns every answer, and its rows after each compaction.
func exercise(t *testing.T, wrap func(mvcc.WatchableKV) mvcc.KV) (lines []string) {
	config := backend.DefaultBackendConfig(zap.NewNop())
	config.Path, config.UnsafeNoFsync = filepath.Join(t.TempDir(), "db"), true
	database := backend.New(config)
	defer database.Close()
	database.BatchTx().Lock()
	database.BatchTx().UnsafeCreateBucket(changesBucket)
	database.BatchTx().Unlock()
	store := wrap(mvcc.New(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{CompactionBatchLimit: 7, CompactionSleepInterval: time.Nanosecond}))
	defer store.Close()
	note := func(answer ...any) { lines = append(lines, fmt.Sprintln(answer...)) }
	note(store.Restore(database))

	random, compacted := rand.New(rand.NewPCG(1, 2)), int64(1)
	key := func() (key []byte) { // Short ones are hot, and are prefixes of the others.
		for range 1 + random.IntN(1+random.IntN(5)) {
			key = append(key, []string{"\x00", "\x01", "\xff", strings.Repeat("a", 70)}[random.IntN(4)]...)
		}
		return key
	}
	for range 20_000 {
		revision := compacted + random.Int64N(store.Rev()-compacted+1)
		switch n := random.IntN(1000); {
		case n < 2:
			store.Commit()
			note(store.Restore(database), store.Rev())
		case n < 4:
			compacted = []int64{revision, store.Rev()}[n%2]
			done, err := store.Compact(traceutil.TODO(), compacted)
			<-done
			store.Commit()
			tx := database.ConcurrentReadTx()
			places, _ := tx.UnsafeRange(schema.Key, []byte{0}, []byte{0xff}, 0)
			wrappers, _ := tx.UnsafeRange(changesBucket, []byte{0}, []byte{0xff}, 0)
			note(err, append(places, wrappers...))
			tx.RUnlock()
		case n < 500:
			tx := store.Write(traceutil.TODO())
			for range random.IntN(3) {
				note(tx.Put(key(), key(), lease.NoLease))
			}
			if n < 10 {
				note(tx.DeleteRange(key(), key()))
			} else if n < 200 {
				note(tx.DeleteRange(key(), nil))
			}
			tx.End()
		default:
			first := key()
			note(condition(t, store, first), modified(store, first, revision+int64(n%3-1)))
			note(values(store, first, [][]byte{nil, {}, key()}[n%3], RangeOptions{Rev: revision + int64(n%5-2), Limit: int64(n % 4), FastKeysOnly: n%7 == 0}))
			found, err := store.Range(t.Context(), first, [][]byte{nil, {}, key()}[n%3], mvcc.RangeOptions{
				Rev: revision, Limit: random.Int64N(8), CountOnly: n%7 == 0, FastKeysOnly: n%2 == 0, WithTotalCount: n%5 == 0,
			})
			note(err, found.Count)
			for _, kv := range found.KVs {
				note(string(kv.Key), string(kv.Value), kv.ModRevision, kv.CreateRevision, kv.Version)
			}
		}
	}
	return lines
}

// condition returns what etcd would compare of a key. Its transaction has been asked about another.
func condition(t *testing.T, store mvcc.KV, key []byte) (answer string) {
	tx := store.Read(Brief, traceutil.TODO())
	defer tx.End()
	_, _ = tx.Range(t.Context(), []byte{1}, nil, RangeOptions{})
	found, err := tx.Range(t.Context(), key, nil, RangeOptions{})
	for _, kv := range found.KVs {
		answer += fmt.Sprint(kv.Key, kv.ModRevision, kv.CreateRevision, kv.Version)
	}
	return fmt.Sprint(answer, found.Count, found.Rev, err)
}

// modified is ReadTx.Modified, or what etcd's own store makes of that question.
func modified(store mvcc.KV, key []byte, revision int64) string {
	if checked, ok := store.(*checkedStore); ok {
		tx := checked.open(Brief)
		defer tx.End()
		return fmt.Sprint(tx.Modified(key, revision))
	}
	found, err := store.Range(context.Background(), key, nil, RangeOptions{Rev: revision})
	if len(found.KVs) == 0 {
		return fmt.Sprint(0, err)
	}
	return fmt.Sprint(found.KVs[0].ModRevision, err)
}

// values is what ReadTx.Range and ReadTx.Get give, or else etcd's own store.
func values(store mvcc.KV, start, end []byte, options RangeOptions) string {
	if checked, ok := store.(*checkedStore); ok {
		tx := checked.open([]ReadMode{Brief, Lengthy}[len(start)%2])
		defer tx.End()
		found, err := tx.Range(start, end, options)
		if end == nil && !options.FastKeysOnly {
			kv := KeyValue{Key: start}
			if kv.Value, kv.ModRevision, err = tx.Get(start, options.Rev); kv.ModRevision != 0 {
				return fmt.Sprint([]KeyValue{kv}, err)
			}
		}
		return fmt.Sprint(found, err)
	}
	result, err := store.Range(context.Background(), start, end, options)
	var found []KeyValue
	for _, kv := range result.KVs {
		found = append(found, KeyValue{kv.Key, kv.Value, kv.ModRevision})
	}
	return fmt.Sprint(found, err)
}

func TestTheIndexAnswersAndCompactsAsEtcdsOwnDoes(t *testing.T) {
	t.Parallel()
	want := exercise(t, func(plain mvcc.WatchableKV) mvcc.KV { return plain })
	got := exercise(t, func(plain mvcc.WatchableKV) mvcc.KV { return &checkedStore{WatchableKV: plain, index: indexOf(plain)} })
	for i := range want {
		if got[i] != want[i] {
			t.Fatalf("answer %d is %q, and etcd's is %q", i, got[i], want[i])
		}
	}
}

func TestADeletedKeyStaysAbsentWhileItIsCompacted(t *testing.T) {
	const last = 5000
	var index keyIndex
	for revision := int64(1); revision <= last; revision++ {
		index.add([]byte("key"), keyState{revision: revision, deleted: revision == last})
	}
	var compacting sync.WaitGroup
	defer compacting.Wait()
	compacting.Go(func() { index.compact(last+1, func(int) {}) })
	for remains := true; remains; _, remains = index.find([]byte("key"), last-1) {
		if s, found := index.find([]byte("key"), last+1); found {
			t.Fatalf("it has its value of revision %d again", s.revision)
		}
	}
}

func BenchmarkKeyIndex(b *testing.B) {
	const keys = 3_000_000
	var index keyIndex
	key := func(i int) []byte { return fmt.Appendf(nil, "refs/heads/agents/%08x/task", uint32(i*2654435761)) }
	began := time.Now()
	for i := range keys {
		index.add(key(i), keyState{revision: int64(i + 1), created: int64(i + 1), version: 1})
	}
	filling := time.Since(began)
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	for b.Loop() {
		index.find(key(rand.IntN(keys)), keys)
	}
	b.ReportMetric(float64(filling)/keys, "ns/add")
	b.ReportMetric(float64(memory.HeapAlloc)/keys, "bytes/key")
	b.ReportMetric(float64(memory.HeapObjects)/keys, "objects/key")
}
