package index

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// checkEvery is how often a node looks for a reason to compare its partitions with others'.
	checkEvery = 250 * time.Millisecond
	// compareEvery is how often it does so without one.
	compareEvery = time.Hour
	// After a round a node rests restFactor times as long as it took, up to a limit. A round may be long
	// only because it waited for others, so the limit starts at firstRest, and doubles up to maxRest
	// for as long as each round leaves work for the next. A change of nodes cuts any rest short, and work that
	// others are waiting for cuts it to firstRest.
	restFactor         = 10
	firstRest, maxRest = 500 * time.Millisecond, time.Minute

	// maxComparisons bounds the peers that are compared with at a time, and maxFetches those that are fetched from.
	maxComparisons, maxFetches = 32, 8

	// ownerPatience is how long a starting node that fetches nothing waits for an owner that seems down. That one may only
	// be starting too, and to go on without it can cost a refill.
	ownerPatience = 2 * time.Second

	readyPoll = 20 * time.Millisecond
)

// unheard holds, for some of the partitions that a node owns, the nodes that it has yet to compare them with.
type unheard map[partition][]cluster.Node

// sweep is the moving of all the misplaced entries that a node held at one moment. It may take several rounds. On a busy
// cluster some owner seems down in nearly every round, and fresh entries keep arriving for it.
type sweep struct {
	// late is the Server's count at that moment, and left has the partitions that have not been moved since.
	late int64
	left []partition
}

// after returns how the sweep stands after a round that began at a count, and failed to move some partitions.
// A sweep that is over gives way to the next.
func (w sweep) after(late int64, unmoved []partition) sweep {
	if len(w.left) == 0 || len(unmoved) == 0 {
		return sweep{late, unmoved}
	}
	return sweep{w.late, slices.DeleteFunc(w.left, func(i partition) bool { return !slices.Contains(unmoved, i) })}
}

// pacing says how long to rest after a round that took some time.
type pacing func(took time.Duration, backOff bool) time.Duration

func usualPacing() pacing {
	limit := firstRest
	return func(took time.Duration, backOff bool) time.Duration {
		limit = min(2*limit, maxRest)
		if !backOff {
			limit = firstRest
		}
		return min(restFactor*took, limit)
	}
}

// rest is the time between two of a node's rounds.
type rest struct {
	began  time.Time
	length time.Duration
}

func (r rest) isOver(urgent bool) bool {
	rested := time.Since(r.began)
	return rested >= r.length || urgent && rested >= firstRest
}

// runAntiEntropy brings this node the entries that it should have, and rids it of the others.
func (s *Server) runAntiEntropy(ctx context.Context, restAfter pacing) {
	var last, swept *placement
	var moving sweep
	var compared, placed time.Time
	var missed bool
	var check int64
	var resting rest
	left := unheard{}
	for pause := time.Duration(0); wait.For(ctx, pause); pause = checkEvery {
		start, p := time.Now(), s.peers.placer.current()
		// An operator waits for a node that is not drained, and readers for one that has missed writes.
		// But one that misses them round after round is overloaded.
		urgent := !s.Drained() || s.missed.Load() && !missed
		if !s.startOver() && p == last && !resting.isOver(urgent) {
			continue
		}
		missed = s.missed.Load()
		routine := start.Sub(compared) >= compareEvery
		if routine {
			compared = start
		}
		if last != nil && p != last {
			s.suspectTheDead(last, p)
			s.inheritFrom(last)
		}
		if missed || routine || p != last {
			s.review(p, left, missed, routine)
		}
		if p != last {
			moving, swept, placed = sweep{}, nil, start
			// What this node holds from before a redundancy check is as late as what it takes during one.
			if since := s.peers.placer.catalog.State().Redundancy.Since; since != check {
				check = since
				s.late.Add(1)
			}
		}
		late := s.late.Load()
		misplaced := s.takeMisplaced(p, p != last || routine)
		backOff := (len(left) > 0 || len(misplaced) > 0) && s.Drained()
		s.syncWith(ctx, p, left)
		s.markSynced(ctx, p, left, time.Since(placed) < ownerPatience)
		if len(left) == 0 {
			s.filled.Store(p)
		}
		unmoved := s.moveMisplaced(ctx, p, misplaced)
		if moving = moving.after(late, unmoved); len(moving.left) == 0 {
			swept = p
			s.lateMoved.Store(moving.late)
		}
		if swept == p && len(left) == 0 {
			s.drained.Store(p)
		}
		last = p
		resting = rest{time.Now(), restAfter(time.Since(start), backOff)}
	}
}

// startOver forgets what this node had synced, if its disk has been damaged. It is done between
// rounds, so that one which was under way cannot undo it.
func (s *Server) startOver() bool {
	if !s.damaged.Load() {
		return false
	}
	s.filled.Store(nil)
	s.drained.Store(nil)
	s.suspectSelf()
	s.damaged.Store(false)
	s.ready.Store(false)
	s.table.noteReady(false)
	s.table.forgetDigests()
	s.missed.Store(true)
	return true
}

// review decides whom this node must hear from, for each partition that it may be behind on, or for all.
func (s *Server) review(p *placement, left unheard, missed, all bool) {
	if missed {
		for i := range s.synced {
			s.synced[i].Store(false)
		}
		s.missed.Store(false)
	}
	for i := range partition(partitions) {
		if !p.owns(s.peers.self, i) {
			s.synced[i].Store(false)
			s.suspects.clear(i)
			delete(left, i)
			continue
		}
		mayBeBehind := left[i] != nil || !s.synced[i].Load() || len(s.suspects.of(i)) > 0
		if all || mayBeBehind {
			left[i] = slices.DeleteFunc(p.holders(i), s.isSelf)
		}
	}
}

func (s *Server) isSelf(n cluster.Node) bool { return n.ID == s.peers.self }

// syncWith fetches what the unheard nodes have, and strikes off those that answer. It asks the owners
// last, since entries travel to them from the others.
func (s *Server) syncWith(ctx context.Context, p *placement, left unheard) {
	for _, owners := range []bool{false, true} {
		byPeer := map[cluster.Node][]partition{}
		for _, i := range slices.Sorted(maps.Keys(left)) {
			for _, peer := range left[i] {
				if p.owns(peer.ID, i) == owners {
					byPeer[peer] = append(byPeer[peer], i)
				}
			}
		}
		for _, peer := range s.compareAll(ctx, p, byPeer) {
			for _, i := range byPeer[peer] {
				left[i] = slices.DeleteFunc(left[i], func(n cluster.Node) bool { return n.ID == peer.ID })
			}
		}
	}
}

// markSynced marks the partitions for which this node has heard from enough others, and opens the gaps that they need.
//
// Every entry is on a quorum, so nodes that make none cannot be hiding one. But a suspect may have been of that quorum (I8),
// so then all the owners are awaited. One that stays down is given up, since the entries can be derived again.
// While the placement is fresh, others may just not have heard of it, so no gap is opened for want of them.
func (s *Server) markSynced(ctx context.Context, p *placement, left unheard, fresh bool) {
	ready, starting := hasNode(p.nodes, s.peers.self), !s.ready.Load() && !s.hasTrustedDisk()
	awaited := func(n cluster.Node) bool { return !s.peers.down(n) || time.Since(*s.fetched.Load()) < ownerPatience }
	isUp := func(n cluster.Node) bool { return !s.peers.down(n) }
	var heard, lossy []partition
	for i, nodes := range left {
		suspected := s.suspects.of(i)
		var absent []cluster.Node
		if starting || len(suspected) > 0 {
			absent = slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return !p.owns(n.ID, i) })
		}
		needsGap := s.needsGap(p, i, nodes)
		mayBeSpared := needsGap && fresh && slices.ContainsFunc(nodes, isUp)
		if p.couldBeQuorum(nodes) || slices.ContainsFunc(absent, awaited) || mayBeSpared {
			ready = false
			continue
		}
		ready, heard = ready && len(absent) == 0, append(heard, i)
		if needsGap {
			lossy = append(lossy, i)
		}
	}
	err := s.table.openGap(lossy)
	background.Note(ctx, "note_index_gap", err)
	if err != nil {
		return
	}
	for _, i := range heard {
		s.suspects.clear(i)
		s.inheriting[i].Store(false)
		s.synced[i].Store(true)
		if len(left[i]) == 0 {
			delete(left, i)
		}
	}
	if ready && !s.ready.Load() {
		s.table.noteReady(true)
		s.ready.Store(true)
	}
}

// compareAll returns the peers that answered. It fetches from several at once only as far as each has a small part of
// the work, as in a large cluster. Peers that share most partitions would all send the same sets.
func (s *Server) compareAll(ctx context.Context, p *placement, byPeer map[cluster.Node][]partition) (answered []cluster.Node) {
	var mu sync.Mutex
	var peers errgroup.Group
	peers.SetLimit(maxComparisons)
	fetching := make(chan struct{}, min(disjointPeers(byPeer), maxFetches))
	for peer, shared := range byPeer {
		peers.Go(func() error {
			if err := s.compare(ctx, p, peer, shared, fetching); err != nil {
				slog.Debug("cannot compare the index with another node's", "node", peer.Name, "error", err)
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			answered = append(answered, peer)
			return nil
		})
	}
	_ = peers.Wait() // A peer that fails is left for the next round.
	return answered
}

// disjointPeers returns about how many peers it takes to cover their partitions once.
func disjointPeers(byPeer map[cluster.Node][]partition) int {
	shares := slices.Concat(slices.Collect(maps.Values(byPeer))...)
	slices.Sort(shares)
	return max(len(byPeer)*len(slices.Compact(shares))/max(len(shares), 1), 1)
}

// AwaitReady returns once this node has what every other owner of its partitions had, or has gone for
// timeout without fetching any of it.
func (s *Server) AwaitReady(ctx context.Context, timeout time.Duration) {
	for !s.ready.Load() && time.Since(*s.fetched.Load()) < timeout && wait.For(ctx, readyPoll) {
	}
}

// Safe reports whether this node has, since it started and since the pack nodes last changed, fetched all that others
// had of its partitions, and moved its late entries. Until every node has, some entry may be short of a copy.
func (s *Server) Safe() bool {
	return s.filled.Load() == s.peers.placer.current() && !s.damaged.Load() && s.lateMoved.Load() == s.late.Load()
}

// Drained reports whether it has moved all its other misplaced entries too.
func (s *Server) Drained() bool { return s.Safe() && s.drained.Load() == s.peers.placer.current() }

// Distrust has this node resync as after a start, for when its disk has lost some of what it held.
func (s *Server) Distrust() {
	s.missed.Store(true)
	s.damaged.Store(true)
}
