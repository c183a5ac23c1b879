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

// Listing says which refs a fetch is shown: all of them, except under unlisted prefixes. The longest
// prefix of a name decides, and trunk is always listed.
type Listing struct {
	// Limit is the number of listed refs past which a crowd is unlisted.
	Limit int `json:"limit"`
	// Always are prefixes under which nothing is unlisted automatically.
	Always []string `json:"always,omitempty"`
	// Unlisted are in the order of their prefixes. Only an administrator takes one away.
	Unlisted []Unlisted `json:"unlisted,omitempty"`
}

// Unlisted is a prefix under which each caller is shown only their own refs.
type Unlisted struct {
	Prefix string `json:"prefix"`
	// Reason describes the crowd for which the prefix was unlisted. It is empty if an administrator did that.
	Reason string `json:"reason,omitempty"`
	// Except names refs that were there beside the crowd, and stay listed.
	Except []string `json:"except,omitempty"`
}

// Unlist adds a prefix, in place of whatever was said of it and of the crowds within it.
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
