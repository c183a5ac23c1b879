package index

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// A node sweeps every sweepEvery, or as seldom as it takes to look at only sweptPerSecond sets.
	sweepEvery     = minRemovalTTL / 2
	sweptPerSecond = 10_000
)

func (s *Server) keepSweeping(ctx context.Context) {
	for wait.For(ctx, sweepEvery) {
		occupied, err := s.sets.occupied()
		if err != nil {
			slog.Warn("cannot look for expired hints", "error", err)
		}
		for _, on := range occupied {
			seen, err := s.sets.sweep(on)
			if err != nil {
				slog.Warn("cannot drop expired hints", "error", err)
				break
			}
			if seen > 0 && !wait.For(ctx, time.Duration(seen)*(time.Second/sweptPerSecond)) {
				return
			}
		}
	}
}

// sweep drops the sets of a shelf in which every hint has expired, and returns how many it looked at.
// Compactions trim a set only while it is still being written to.
func (s *sets) sweep(on partition) (seen int, _ error) {
	now := clock.Earliest()
	var spent []encodedSet
	var set []Entry
	err := s.scan(on.firstKey(), func(e encodedSet) bool {
		var err error
		set, err = decodeHints(set[:0], e.hints)
		seen++
		if err == nil && !slices.ContainsFunc(set, func(h Entry) bool { return !h.expired(now) }) {
			spent = append(spent, encodedSet{key: bytes.Clone(e.key), hints: bytes.Clone(e.hints)})
		}
		return true
	})
	if err != nil {
		return seen, err
	}
	return seen, s.drop(spent)
}
