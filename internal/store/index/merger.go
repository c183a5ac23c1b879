package index

import (
	"bytes"
	"io"
	"slices"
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
		return &setMerger{kind: kindOf(key), encoded: bytes.Clone(value)}, nil
	},
}

// setMerger must not be a pebble.DeletableValueMerger: Pebble 2.1 panics in a compaction if one deletes
// a key that was merged over a value. Spent sets are left to expiry.go.
type setMerger struct {
	kind    Kind
	encoded []byte
	// mixed is set once there are two operands. One alone is a set already: a single entry, or what Finish once made.
	mixed bool
}

func (m *setMerger) MergeOlder(value []byte) error { return m.MergeNewer(value) }

func (m *setMerger) MergeNewer(value []byte) error {
	m.encoded, m.mixed = append(m.encoded, value...), true
	return nil
}

func (m *setMerger) Finish(includesBase bool) ([]byte, io.Closer, error) {
	now := clock.Earliest()
	if !m.mixed && isSoundAndUnexpired(m.encoded, now) {
		return m.encoded, nil, nil
	}
	encoded, err := recode(m.encoded, func(entries []Entry) []Entry {
		set := trim(m.kind, merge(entries))
		// Until the whole set is in view, an expired entry may still be hiding an earlier one.
		return slices.DeleteFunc(set, func(e Entry) bool { return includesBase && e.expired(now) })
	})
	return encoded, nil, err
}

func isSoundAndUnexpired(encoded []byte, now time.Time) bool {
	r := wire.NewReader(encoded)
	for r.More() {
		if readEntry(r).expired(now) {
			return false
		}
	}
	return r.Done() == nil
}
