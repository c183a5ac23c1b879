package index

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// After a blackout every node opens a gap, and any one can close them all. So they take turns, closingTurn apart: the first
	// node, the second, the next two, the next four.
	closingTurn = 2 * time.Second
	// closingRetry is the pause after a failure, since each try begins the refill again.
	closingRetry = 5 * time.Second
	// Only the first maxGapCounters nodes count the open gaps, since that takes a call to every node.
	maxGapCounters = 32
)

// ownGap is the last gap that a node opened. Partitions are closed in order, so its last one stands for all.
type ownGap struct {
	Gap
	last   partition
	opened time.Time
}

// HasOpenGap reports whether this node has opened a gap, and CloseOwnGaps has yet to see that closed.
func (s *Server) HasOpenGap() bool { return s.table.ownGap.Load() != nil }

// CloseOwnGaps sees that the gaps which this node opens are closed with no request, until ctx ends. It calls closeAll, which
// stands for CloseGaps, if no other node has closed them by its turn.
func (s *Server) CloseOwnGaps(ctx context.Context, closeAll func(context.Context) ([]Gap, error)) {
	var retryAt time.Time
	var queued *ownGap
	var ahead int
	for wait.For(ctx, checkEvery) {
		gap := s.table.ownGap.Load()
		if gap == nil {
			continue
		}
		if gap != queued {
			queued, ahead = gap, s.closersAhead(ctx, gap)
		}
		isOpen := s.holdsOpen(gap)
		if isOpen && min(time.Since(gap.opened), time.Since(retryAt)) >= turnToClose(ahead) {
			closed, err := closeAll(ctx)
			// If all were closed already, this node has only missed the news. Then it must not hold up the cluster's health.
			isOpen = err != nil || len(closed) > 0 && !slices.Contains(closed, gap.Gap)
			if isOpen {
				background.Note(ctx, "refill_index", err)
				retryAt = time.Now().Add(closingRetry)
			}
		}
		if !isOpen {
			background.Note(ctx, "refill_index", nil)
			s.table.ownGap.CompareAndSwap(gap, nil)
		}
	}
}

// closersAhead returns how many nodes may have their turn before this one. Only a node with an open gap takes a turn.
// To wait for the others would put off the refill, and waste any that is under way, since that must begin again.
func (s *Server) closersAhead(ctx context.Context, gap *ownGap) int {
	place := max(slices.IndexFunc(s.peers.placer.current().nodes, s.isSelf), 0)
	if place == 0 || place >= maxGapCounters {
		return place
	}
	ctx, cancel := context.WithDeadline(ctx, gap.opened.Add(turnToClose(place)))
	defer cancel()
	noted, err := s.peers.AllGaps(ctx)
	if err != nil {
		return place
	}
	others := map[string]bool{}
	for _, e := range noted {
		if !isClosing(e) && Gap(e.Member) != gap.Gap {
			others[e.Member] = true
		}
	}
	return min(place, len(others))
}

func turnToClose(ahead int) time.Duration {
	turn := closingTurn/4 + closingTurn*time.Duration(bits.Len(uint(ahead)))
	return min(timeouts.Stretched(turn), turn+closingRetry)
}

// holdsOpen reports whether this node's own copy has a gap as open, or cannot be read.
func (s *Server) holdsOpen(gap *ownGap) bool {
	encoded, err := s.table.stored(gapKey(gap.last).encode())
	if err != nil {
		return true
	}
	set, err := decodeEntries(nil, encoded)
	return err != nil || slices.ContainsFunc(set, func(e Entry) bool { return Gap(e.Member) == gap.Gap && !isClosing(e) })
}
