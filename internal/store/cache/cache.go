// Package cache is a cluster's shared memory of answers that were dear to find, in the manner of memcached.
//
// A key has one copy as a rule, in the memory of the node that it hashes to. That node may forget it at any time, and one that was
// away may come back with an older state of it. So no call fails, a miss proves nothing, and a hit is only a guess for the
// caller to check, unless the answer can never change.
package cache

import (
	"context"

	"coppice.dev/coppice/internal/cluster"
)

// Key names a small set of entries.
type Key struct {
	Kind Kind
	Repo cluster.RepoID
	Name string
	// Spared gives the set a spare copy on a second node (spare.go). Its readers and writers must all say so.
	Spared bool
}

// TagEnd ends a hash tag. A repository's keys whose names begin with the same tag lie on one node, whatever their kinds.
const TagEnd = "\x00tag\x00"

// Entry is one member of a set. It replaces any other with the same Key and Member.
type Entry struct {
	Key    Key
	Member string
	Value  []byte
	// Removed makes a write drop the member.
	Removed bool
}

// Cache is safe for concurrent use. Each call makes at most one call to a node, which concurrent ones share, unless it needs a spare copy.
type Cache interface {
	// Get returns each key's set, with the member that was written last first. The caller must not change the values.
	Get(ctx context.Context, keys ...Key) [][]Entry
	// Put returns once the entries are stored, or their node has fallen silent.
	Put(ctx context.Context, entries ...Entry)
	// Post is Put for entries that no one waits for. They may take a second to arrive, so as to share calls.
	Post(entries ...Entry)
}
