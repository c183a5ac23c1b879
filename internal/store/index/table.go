package index

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/support/cores"
	"coppice.dev/coppice/internal/support/wire"
)

const (
	// cacheBytes bounds the sets that a node keeps in memory, counting setOverheadBytes for each.
	cacheBytes       = 48 << 20
	setOverheadBytes = 128
	lockStripes      = 256
)

// table is one node's sets, in Pebble. A set that is read stays in memory, where writes keep it up to date, so
// a hot one costs no more than a cold one however many writes Pebble has yet to merge.
type table struct {
	db    *pebble.DB
	cache *otter.Cache[string, cachedSet]
	// One of locks is held to fill the cache, and taken by a write after it is in Pebble. So either
	// the fill sees the write, or the write sees the fill.
	locks [lockStripes]sync.Mutex
	// writing counts the writes to each partition that are on their way into Pebble. It rises under the lock.
	writing  [partitions]atomic.Int32
	unsynced atomic.Bool
	ownGap   atomic.Pointer[ownGap]
	// A partition's version rises after each change to it, and its digest is kept until then.
	versions [partitions]atomic.Uint64
	digested [partitions]atomic.Pointer[versionedDigest]
	// bulk has a place for each core that anti-entropy may use. It has many calls in flight, for the sake of a long link,
	// and with a core for each it would keep every other call of the node waiting.
	bulk chan struct{}
}

type versionedDigest struct{ version, digest uint64 }

func newTable(db *pebble.DB) *table {
	return &table{db: db, bulk: make(chan struct{}, max(cores.Count/4, 1)), cache: otter.Must(&otter.Options[string, cachedSet]{
		MaximumWeight: cacheBytes,
		Weigher: func(key string, set cachedSet) uint32 {
			return uint32(len(key) + cap(set.merged) + cap(set.unmerged) + setOverheadBytes)
		},
	})}
}

func (t *table) beginBulk() { t.bulk <- struct{}{} }

func (t *table) endBulk() { <-t.bulk }

func (t *table) lockOf(key []byte) *sync.Mutex { return &t.locks[partitionOf(key)%lockStripes] }

// add merges entries into the stored sets. If it is not told to wait for an fsync, one follows soon.
func (t *table) add(sets []encodedSet, sync bool) error {
	batch := t.db.NewBatch()
	defer batch.Close()
	for _, e := range sets {
		if !isSound(e.entries) {
			return wire.ErrMalformed // It would fail every compaction that met it.
		}
		_ = batch.Merge(e.key, e.entries, nil) // Only an indexed batch can fail to grow.
	}
	if err := t.commit(batch, sets, sync); err != nil {
		return err
	}
	if !sync {
		t.unsynced.Store(true)
	}
	for _, e := range sets {
		t.updateCached(e)
	}
	return nil
}

// commit keeps drop away from the batch's partitions meanwhile. It holds no lock while it waits for the disk.
func (t *table) commit(batch *pebble.Batch, sets []encodedSet, sync bool) error {
	for _, e := range sets {
		mu := t.lockOf(e.key)
		mu.Lock()
		t.writing[partitionOf(e.key)].Add(1)
		mu.Unlock()
	}
	err := batch.Commit(&pebble.WriteOptions{Sync: sync})
	for _, e := range sets {
		t.versions[partitionOf(e.key)].Add(1)
		t.writing[partitionOf(e.key)].Add(-1)
	}
	return err
}

func (t *table) updateCached(e encodedSet) {
	mu := t.lockOf(e.key)
	mu.Lock()
	defer mu.Unlock()
	if cached, ok := t.cache.GetEntryQuietly(string(e.key)); ok {
		set := cached.Value
		set.unmerged = append(set.unmerged, e.entries...)
		if len(set.unmerged) > len(set.merged) {
			set = set.merge(kindOf(e.key))
		}
		t.cache.Set(cached.Key, set)
	}
}

// appendHead encodes the start of a set, up to its limit of live members. It keeps the dead ones among
// them, which may cancel members in another node's copy.
func (t *table) appendHead(dst, key []byte, limit int) ([]byte, error) {
	if kindOf(key) == KindRootPrefix {
		return t.appendRoots(dst, key, limit)
	}
	set, err := t.get(key)
	if err != nil {
		return nil, err
	}
	dst = slices.Grow(dst, min(set.bytes(), limit*usualEntryBytes))
	now := clock.Earliest()
	for entry := range set.all {
		if limit <= 0 {
			break
		}
		dst = appendEntries(dst, entry)
		if entry.alive(now) {
			limit--
		}
	}
	return dst, nil
}

// get remembers a caller's empty set, which is about to be written, but no other set that is empty.
func (t *table) get(key []byte) (cachedSet, error) {
	if set, ok := t.cache.GetIfPresent(string(key)); ok && len(set.unmerged) <= maxUnmergedBytes {
		return set, nil
	}
	mu := t.lockOf(key)
	mu.Lock()
	defer mu.Unlock()
	if cached, ok := t.cache.GetEntryQuietly(string(key)); ok {
		set := cached.Value
		if len(set.unmerged) > maxUnmergedBytes {
			set = set.merge(kindOf(key))
			t.cache.Set(cached.Key, set)
		}
		return set, nil
	}
	stored, err := t.stored(key)
	if err != nil {
		return cachedSet{}, err
	}
	merged, err := recode(stored, merge)
	isWorthCaching := len(merged) > 0 || kindOf(key).tagged()
	if err == nil && isWorthCaching {
		t.cache.Set(string(key), cachedSet{merged: merged})
	}
	return cachedSet{merged: merged}, err
}

func (t *table) stored(key []byte) ([]byte, error) {
	encoded, closer, err := t.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(encoded), nil
}

// addNews adds what some whole sets have and the stored ones lack, and returns how many sets that changed. To add all
// of a large set would have every later read of it merge one more copy. The sets are usually in order, so one
// iterator serves for all.
func (t *table) addNews(sets []encodedSet) (int, error) {
	t.beginBulk()
	defer t.endBulk()
	iter, err := t.all()
	if err != nil {
		return 0, err
	}
	var news []encodedSet
	for _, e := range sets {
		if !t.isDwarfed(e) && iter.SeekPrefixGE(e.key) {
			e.entries = without(e.entries, iter.Value())
		}
		if len(e.entries) > 0 {
			news = append(news, e)
		}
	}
	if err := iter.Close(); err != nil {
		return 0, err
	}
	return len(news), t.add(news, false)
}

// isDwarfed reports whether a set is so much smaller than the stored one that it is cheaper to add than to compare.
func (t *table) isDwarfed(e encodedSet) bool {
	const times = 8
	cached, ok := t.cache.GetEntryQuietly(string(e.key))
	return ok && cached.Value.bytes() > times*len(e.entries)
}

// scan visits the sets on a key's partition that come after it, until visit returns false. A set is
// valid only during its visit.
func (t *table) scan(after []byte, visit func(encodedSet) bool) error {
	iter, err := t.db.NewIter(&pebble.IterOptions{
		LowerBound: append(bytes.Clone(after), 0),
		UpperBound: (partitionOf(after) + 1).firstKey(),
	})
	if err != nil {
		return err
	}
	for ok := iter.First(); ok && visit(encodedSet{key: iter.Key(), entries: iter.Value()}); ok = iter.Next() {
	}
	return iter.Close()
}

func (t *table) all() (*pebble.Iterator, error) {
	return t.db.NewIter(&pebble.IterOptions{LowerBound: partition(0).firstKey(), UpperBound: partition(partitions).firstKey()})
}

// digests returns a number for each partition, which is the same on two nodes if their partitions are, and
// zero for an empty one.
func (t *table) digests(of []partition) ([]uint64, error) {
	t.beginBulk()
	defer t.endBulk()
	digests := make([]uint64, len(of))
	for i, on := range of {
		known, version := t.digested[on].Load(), t.versions[on].Load()
		if known == nil || known.version != version {
			known = &versionedDigest{version: version}
			err := t.scan(on.firstKey(), func(e encodedSet) bool {
				if len(e.entries) > 0 {
					known.digest += e.hash()
				}
				return true
			})
			if err != nil {
				return nil, err
			}
			t.digested[on].Store(known)
		}
		digests[i] = known.digest
	}
	return digests, nil
}

// forgetDigests is for when Pebble has lost some of what it held.
func (t *table) forgetDigests() {
	for on := range t.versions {
		t.versions[on].Add(1)
	}
}

// occupied returns the partitions that are not empty.
func (t *table) occupied() (occupied []partition, _ error) {
	iter, err := t.all()
	if err != nil {
		return nil, err
	}
	for iter.First(); iter.Valid(); iter.SeekGE((partitionOf(iter.Key()) + 1).firstKey()) {
		occupied = append(occupied, partitionOf(iter.Key()))
	}
	return occupied, iter.Close()
}

// drop forgets sets that are spent or that other nodes now hold, unless they have changed or may be about to.
func (t *table) drop(sets []encodedSet) error {
	for _, e := range sets {
		mu := t.lockOf(e.key)
		mu.Lock()
		quiet := t.writing[partitionOf(e.key)].Load() == 0
		stored, err := t.stored(e.key)
		if err == nil && quiet && bytes.Equal(stored, e.entries) {
			err = t.db.Delete(e.key, pebble.NoSync)
			t.versions[partitionOf(e.key)].Add(1)
			t.cache.Invalidate(string(e.key))
		}
		mu.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

// readyKey follows every set. It is there from when a disk has caught up until that disk is found damaged.
var readyKey = partition(partitions).firstKey()

// readyValue differs from that of formats which had no indexer, so their disks start with a gap.
const readyValue = "\x02"

func (t *table) wasReady() bool {
	value, err := t.stored(readyKey)
	return err == nil && string(value) == readyValue
}

func (t *table) noteReady(ready bool) {
	var value []byte
	if ready {
		value = []byte(readyValue)
	}
	if err := t.db.Set(readyKey, value, pebble.Sync); err != nil {
		slog.Warn("cannot note whether the index has caught up", "error", err)
	}
}

func (t *table) sync() error { return t.db.LogData(nil, pebble.Sync) }
