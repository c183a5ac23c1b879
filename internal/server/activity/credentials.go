package activity

import (
	"cmp"
	"maps"
	"slices"
)

// Credential is what one token or key has asked of the gateways.
type Credential struct {
	ID       string  `json:"id"`
	Name     string  `json:"name"`
	Requests float64 `json:"requests"`
	// WorkBytes is what its requests have moved or worked on, as their budgets count it.
	WorkBytes float64 `json:"work_bytes"`
	// Longest is the wait of its slowest request, and Request is that one's id in the log.
	Longest float64 `json:"longest"`
	Request string  `json:"request"`
}

func (c Credential) plus(other Credential) Credential {
	if other.Longest >= c.Longest {
		c, other = other, c
	}
	c.Requests, c.WorkBytes = c.Requests+other.Requests, c.WorkBytes+other.WorkBytes
	return c
}

// NoteRequest counts a request that has ended.
func (m *Monitor) NoteRequest(c Credential) {
	m.meter.mu.Lock()
	defer m.meter.mu.Unlock()
	m.meter.expire()
	if sum, counted := m.meter.credentials[c.ID]; counted || len(m.meter.credentials) < maxCountedKeys {
		m.meter.credentials[c.ID] = sum.plus(c)
	}
}

func bySlowness(a, b Credential) int { return cmp.Compare(b.Longest, a.Longest) }

func byWeight(a, b Credential) int {
	return cmp.Or(cmp.Compare(b.WorkBytes, a.WorkBytes), cmp.Compare(b.Requests, a.Requests))
}

// first adds up the entries for each credential, and returns the first n in some order.
func first(entries []Credential, n int, order func(a, b Credential) int) []Credential {
	sums := map[string]Credential{}
	for _, c := range entries {
		sums[c.ID] = sums[c.ID].plus(c)
	}
	entries = slices.AppendSeq([]Credential{}, maps.Values(sums))
	slices.SortFunc(entries, func(a, b Credential) int { return cmp.Or(order(a, b), cmp.Compare(a.ID, b.ID)) })
	return entries[:min(n, len(entries))]
}
