package refstore

import (
	"context"
	"iter"
	"slices"
	"strconv"
)

// memoryHistory is the number of changes that a Memory keeps for watchers.
const memoryHistory = 4096

// record adds a change to the history, and wakes the watchers. m.mu is held.
func (m *Memory) record(before, after Entry) {
	m.changes++
	m.history = append(m.history, Change{after, before, Cursor(strconv.Itoa(m.changes))})
	m.history = m.history[max(len(m.history)-memoryHistory, 0):]
	close(m.changed)
	m.changed = make(chan struct{})
}

// Changes implements Store.
func (m *Memory) Changes(_ context.Context, r Range, since Checkpoint) (changes []Entry, _ Checkpoint, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Changes++
	seen, ok := since.(int)
	if !ok {
		return nil, m.changes, nil
	}
	if m.changes-seen > len(m.history) {
		return nil, nil, ErrTooOld
	}
	for _, c := range m.history[len(m.history)-(m.changes-seen):] {
		if r.Contains(c.Key) {
			changes = append(changes, c.Head(r.HeadBytes))
		}
	}
	return changes, m.changes, nil
}

// Earlier implements Store.
func (m *Memory) Earlier(context.Context, Key) (Checkpoint, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.changes, nil
}

// History implements Store.
func (m *Memory) History(ctx context.Context, key Key, since Checkpoint) ([]Entry, error) {
	changes, _, err := m.Changes(ctx, Range{Kind: key.Kind, Repo: key.Repo, Prefix: key.Name}, since)
	return slices.DeleteFunc(changes, func(e Entry) bool { return e.Key != key }), err
}

// Watch implements Watcher.
func (m *Memory) Watch(ctx context.Context, r Range, from Cursor) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		m.mu.Lock()
		seen := m.changes
		m.mu.Unlock()
		if from != "" {
			n, err := strconv.Atoi(string(from))
			if err != nil || n > seen {
				yield(Change{}, ErrBadCursor)
				return
			}
			seen = n
		}
		for more := yield(Change{Cursor: Cursor(strconv.Itoa(seen))}, nil); more; seen++ {
			c, err := m.changeAfter(ctx, seen)
			if err != nil {
				yield(Change{}, err)
				return
			}
			if r.Contains(c.Key) {
				more = yield(Change{c.Head(r.HeadBytes), c.Before.Head(r.HeadBytes), c.Cursor}, nil)
			}
		}
	}
}

func (m *Memory) changeAfter(ctx context.Context, seen int) (Change, error) {
	for {
		m.mu.Lock()
		history, unseen, changed := m.history, m.changes-seen, m.changed
		m.mu.Unlock()
		if unseen > len(history) {
			return Change{}, ErrTooOld
		}
		if unseen > 0 {
			return history[len(history)-unseen], nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return Change{}, ctx.Err()
		}
	}
}
