package catalog

import "slices"

// notePrivately is note for advice that may name a repository, a ref, an issuer or the bucket. Essentials leaves it out.
func (s *Status) notePrivately(health Health, format string, args ...any) {
	s.note(health, format, args...)
	s.private = append(s.private, s.Advice[len(s.Advice)-1])
}

// Essentials is what it takes to end an outage: which nodes and groups are in what state, and what to do about that.
// It is for a caller whose token cannot be confirmed.
func (s *Status) Essentials() Status {
	told := Status{
		Health: s.Health, Balanced: s.Balanced, Replicas: s.Replicas, Epoch: s.Epoch, LostPacks: s.LostPacks, Unconfirmed: true,
		Nodes: make([]NodeStatus, len(s.Nodes)), Groups: slices.Clone(s.Groups),
		Advice: slices.DeleteFunc(slices.Clone(s.Advice), func(advice string) bool { return slices.Contains(s.private, advice) }),
	}
	for i, n := range s.Nodes {
		told.Nodes[i] = NodeStatus{
			ID: n.ID, Name: n.Name, Zone: n.Zone, Roles: n.Roles, State: n.State, Leaving: n.Leaving, Problem: n.Problem,
		}
	}
	for i := range told.Groups {
		told.Groups[i].Bytes = 0
	}
	return told
}
