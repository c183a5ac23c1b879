package index

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
)

// MinPrefixBytes is how much of an id places its set, so that one node has all the ids that begin alike.
const MinPrefixBytes = 2

// listed returns the member of KindRootPrefix that a set of KindRoot makes, if it has anything alive.
func listed(id string, set []Entry) []Entry {
	now := clock.Earliest()
	if !slices.ContainsFunc(set, func(e Entry) bool { return e.alive(now) }) {
		return nil
	}
	return []Entry{{Member: id, Stamp: time.Unix(0, 0)}}
}

// appendRoots is appendHead for a key of KindRootPrefix.
func (t *table) appendRoots(dst, key []byte, limit int) ([]byte, error) {
	prefix := slices.Concat(key[:3], []byte{byte(KindRoot)}, key[4:])
	var ids []Entry
	err := t.scan(prefix, func(e encodedSet) bool {
		if !bytes.HasPrefix(e.key, prefix) || len(ids) == limit {
			return false
		}
		set, _ := decodeEntries(nil, e.entries) // The other replicas make up for one that is damaged.
		ids = append(ids, listed(string(e.key[keyHeadBytes:]), set)...)
		return true
	})
	return appendEntries(dst, ids...), err
}

// set returns a copy of what a key holds.
func (m *Memory) set(key Key) (ids []Entry) {
	if key.Kind != KindRootPrefix {
		return slices.Clone(m.sets[key])
	}
	for root, set := range m.sets {
		isOwn := root.Kind == KindRoot && root.Repo == key.Repo
		if isOwn && strings.HasPrefix(root.Name, key.Name) {
			ids = append(ids, listed(root.Name, set)...)
		}
	}
	for i := range ids {
		ids[i].Key = key
	}
	return merge(ids)
}
