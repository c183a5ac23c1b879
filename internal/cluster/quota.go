package cluster

// Quota limits each credential whose name matches a pattern, over the whole cluster. Zero is no limit.
//
// A quota keeps one credential from filling the disks or the shards. That gain was not measured, and a quota costs a
// push up to a few calls. There is none at first, since no one figure suits both an import and an agent, and so only a reader's
// bytes are limited. Set one for every writer that is not trusted. See "Quotas" in journal/budgets.md.
type Quota struct {
	Credentials     Pattern `json:"credentials"`
	PushesPerSecond float64 `json:"pushes_per_second,omitempty"`
	// BytesPerDay counts the packs that are sent, and RefsPerDay the refs that are created.
	BytesPerDay int64 `json:"bytes_per_day,omitempty"`
	RefsPerDay  int64 `json:"refs_per_day,omitempty"`
}

// QuotaFor returns the first quota that matches a credential's name, if any does.
func (s *State) QuotaFor(name string) (Quota, bool) {
	for _, quota := range s.Quotas {
		if quota.Credentials.Match(name) {
			return quota, true
		}
	}
	return Quota{}, false
}
