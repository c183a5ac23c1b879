package cluster

import (
	"slices"
	"strings"
)

// Bounds on a Listing, which every node keeps and every trip for a listing carries (I7).
const (
	MaxListingLimit = 100_000
	// MaxListingBytes bounds its prefixes and exceptions together.
	MaxListingBytes = 256 << 10
)

// AgentPrefixes are where agents' tools make their branches.
var AgentPrefixes = []string{
	"refs/heads/agent/", "refs/heads/agents/", "refs/heads/claude/", "refs/heads/codex/",
	"refs/heads/copilot/", "refs/heads/cursor/", "refs/heads/devin/",
}

// Listing says which refs a fetch is shown: all of them, except under unlisted prefixes. The longest
// prefix of a name decides, and trunk is always listed.
type Listing struct {
	// Limit is the number of listed refs past which administrators and pushers are advised to unlist some.
	Limit int `json:"limit"`
	// Always are prefixes that are listed even within an unlisted one, and that no advice names.
	Always []string `json:"always,omitempty"`
	// Unlisted are in the order of their prefixes. Only an administrator adds one, or takes one away.
	Unlisted []Unlisted `json:"unlisted,omitempty"`
}

// Unlisted is a prefix under which each caller is shown only their own refs.
type Unlisted struct {
	Prefix string `json:"prefix"`
	// Reason describes the crowd for which an earlier release unlisted the prefix by itself. It is empty if an administrator did that.
	Reason string `json:"reason,omitempty"`
	// Except names refs under the prefix that stay listed.
	Except []string `json:"except,omitempty"`
}

// Rules reports whether the Listing names a prefix, or a wider one.
func (l *Listing) Rules(prefix string) bool {
	covers := func(wider string) bool { return strings.HasPrefix(prefix, wider) }
	return slices.ContainsFunc(l.Always, covers) || slices.ContainsFunc(l.Unlisted, func(u Unlisted) bool { return covers(u.Prefix) })
}

// CrowdRefs is the number of refs past which those under one prefix are a crowd.
func (l *Listing) CrowdRefs() int { return max(l.Limit/10, 2) }

// Unlist adds a prefix, in place of whatever was said of it and of the prefixes within it that have a Reason.
func (l *Listing) Unlist(u Unlisted) {
	l.clear(u.Prefix)
	at, _ := slices.BinarySearchFunc(l.Unlisted, u, func(a, b Unlisted) int { return strings.Compare(a.Prefix, b.Prefix) })
	l.Unlisted = slices.Insert(l.Unlisted, at, u)
}

// ListAlways is the opposite of Unlist.
func (l *Listing) ListAlways(prefix string) {
	l.clear(prefix)
	l.Always = append(l.Always, prefix)
}

// Forget drops whatever was said of exactly this prefix, and reports whether anything was.
func (l *Listing) Forget(prefix string) bool {
	before := len(l.Always) + len(l.Unlisted)
	l.Always = slices.DeleteFunc(slices.Clone(l.Always), func(p string) bool { return p == prefix })
	l.Unlisted = slices.DeleteFunc(slices.Clone(l.Unlisted), func(u Unlisted) bool { return u.Prefix == prefix })
	return len(l.Always)+len(l.Unlisted) < before
}

func (l *Listing) clear(prefix string) {
	l.Forget(prefix)
	l.Unlisted = slices.DeleteFunc(l.Unlisted, func(u Unlisted) bool {
		return u.Reason != "" && strings.HasPrefix(u.Prefix, prefix)
	})
}

// Bytes is the size of the names in the Listing.
func (l *Listing) Bytes() (size int) {
	for _, prefix := range l.Always {
		size += len(prefix)
	}
	for _, u := range l.Unlisted {
		size += len(u.Prefix) + len(u.Reason)
		for _, ref := range u.Except {
			size += len(ref)
		}
	}
	return size
}

// Equal reports whether two Listings say the same.
func (l *Listing) Equal(other *Listing) bool {
	return l == other || l.Limit == other.Limit && slices.Equal(l.Always, other.Always) &&
		slices.EqualFunc(l.Unlisted, other.Unlisted, func(a, b Unlisted) bool {
			return a.Prefix == b.Prefix && slices.Equal(a.Except, b.Except)
		})
}
