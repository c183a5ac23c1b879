package shards

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/batch"
)

// maxListCaches bounds the listings that a node keeps of one shard (I7).
const maxListCaches = 128

// listCache is a copy of the first page of a listing that is asked for all the time, as a small repository's
// advertisement is. It is never served as it stands: the callers who are waiting share one linearizable trip, which
// brings back only what has changed.
type listCache struct {
	shard   *shard
	req     proto.ScanRequest
	waiters batch.Batcher[listWaiter]
	// page is used only by refresh, which never runs twice at once.
	page *proto.Page
}

type listWaiter chan<- partialResult

func (listWaiter) Weight() int { return 1 }

// cacheable reports whether a range is to be cached, and is one first page, which is all that a listCache can hold.
func cacheable(r refstore.Range) bool {
	isFirst, isOnePage := r.After == "" && r.Except == nil, r.Limit > 0 && r.Limit <= proto.MaxPageEntries
	return r.Cached && isFirst && isOnePage
}

func (s *shard) listCache(r refstore.Range) *listCache {
	r.Partial = false
	s.mu.Lock()
	defer s.mu.Unlock()
	if m := s.listCaches[r]; m != nil {
		return m
	}
	for victim := range s.listCaches {
		if len(s.listCaches) < maxListCaches {
			break
		}
		delete(s.listCaches, victim)
	}
	m := &listCache{shard: s, req: firstPage(r), page: new(proto.Page)}
	m.waiters = batch.Batcher[listWaiter]{
		MaxInFlight: 1, MaxWaiting: conn.MaxReaders, MaxWeight: conn.MaxReaders,
		Start: batch.InBackground(m.refresh),
	}
	s.listCaches[r] = m
	return m
}

func (m *listCache) request(answers chan<- partialResult) {
	if !m.waiters.Add(answers) {
		answers <- partialResult{shard: m.shard, err: errTooManyReaders}
	}
}

func (m *listCache) refresh(waiters []listWaiter) {
	m.req.Since, m.req.RecoveryEpoch, m.req.Slots = m.page.Rev, m.page.RecoveryEpoch, m.page.Slots
	// A copy that deletions have made too short is fetched afresh.
	if m.page.More() && len(m.page.Entries) < m.req.Limit/2 {
		m.req.Since = 0
	}
	m.req.CopyEnd = m.page.Next
	p, err := m.shard.Page(context.Background(), proto.MethodRefresh, m.req.Encode())
	if err == nil {
		if p.Delta {
			p.Entries, p.Next = patch(m.page.Entries, p.Entries), m.page.Next
		}
		if len(p.Entries) > 2*m.req.Limit {
			p.Entries, p.Next = p.Entries[:m.req.Limit], proto.EncodeKey(p.Entries[m.req.Limit].Key)
		}
		m.page = p
	}
	for _, waiter := range waiters {
		waiter <- partialResult{shard: m.shard, page: p, err: err}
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
