package cluster

// Clash is two refs that Git cannot clone together, since With is a directory of Ref. Only a recovery can leave one.
type Clash struct {
	Repo, Ref, With string
	// Tip is Ref's, and Why is what keeps either from being renamed.
	Tip, Why string
}

// NamesMayClash reports whether some repository may have a Clash.
func (s *State) NamesMayClash() bool { return s.MarkersRestored < s.Recovered || len(s.Clashes) > 0 }
