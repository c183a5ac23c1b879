package refstore

import (
	"bytes"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
)

// Memory is a Store in one process, for the tests of the packages above. It is one shard, under any
// id, that owns every slot. It passes the same contract suite as the real one.
type Memory struct {
	// Attacher may be set before use.
	Attacher Attacher
	// Keep must be set before a transaction has a Sideload.
	Keep func(Sideload) error
	// Labeler must be set before Labelled is called.
	Labeler Labeler
	// Holder must be set before Census is called.
	Holder Holder
	// Roots must be set before FindRoots is called.
	Roots RootReader

	mu        sync.Mutex
	epoch     cluster.Epoch
	watermark Fence
	version   Version
	entries   map[Key]Entry
	counts    Counts

	// history is the last of all the changes, and changed is closed at the next.
	history []Change
	changes int
	changed chan struct{}
	feeds   sync.Map // a consumer's name to *memoryFeed
	lines   sync.Map // memoryLineKey to memoryLine
}

// Counts says how often a Memory was called, so that tests can assert costs.
type Counts struct {
	// Reads is the number of calls, and Keys the number of queries in them.
	Reads, Keys  int
	Swaps, Lists int
	// Listed is the number of entries that lists have yielded, and Changes that of calls for changes.
	Listed, Changes int
	// Labelled is the number of queries for labels, and Searches that of queries for roots.
	Labelled, Searches int
	// Merges is the number of calls that change sets. Recalls is that of reads of callers' names alone, which count as no other.
	Merges, Recalls int
}

// NewMemory returns an empty store in epoch 1.
func NewMemory() *Memory {
	return &Memory{epoch: 1, entries: map[Key]Entry{}, changed: make(chan struct{})}
}

// Counts returns the calls made so far.
func (m *Memory) Counts() Counts {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.counts
}

// Advance stands in for cluster.Catalog's AdvanceEpoch.
func (m *Memory) Advance() cluster.Epoch {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.epoch++
	return m.epoch
}

// Epoch implements Store.
func (m *Memory) Epoch() cluster.Epoch {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.epoch
}

// Read implements Store.
func (m *Memory) Read(ctx context.Context, queries ...Query) []Result {
	results := m.read(queries)
	for i, q := range queries {
		if m.Attacher != nil && q.Attaches(results[i].Entry) {
			results[i].Attachment = m.Attacher(ctx, results[i].Entry, q.Attach)
		}
	}
	return results
}

func (m *Memory) read(queries []Query) []Result {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(queries) > 0 && queries[0].Key.Kind == KindNames {
		m.counts.Recalls++
	} else {
		m.counts.Reads++
		m.counts.Keys += len(queries)
	}
	results := make([]Result, len(queries))
	for i, q := range queries {
		results[i].Entry = q.Answer(m.get(q.Key))
		if q.Below > 0 {
			results[i].Below, results[i].More, _ = q.Collect(m.unlocked(q.Range()))
		}
		if q.WithWatermark {
			results[i].Watermark = m.watermark
		}
	}
	return results
}

// unlocked is List for a caller that holds the lock.
func (m *Memory) unlocked(r Range) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for _, e := range m.sorted(r.Contains) {
			if !yield(e, nil) {
				return
			}
		}
	}
}

func (m *Memory) get(key Key) Entry {
	entry := m.entries[key]
	entry.Key = key
	return entry
}

// Swap implements Store.
func (m *Memory) Swap(_ context.Context, txn Txn) (Version, error) {
	if err := txn.Check(); err != nil {
		return Absent, err
	}
	kept := txn.Sideload.Data == nil || m.Keep(txn.Sideload) == nil
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Swaps++
	current, stale := make([]Entry, len(txn.Steps)), false
	for i, step := range txn.Steps {
		current[i] = m.get(step.Key)
		stale = stale || !step.Meets(current[i])
	}
	if stale {
		return Absent, &ConflictError{Current: current}
	}
	if !m.watermark.Admits(txn.Relies) {
		return Absent, &FencedError{Watermark: m.watermark}
	}
	if !kept {
		return Absent, ErrNoSideload
	}
	m.write(txn.Steps)
	return m.version, nil
}

func (m *Memory) write(steps []Step) {
	m.version++
	for _, step := range steps {
		before := m.get(step.Key)
		if step.Delete {
			delete(m.entries, step.Key)
		} else if step.Put != nil {
			m.entries[step.Key] = Entry{step.Key, m.version, slices.Clip(bytes.Clone(step.Put))}
		}
		if after := m.get(step.Key); after.Version != before.Version {
			m.record(before, after)
		}
	}
}

// Merge implements Store.
func (m *Memory) Merge(_ context.Context, merges ...Merge) []Merged {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Merges++
	results := make([]Merged, len(merges))
	for i, merge := range merges {
		if !m.watermark.Admits(Fence{Policy: merge.Policy}) {
			results[i].Err = &FencedError{Watermark: m.watermark}
			continue
		}
		set := OpenSet{Set: merge.Set, Get: func(key Key) []byte { return m.get(key).Value }}
		results[i] = set.Apply(merge)
		m.write(set.Writes())
	}
	return results
}

// List implements Store.
func (m *Memory) List(_ context.Context, r Range) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		m.mu.Lock()
		m.counts.Lists++
		entries := m.sorted(r.Contains)
		if r.Limit > 0 {
			entries = entries[:min(len(entries), r.Limit)]
		}
		m.counts.Listed += len(entries)
		m.mu.Unlock()
		for _, entry := range entries {
			if !yield(entry.Head(r.HeadBytes), nil) {
				return
			}
		}
	}
}

func (m *Memory) sorted(keep func(Key) bool) []Entry {
	var entries []Entry
	for key, entry := range m.entries {
		if keep(key) {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return a.Key.Compare(b.Key) })
	return entries
}

// Labelled implements Store, by a scan.
func (m *Memory) Labelled(_ context.Context, q LabelQuery) (found []Labelled, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Labelled++
	sizes := map[uint32]int{}
	for key, entry := range m.entries {
		if !(Range{Kind: KindRef, Repo: q.Repo}).Contains(key) {
			continue
		}
		for _, label := range m.Labeler(entry) {
			if label.Name == q.Name {
				found = append(found, Labelled{entry.Head(q.HeadBytes), label})
				sizes[label.Group]++
			}
		}
	}
	slices.SortFunc(found, LatestFirst)
	seen := map[uint32]int{}
	return q.Choose(slices.DeleteFunc(found, func(ref Labelled) bool {
		seen[ref.Label.Group]++
		isTooLarge, isTooDeep := q.Most > 0 && sizes[ref.Label.Group] > q.Most, q.Deepest > 0 && seen[ref.Label.Group] > q.Deepest
		return !q.Counts(ref.Key.Name) || (isTooLarge || isTooDeep) && ref.Label.Group != q.Group
	})), nil
}

// CheckLabels implements Store. A Memory keeps no table that could be wrong.
func (*Memory) CheckLabels(context.Context, cluster.RepoID, Labeler) error { return nil }

// ScanShard implements Store.
func (m *Memory) ScanShard(
	_ context.Context, _ cluster.ShardID, kind Kind, visit func(Entry) error, only ...cluster.Slot,
) (map[cluster.Slot]Fence, error) {
	var chosen cluster.SlotSet
	for _, slot := range only {
		chosen.Add(slot)
	}
	wanted := func(slot cluster.Slot) bool { return len(only) == 0 || chosen.Has(slot) }
	m.mu.Lock()
	entries := m.sorted(func(k Key) bool { return (kind == AnyKind || k.Kind == kind) && wanted(k.Slot()) })
	watermark := m.watermark
	m.mu.Unlock()
	for _, entry := range entries {
		if err := visit(entry); err != nil {
			return nil, err
		}
	}
	watermarks := make(map[cluster.Slot]Fence, cluster.Slots)
	for slot := range cluster.Slot(cluster.Slots) {
		if wanted(slot) {
			watermarks[slot] = watermark
		}
	}
	return watermarks, nil
}

// Census implements Store, in one page.
func (m *Memory) Census(
	ctx context.Context, shard cluster.ShardID, q CensusQuery, visit func([]Holding) error,
) (map[cluster.Slot]Fence, error) {
	var chosen []Holding
	watermarks, _ := m.ScanShard(ctx, shard, AnyKind, func(e Entry) error { // It fails only if this does.
		chosen = append(chosen, slices.DeleteFunc(m.Holder(e), func(h Holding) bool { return !q.Chooses(h) })...)
		return nil
	})
	maps.DeleteFunc(watermarks, func(slot cluster.Slot, _ Fence) bool { return !q.Slots.Has(slot) })
	slices.SortFunc(chosen, func(a, b Holding) int {
		first, second := a.Name.Key(), b.Name.Key()
		return bytes.Compare(first[:], second[:])
	})
	return watermarks, visit(chosen)
}

// Raise implements Store.
func (m *Memory) Raise(_ context.Context, watermark Fence) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.watermark = m.watermark.Max(watermark)
	m.epoch = max(m.epoch, watermark.Highest())
	return nil
}

// ReadLocal implements Store, as a node with no replica does.
func (m *Memory) ReadLocal(Key) (Entry, bool) { return Entry{}, false }
