package refstore

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
)

// memoryLine is what a Memory has read of a line, as of one version of its entry.
type memoryLine struct {
	version Version
	through uint32
	roots   []Root
}

type memoryLineKey struct {
	repo cluster.RepoID
	id   LineID
}

// FindRoots implements Store. It reads a line only when it is asked, which is as late as the contract allows.
func (m *Memory) FindRoots(_ context.Context, q RootQuery) iter.Seq2[FoundRoots, error] {
	return func(yield func(FoundRoots, error) bool) {
		m.mu.Lock()
		m.counts.Searches++
		entries := m.sorted(func(key Key) bool { return key.Repo == q.Repo })
		m.mu.Unlock()
		slices.SortStableFunc(entries, func(a, b Entry) int { return int(b.Key.Kind) - int(a.Key.Kind) }) // Refs come before pins.
		var found FoundRoots
		for _, e := range entries {
			id, last, held := m.Roots.LineOf(e)
			if !held {
				continue
			}
			ref, _, _ := strings.Cut(e.Key.Name, "\x00")
			roots, err := m.rootsOf(e, memoryLineKey{q.Repo, id}, last)
			if err != nil {
				found.Unread = append(found.Unread, Line{ref, id})
			}
			for _, root := range roots {
				if q.matches(root.ID) {
					found.Matches = append(found.Matches, Match{root.ID, Line{ref, id}})
				} else if q.Trees && q.matches(root.Tree) {
					found.Matches = append(found.Matches, Match{root.Tree, Line{ref, id}})
				}
			}
		}
		yield(found, nil)
	}
}

func (q RootQuery) matches(id []byte) bool {
	return slices.ContainsFunc(q.Prefixes, func(prefix []byte) bool { return bytes.HasPrefix(id, prefix) })
}

func (m *Memory) rootsOf(e Entry, key memoryLineKey, last uint32) (_ []Root, err error) {
	stored, _ := m.lines.Load(key)
	l, _ := stored.(memoryLine)
	if l.version == e.Version {
		return l.roots, nil
	}
	after := min(l.through, last)
	l.roots = slices.DeleteFunc(slices.Clone(l.roots), func(root Root) bool { return root.Position > after })
	l.through, err = m.Roots.ReadRoots(context.Background(), e, after, func(root Root) error {
		l.roots = append(l.roots, Root{root.Position, bytes.Clone(root.ID), bytes.Clone(root.Tree)})
		return nil
	})
	if err == nil {
		l.version = e.Version
	}
	m.lines.Store(key, l)
	return l.roots, err
}

// RebuildTables implements Store.
func (m *Memory) RebuildTables(context.Context, cluster.Slot) error {
	m.lines.Clear()
	return nil
}
