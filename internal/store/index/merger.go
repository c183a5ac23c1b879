package index

import (
	"bytes"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/support/wire"
)

// Merger must be the merge operator of a Server's Pebble. It lets an entry be written without reading
// its set, and has Pebble's own compactions trim sets and drop what has expired.
var Merger = &pebble.Merger{
	Name: "coppice.hints.1", // stored by Pebble, so it cannot change
	Merge: func(key, value []byte) (pebble.ValueMerger, error) {
		return &setMerger{kind: kindOf(key), set: cachedSet{merged: bytes.Clone(value)}}, nil
	},
}

// setMerger must not be a pebble.DeletableValueMerger: Pebble 2.1 panics in a compaction if one deletes
// a key that was merged over a value. Spent sets are left to expiry.go.
type setMerger struct {
	kind Kind
	// Each operand is a set already: a single entry, or what Finish once made. So the largest need not be sorted again.
	set cachedSet
}

func (m *setMerger) MergeOlder(value []byte) error { return m.MergeNewer(value) }

func (m *setMerger) MergeNewer(value []byte) error {
	if len(value) > len(m.set.merged) {
		value, m.set.merged = m.set.merged, bytes.Clone(value)
	}
	m.set.unmerged = append(m.set.unmerged, value...)
	return nil
}

func (m *setMerger) Finish(includesBase bool) ([]byte, io.Closer, error) {
	now := clock.Earliest()
	if len(m.set.unmerged) == 0 && isSoundAndUnexpired(m.set.merged, now) {
		return m.set.merged, nil, nil
	}
	if !isSound(m.set.merged) || !isSound(m.set.unmerged) {
		return nil, nil, wire.ErrMalformed
	}
	encoded := make([]byte, 0, m.set.bytes())
	for e := range bounded(m.kind, m.set.all) {
		// Until the whole set is in view, an expired entry may still be hiding an earlier one.
		if !includesBase || !e.expired(now) {
			encoded = appendEntries(encoded, e)
		}
	}
	return encoded, nil, nil
}

func isSound(encoded []byte) bool { return isSoundAndUnexpired(encoded, time.Time{}) }

func isSoundAndUnexpired(encoded []byte, now time.Time) bool {
	r := wire.NewReader(encoded)
	for r.More() {
		if readEntry(r).expired(now) {
			return false
		}
	}
	return r.Done() == nil
}
