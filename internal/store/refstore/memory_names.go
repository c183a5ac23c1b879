package refstore

import (
	"cmp"
	"context"
	"maps"
	"slices"
)

// Remember implements Names.
func (m *Memory) Remember(_ context.Context, who Caller, refs []string, most int) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Remembers++
	set := map[string]int64{}
	maps.Copy(set, m.names[who])
	for _, ref := range slices.Backward(refs) {
		m.stamp++
		set[ref] = m.stamp
	}
	if len(set) > max(most, len(m.names[who])) {
		return len(m.names[who]), ErrNamesFull
	}
	m.names[who] = set
	return len(set), nil
}

func (m *Memory) namesOf(who Caller) (names []Name) {
	for ref, stamp := range m.names[who] {
		names = append(names, Name{who, ref, who.Slots()[0], stamp})
	}
	slices.SortFunc(names, LatestName)
	return names
}

// Recall implements Names.
func (m *Memory) Recall(_ context.Context, q NameQuery) (found Recalled, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Recalls++
	var others []Caller
	var counts []int
	for who, set := range m.names {
		if who.Repo == q.Repo && who.User == q.User && who != q.Caller {
			others, counts = append(others, who), append(counts, len(set))
		}
	}
	slices.Sort(counts)
	own := m.namesOf(q.Caller)
	found.Names = own[:min(len(own), q.Own)]
	for _, who := range others {
		names, share := m.namesOf(who), FairShare(counts, q.Others)
		found.Names, found.Crowded = append(found.Names, names[:min(len(names), share)]...), found.Crowded || len(names) > share
	}
	slices.SortFunc(found.Names, LatestName)
	return found, nil
}

// Forget implements Names.
func (m *Memory) Forget(_ context.Context, names []Name) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range names {
		if m.names[n.Caller][n.Ref] <= n.Stamp {
			delete(m.names[n.Caller], n.Ref)
		}
	}
	return nil
}

// NamesAfter implements Names.
func (m *Memory) NamesAfter(_ context.Context, last Name) (names []Name, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	order := func(a, b Name) int {
		return cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(a.Credential, b.Credential), cmp.Compare(a.Ref, b.Ref))
	}
	for who := range m.names {
		if who.Repo == last.Repo {
			names = append(names, slices.DeleteFunc(m.namesOf(who), func(n Name) bool { return order(n, last) <= 0 })...)
		}
	}
	slices.SortFunc(names, order)
	return names[:min(len(names), 1000)], nil
}

// LoadNames implements Names.
func (m *Memory) LoadNames(_ context.Context, names []Name) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range names {
		if m.names[n.Caller] == nil {
			m.names[n.Caller] = map[string]int64{}
		}
		m.names[n.Caller][n.Ref], m.stamp = max(m.names[n.Caller][n.Ref], n.Stamp), max(m.stamp, n.Stamp)
	}
	return nil
}
