package shards

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/store/refstore"
)

// maxMirrors bounds the listings that a node keeps of one shard (I7).
const maxMirrors = 128

// mirror is a copy of the first page of a listing that is asked for all the time, as a small
// repository's advertisement is. It is never served as it stands: those who are waiting share one
// trip, which passes a barrier and brings back only what has changed.
type mirror struct {
	shard   *shard
	req     scanRequest
	waiters batcher[mirrorWaiter]
	// page belongs to the batcher's one lane.
	page *page
}

type mirrorWaiter chan<- share

func (mirrorWaiter) weight() int { return 1 }

func mirrored(r refstore.Range) bool {
	return r.After == "" && r.Except == nil && r.HeadBytes > 0 && r.Limit > 0 && r.Limit <= maxPageEntries
}

func (s *shard) mirror(r refstore.Range) *mirror {
	r.Partial = false
	s.mu.Lock()
	defer s.mu.Unlock()
	if m := s.mirrors[r]; m != nil {
		return m
	}
	for victim := range s.mirrors {
		if len(s.mirrors) < maxMirrors {
			break
		}
		delete(s.mirrors, victim)
	}
	m := &mirror{shard: s, req: firstPage(r), page: new(page)}
	m.waiters = batcher[mirrorWaiter]{lanes: 1, maxWaiting: maxReaders, maxWeight: maxReaders, start: inBackground(m.refresh)}
	s.mirrors[r] = m
	return m
}

func (m *mirror) request(answers chan<- share) {
	if !m.waiters.add(answers) {
		answers <- share{shard: m.shard, err: errTooManyReaders}
	}
}

func (m *mirror) refresh(waiters []mirrorWaiter) {
	m.req.since, m.req.era, m.req.slots = m.page.rev, m.page.era, m.page.slots
	// A copy that deletions have made too short is fetched afresh.
	if m.page.more() && len(m.page.entries) < m.req.limit/2 {
		m.req.since = 0
	}
	m.req.copyEnd = m.page.next
	p, err := m.shard.page(context.Background(), methodMirror, m.req.encode())
	if err == nil {
		if p.delta {
			p.entries, p.next = patch(m.page.entries, p.entries), m.page.next
		}
		if len(p.entries) > 2*m.req.limit {
			p.entries, p.next = p.entries[:m.req.limit], encodeKey(p.entries[m.req.limit].Key)
		}
		m.page = p
	}
	for _, waiter := range waiters {
		waiter <- share{shard: m.shard, page: p, err: err}
	}
}

// patch returns entries with changes made to them. Others may still be reading entries.
func patch(entries, changes []refstore.Entry) []refstore.Entry {
	if len(changes) == 0 {
		return entries
	}
	entries = append(make([]refstore.Entry, 0, len(entries)+len(changes)), entries...)
	for _, change := range changes {
		at, found := slices.BinarySearchFunc(entries, change.Key, func(e refstore.Entry, key refstore.Key) int {
			return e.Key.Compare(key)
		})
		switch {
		case found && change.Version == refstore.Absent:
			entries = slices.Delete(entries, at, at+1)
		case found:
			entries[at] = change
		case change.Version != refstore.Absent:
			entries = slices.Insert(entries, at, change)
		}
	}
	return entries
}
