package index

import (
	"bytes"
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// A node looks for expired sets every expireEvery, or as seldom as it takes to look at only checkedPerSecond sets.
	expireEvery      = 5 * time.Minute
	checkedPerSecond = 10_000
)

func (s *Server) runExpiry(ctx context.Context) {
	for wait.For(ctx, expireEvery) {
		occupied, err := s.table.occupied()
		background.Note(ctx, "list_index", err)
		for _, on := range occupied {
			admit.Yield(ctx)
			seen, err := s.table.expire(on)
			background.Note(ctx, "expire_index", err)
			if err != nil {
				break
			}
			if seen > 0 && !wait.For(ctx, time.Duration(seen)*(time.Second/checkedPerSecond)) {
				return
			}
		}
	}
}

// expire drops the sets of a partition in which every entry has expired, and returns how many it looked at.
// Pebble's compactions trim a set only while it is still being written to.
func (t *table) expire(on partition) (seen int, _ error) {
	now := clock.Earliest()
	var spent []encodedSet
	var set []Entry
	err := t.scan(on.firstKey(), func(e encodedSet) bool {
		var err error
		set, err = decodeEntries(set[:0], e.entries)
		seen++
		if err == nil && !slices.ContainsFunc(set, func(entry Entry) bool { return !entry.expired(now) }) {
			spent = append(spent, encodedSet{key: bytes.Clone(e.key), entries: bytes.Clone(e.entries)})
		}
		return true
	})
	if err != nil {
		return seen, err
	}
	return seen, t.drop(spent)
}
