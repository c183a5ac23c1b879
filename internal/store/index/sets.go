package index

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/cluster/clock"
)

const (
	// cacheBytes bounds the sets that a node keeps in memory, counting setOverheadBytes for each.
	cacheBytes       = 48 << 20
	setOverheadBytes = 128
	lockStripes      = 256
)

// sets is one node's hints. A set that is read stays in memory, where writes keep it up to date, so
// a hot one costs no more than a cold one however many writes Pebble has yet to merge.
type sets struct {
	db    *pebble.DB
	cache *otter.Cache[string, cachedSet]
	// One of locks is held to fill the cache, and taken by a write after it is in Pebble. So either
	// the fill sees the write, or the write sees the fill.
	locks    [lockStripes]sync.Mutex
	unsynced atomic.Bool
}

func newSets(db *pebble.DB) *sets {
	return &sets{db: db, cache: otter.Must(&otter.Options[string, cachedSet]{
		MaximumWeight: cacheBytes,
		Weigher: func(key string, set cachedSet) uint32 {
			return uint32(len(key) + cap(set.merged) + cap(set.unmerged) + setOverheadBytes)
		},
	})}
}

func (s *sets) lock(key []byte) *sync.Mutex {
	mu := &s.locks[partitionOf(key)%lockStripes]
	mu.Lock()
	return mu
}

// add merges entries into their sets. If it is not told to sync them, they are synced soon.
func (s *sets) add(entries []encodedSet, sync bool) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	for _, e := range entries {
		if _, err := decodeHints(make([]Entry, 0, 4), e.hints); err != nil {
			return err // It would fail every compaction that met it.
		}
		_ = batch.Merge(e.key, e.hints, nil) // Only an indexed batch can fail to grow.
		if kindOf(e.key).volatile() {
			s.updateCached(e) // If the disk stalls, the writer goes elsewhere, but a Glance still comes here.
		}
	}
	if err := batch.Commit(&pebble.WriteOptions{Sync: sync}); err != nil {
		return err
	}
	if !sync {
		s.unsynced.Store(true)
	}
	for _, e := range entries {
		s.updateCached(e)
	}
	return nil
}

func (s *sets) updateCached(e encodedSet) {
	defer s.lock(e.key).Unlock()
	if cached, ok := s.cache.GetEntryQuietly(string(e.key)); ok {
		set := cached.Value
		set.unmerged = append(set.unmerged, e.hints...)
		if len(set.unmerged) > len(set.merged) {
			set = set.merge(kindOf(e.key))
		}
		s.cache.Set(cached.Key, set)
	}
}

// appendHead encodes the start of a set, up to its limit of live members. It keeps the dead ones among
// them, which may cancel members in another node's copy.
func (s *sets) appendHead(dst, key []byte, limit int) ([]byte, error) {
	set, err := s.get(key)
	if err != nil {
		return nil, err
	}
	dst = slices.Grow(dst, min(set.bytes(), limit*usualHintBytes))
	now := clock.Earliest()
	for h := range set.all {
		if limit <= 0 {
			break
		}
		dst = appendHints(dst, h)
		if h.alive(now) {
			limit--
		}
	}
	return dst, nil
}

// get remembers an empty view, which is about to be written, but no other set that is empty.
func (s *sets) get(key []byte) (cachedSet, error) {
	if set, ok := s.cache.GetIfPresent(string(key)); ok && len(set.unmerged) <= maxUnmergedBytes {
		return set, nil
	}
	defer s.lock(key).Unlock()
	if cached, ok := s.cache.GetEntryQuietly(string(key)); ok {
		set := cached.Value
		if len(set.unmerged) > maxUnmergedBytes {
			set = set.merge(kindOf(key))
			s.cache.Set(cached.Key, set)
		}
		return set, nil
	}
	stored, err := s.stored(key)
	if err != nil {
		return cachedSet{}, err
	}
	merged, err := recode(stored, merge)
	if err == nil && (len(merged) > 0 || kindOf(key).volatile()) {
		s.cache.Set(string(key), cachedSet{merged: merged})
	}
	return cachedSet{merged: merged}, err
}

func (s *sets) stored(key []byte) ([]byte, error) {
	encoded, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(encoded), nil
}

// news keeps, in place, those of some entries that differ from what is stored. They must be in order, so that
// one iterator serves for all.
func (s *sets) news(entries []encodedSet) ([]encodedSet, error) {
	iter, err := s.db.NewIter(&pebble.IterOptions{
		LowerBound: entries[0].key,
		UpperBound: append(bytes.Clone(entries[len(entries)-1].key), 0),
	})
	if err != nil {
		return nil, err
	}
	iter.First()
	entries = slices.DeleteFunc(entries, func(e encodedSet) bool {
		for iter.Valid() && bytes.Compare(iter.Key(), e.key) < 0 {
			iter.Next()
		}
		return iter.Valid() && bytes.Equal(iter.Key(), e.key) && bytes.Equal(iter.Value(), e.hints)
	})
	return entries, iter.Close()
}

// scan visits the sets on a key's shelf that come after it, until visit returns false. An entry is
// valid only during its visit.
func (s *sets) scan(after []byte, visit func(encodedSet) bool) error {
	iter, err := s.db.NewIter(&pebble.IterOptions{
		LowerBound: append(bytes.Clone(after), 0),
		UpperBound: (partitionOf(after) + 1).firstKey(),
	})
	if err != nil {
		return err
	}
	for ok := iter.First(); ok && visit(encodedSet{key: iter.Key(), hints: iter.Value()}); ok = iter.Next() {
	}
	return iter.Close()
}

func (s *sets) all() (*pebble.Iterator, error) {
	return s.db.NewIter(&pebble.IterOptions{LowerBound: partition(0).firstKey(), UpperBound: partition(partitions).firstKey()})
}

// digests returns a number for each shelf, which is the same on two nodes if their shelves are, and
// zero for an empty one.
func (s *sets) digests(of []partition) ([]uint64, error) {
	iter, err := s.all()
	if err != nil {
		return nil, err
	}
	digests := make([]uint64, len(of))
	for i := 0; i < len(of) && iter.Error() == nil; i++ {
		for iter.SeekGE(of[i].firstKey()); iter.Valid() && partitionOf(iter.Key()) == of[i]; iter.Next() {
			if len(iter.Value()) > 0 {
				digests[i] += xxhash.Sum64(iter.Key()) ^ xxhash.Sum64(iter.Value())
			}
		}
	}
	return digests, iter.Close()
}

// occupied returns the shelves that are not empty.
func (s *sets) occupied() (occupied []partition, _ error) {
	iter, err := s.all()
	if err != nil {
		return nil, err
	}
	for iter.First(); iter.Valid(); iter.SeekGE((partitionOf(iter.Key()) + 1).firstKey()) {
		occupied = append(occupied, partitionOf(iter.Key()))
	}
	return occupied, iter.Close()
}

// drop forgets sets that are spent or that other nodes now hold, unless they have changed.
func (s *sets) drop(entries []encodedSet) error {
	for _, e := range entries {
		mu := s.lock(e.key)
		stored, err := s.stored(e.key)
		if err == nil && bytes.Equal(stored, e.hints) {
			err = s.db.Delete(e.key, pebble.NoSync)
			s.cache.Invalidate(string(e.key))
		}
		mu.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *sets) sync() error { return s.db.LogData(nil, pebble.Sync) }
