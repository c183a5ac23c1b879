package mergequeue

// Style is the form in which a change lands.
type Style byte

// The styles.
const (
	// Rebase lands a copy of each commit, unless the change already sits on the tip.
	Rebase Style = iota
	// Merge lands the commits as they are, signatures included, under a merge commit.
	Merge
	// Squash lands one commit.
	Squash
)

// The push options that choose a style.
const (
	OptionMerge  = "merge"
	OptionSquash = "squash"
)

// Option returns the push option that asks for the style, if it takes one.
func (s Style) Option() string { return map[Style]string{Merge: OptionMerge, Squash: OptionSquash}[s] }
