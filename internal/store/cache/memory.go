package cache

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"sync"

	"coppice.dev/coppice/internal/support/lru"
	"coppice.dev/coppice/internal/support/wire"
)

const (
	// nodeBytes bounds one node's share, counting setOverheadBytes for each set beside its key and members (I7).
	nodeBytes        = 64 << 20
	setOverheadBytes = 160
)

// Memory is one node's share of the cache, and by itself the Cache of a test. It drops the sets that were least recently used.
type Memory struct {
	mu     sync.Mutex
	sets   *lru.Cache[string, stored]
	counts Counts
}

// stored is a set's members, encoded, and what they cost.
type stored struct {
	members []byte
	bytes   int64
}

// Counts is the number of calls that a Memory has had.
type Counts struct{ Puts, Gets int }

// NewMemory returns an empty Memory.
func NewMemory() *Memory { return new(Memory).Lose() }

// Lose forgets every entry.
func (m *Memory) Lose() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sets = lru.New[string](nodeBytes, func(s stored) int64 { return s.bytes })
	return m
}

// Counts returns the calls made so far.
func (m *Memory) Counts() Counts {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.counts
}

// Sets returns how many keys have members.
func (m *Memory) Sets() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.sets.Len()
}

// Get implements Cache.
func (m *Memory) Get(_ context.Context, keys ...Key) [][]Entry {
	sets := make([][]Entry, len(keys))
	for i, members := range m.get(keys) {
		sets[i] = decodeSet(keys[i], members)
	}
	return sets
}

func (m *Memory) get(keys []Key) [][]byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Gets += min(len(keys), 1)
	sets := make([][]byte, len(keys))
	for i, key := range keys {
		set, _ := m.sets.Get(key.encode())
		sets[i] = set.members
	}
	return sets
}

// Put implements Cache.
func (m *Memory) Put(_ context.Context, entries ...Entry) { m.Post(entries...) }

// Post implements Cache.
func (m *Memory) Post(entries ...Entry) {
	byKey := map[Key][]Entry{}
	for _, e := range entries {
		byKey[e.Key] = append(byKey[e.Key], e)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Puts += min(len(entries), 1)
	for key, news := range byKey {
		name := key.encode()
		old, _ := m.sets.Peek(name)
		slices.Reverse(news)
		if members := encodeSet(key.Kind, append(news, decodeSet(key, old.members)...)); len(members) > 0 {
			m.sets.Put(name, stored{members, int64(len(name) + cap(members) + setOverheadBytes)})
		} else {
			m.sets.Remove(name)
		}
	}
}

func (k Key) encode() string {
	return string(binary.BigEndian.AppendUint32([]byte{byte(k.Kind)}, uint32(k.Repo))) + k.Name
}

// encodeSet keeps the first entry for each member, and as many members as fit.
func encodeSet(kind Kind, entries []Entry) (w wire.Writer) {
	seen, groups := map[string]bool{}, map[string]int{}
	room, perGroup := kind.bounds()
	for _, e := range entries {
		group, _, _ := strings.Cut(e.Member, " ")
		fits := room > 0 && groups[group] < perGroup && len(w)+len(e.Member)+len(e.Value) <= maxSetBytes
		if fits && !seen[e.Member] && !e.Removed {
			w.Text(e.Member)
			w.Bytes(e.Value)
			room--
			groups[group]++
		}
		seen[e.Member] = true
	}
	return w
}

// decodeSet takes a malformed set for an empty one.
func decodeSet(key Key, members []byte) (set []Entry) {
	r := wire.NewReader(members)
	for r.More() {
		set = append(set, Entry{Key: key, Member: r.Text(), Value: r.Bytes()})
	}
	if r.Done() != nil {
		return nil
	}
	return set
}
