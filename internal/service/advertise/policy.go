package advertise

import (
	"maps"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
)

// policy is a repository's listing policy, in the form that scans and lookups need.
type policy struct {
	// prefixes says of each prefix in the policy whether it is listed, and exempt holds the refs
	// that are listed whatever their prefix.
	prefixes, exempt map[string]bool
	unlisted         refstore.Intervals
	// borders are the names at which an unlisted interval, the branches or the tags begin or end.
	borders []string
}

func policyOf(repo *cluster.Repo) *policy {
	c := &policy{prefixes: map[string]bool{}, exempt: map[string]bool{repo.Trunk: true}}
	for _, prefix := range repo.Listing.Always {
		c.prefixes[prefix] = true
	}
	for _, u := range repo.Listing.Unlisted {
		c.prefixes[u.Prefix] = false
		for _, ref := range u.Except {
			c.exempt[ref] = true
		}
	}
	// All the names from one of these up to the next have the same fate.
	var edges []string
	for _, prefix := range slices.AppendSeq([]string{branches, tags}, maps.Keys(c.prefixes)) {
		edges = append(edges, prefix, refstore.Below(prefix).End)
	}
	for ref := range c.exempt {
		edges = append(edges, ref, ref+"\x00")
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i, start := range edges[:len(edges)-1] {
		if listed, ruled := c.ruling(start); listed || !ruled {
			continue
		}
		if last := len(c.unlisted) - 1; last >= 0 && c.unlisted[last].End == start {
			c.unlisted[last].End = edges[i+1]
		} else {
			c.unlisted = append(c.unlisted, refstore.Interval{Start: start, End: edges[i+1]})
		}
	}
	for _, names := range append(refstore.Intervals{refstore.Below(branches), refstore.Below(tags)}, c.unlisted...) {
		c.borders = append(c.borders, names.Start, names.End)
	}
	slices.Sort(c.borders)
	return c
}

// Unlisted returns the names that a repository's policy leaves out of listings.
func Unlisted(repo *cluster.Repo) refstore.Intervals { return policyOf(repo).unlisted }

// ruling returns what the policy says of a name, and whether it says anything.
func (c *policy) ruling(name string) (listed, ruled bool) {
	if c.exempt[name] {
		return true, true
	}
	for end := len(name); end > 0; end-- {
		if listed, ruled = c.prefixes[name[:end]]; ruled {
			break
		}
	}
	return listed, ruled
}

// hidesAny reports whether some name with a prefix is unlisted.
func (c *policy) hidesAny(prefix string) bool { return c.unlisted.Overlaps(refstore.Below(prefix)) }

// hidesAll reports whether every name with a prefix is unlisted.
func (c *policy) hidesAll(prefix string) bool {
	rest := c.unlisted.From(prefix)
	return len(rest) > 0 && rest[0].Start <= prefix && rest[0].End >= refstore.Below(prefix).End
}

// nextBorder returns the first border after a name, if there is one.
func (c *policy) nextBorder(name string) (border string, ok bool) {
	at, _ := slices.BinarySearchFunc(c.borders, name+"\x00", strings.Compare)
	if at == len(c.borders) {
		return "", false
	}
	return c.borders[at], true
}
