package index

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// checkEvery is how often a node looks for a reason to compare its shelves with others'.
	checkEvery = 250 * time.Millisecond
	// compareEvery is how often it does so without one.
	compareEvery = time.Hour
	// After a round a node rests restFactor times as long as it took, up to a limit. A round may be long
	// only because it waited for others, so the limit starts at firstRest, and doubles up to maxRest
	// for as long as each round leaves work for the next. A change of nodes cuts any rest short.
	restFactor         = 10
	firstRest, maxRest = 500 * time.Millisecond, time.Minute

	wholePoll = 20 * time.Millisecond
)

// unheard holds, for some of the shelves that a node owns, the nodes that it has yet to compare them with.
type unheard map[partition][]cluster.Node

// rest spaces out a node's rounds.
type rest struct {
	limit time.Duration
	until time.Time
}

// after begins the rest that follows a round.
func (r *rest) after(start time.Time, backOff bool) {
	r.limit = min(2*r.limit, maxRest)
	if !backOff {
		r.limit = firstRest
	}
	r.until = time.Now().Add(min(restFactor*time.Since(start), r.limit))
}

// keepCurrent brings this node the hints that it should have, and rids it of the others.
func (s *Server) keepCurrent(ctx context.Context) {
	var last *placement
	var compared time.Time
	left, resting := unheard{}, rest{limit: firstRest}
	for pause := time.Duration(0); wait.For(ctx, pause); pause = checkEvery {
		start, p := time.Now(), s.peers.placer.current()
		if !s.startOver() && p == last && start.Before(resting.until) {
			continue
		}
		missed, routine := s.missed.Load(), start.Sub(compared) >= compareEvery
		if routine {
			compared = start
		}
		if missed || routine || p != last {
			s.review(p, left, missed, routine)
		}
		late := s.late.Load()
		strays := s.strays.Swap(false) || p != last
		// A node that is not settled has mostly absent nodes left to try, which costs little.
		backOff := (len(left) > 0 || strays) && (s.Settled() || missed)
		s.catchUp(ctx, p, left)
		if strays && !s.handOver(ctx, p) {
			s.strays.Store(true)
		} else if len(left) == 0 {
			s.settled.Store(p)
			s.handed.Store(late)
		}
		last = p
		resting.after(start, backOff)
	}
}

// startOver forgets what this node had caught up on, if its disk has been damaged. It is done between
// rounds, so that one which was under way cannot undo it.
func (s *Server) startOver() bool {
	if !s.damaged.Load() {
		return false
	}
	s.settled.Store(nil)
	s.damaged.Store(false)
	s.whole.Store(false)
	s.missed.Store(true)
	return true
}

// review decides whom this node must hear from, for each shelf that it may be behind on, or for all.
func (s *Server) review(p *placement, left unheard, missed, all bool) {
	if missed {
		for i := range s.current {
			s.current[i].Store(false)
		}
		s.missed.Store(false)
	}
	for i := range partition(partitions) {
		if !p.owns(s.peers.self, i) {
			s.current[i].Store(false)
			delete(left, i)
		} else if all || left[i] != nil || !s.current[i].Load() {
			left[i] = slices.DeleteFunc(p.holders(i), s.isSelf)
		}
	}
}

func (s *Server) isSelf(n cluster.Node) bool { return n.ID == s.peers.self }

// catchUp fetches what the unheard nodes have, and strikes off those that answer. It asks the owners
// last, since hints travel to them from the others.
func (s *Server) catchUp(ctx context.Context, p *placement, left unheard) {
	for _, owners := range []bool{false, true} {
		byPeer := map[cluster.Node][]partition{}
		for _, i := range slices.Sorted(maps.Keys(left)) {
			for _, peer := range left[i] {
				if p.owns(peer.ID, i) == owners {
					byPeer[peer] = append(byPeer[peer], i)
				}
			}
		}
		for peer, shared := range byPeer {
			if err := s.compare(ctx, peer, shared); err != nil {
				slog.Debug("cannot compare hints", "node", peer.Name, "error", err)
				continue
			}
			for _, i := range shared {
				left[i] = slices.DeleteFunc(left[i], func(n cluster.Node) bool { return n.ID == peer.ID })
			}
		}
	}
	whole := slices.ContainsFunc(p.nodes, s.isSelf)
	for i, nodes := range left {
		// Every index entry is on a quorum, so nodes that make none cannot be hiding one. But a node that has just
		// started may have been of that quorum, and have lost its disk since (I8).
		owner := func(n cluster.Node) bool { return p.owns(n.ID, i) }
		if p.couldBeQuorum(nodes) || !s.whole.Load() && slices.ContainsFunc(nodes, owner) {
			whole = false
		} else {
			s.current[i].Store(true)
		}
		if len(nodes) == 0 {
			delete(left, i)
		}
	}
	if whole {
		s.whole.Store(true)
	}
}

// AwaitWhole returns once this node has what every other owner of its shelves had, or has gone for
// patience without fetching any of it.
func (s *Server) AwaitWhole(ctx context.Context, timeout time.Duration) {
	for !s.whole.Load() && time.Since(*s.fetched.Load()) < timeout && wait.For(ctx, wholePoll) {
	}
}

// Settled reports whether this node has, since it started and since the pack nodes last changed, fetched all
// that others had of its shelves and handed on the rest. Until every node has, some hint may be short of a copy.
func (s *Server) Settled() bool {
	return s.settled.Load() == s.peers.placer.current() && !s.damaged.Load() && s.handed.Load() == s.late.Load()
}

// Distrust has this node catch up as after a start, for when its disk has lost some of what it held.
func (s *Server) Distrust() {
	s.missed.Store(true)
	s.damaged.Store(true)
}
