package hint

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/rpc"
	"coppice.dev/coppice/internal/wait"
	"coppice.dev/coppice/internal/wire"
)

const (
	// checkEvery is how often a node looks for a reason to compare its shelves with their other owners'.
	checkEvery = 250 * time.Millisecond
	// compareEvery is how often it does so without one.
	compareEvery = time.Hour
	// After a round a node rests restFactor times as long as it took, up to a limit. A round may be long
	// only because it waited for others, so the limit starts at firstRest, and doubles up to maxRest
	// for as long as each round leaves work for the next.
	restFactor         = 10
	firstRest, maxRest = 500 * time.Millisecond, time.Minute

	shelvesPerCall = 256
	// A node that is starting fetches this many shelves at a time, and any other one.
	startingFetches = 16
	wholePoll       = 20 * time.Millisecond
)

// keepCurrent brings this node the hints that it should have, and rids it of the others.
func (s *Server) keepCurrent(ctx context.Context) {
	var last *placement
	var compared time.Time
	var unheard owners
	for rest, limit := time.Duration(0), firstRest; wait.For(ctx, rest); {
		start, p := time.Now(), s.peers.placer.current()
		missed := s.missed.Load()
		for i := range shelf(shelves) {
			if missed || p != last && !p.owns(s.peers.self, i) {
				s.current[i].Store(false)
			}
		}
		if missed {
			s.missed.Store(false)
			unheard = nil // Every node is to be asked afresh.
		}
		routine := time.Since(compared) >= compareEvery
		if routine {
			compared = start
		}
		fetch := routine || missed || len(unheard) > 0 || p != last
		if fetch {
			unheard = s.catchUp(ctx, p, routine, unheard)
			if len(unheard) == 0 && slices.ContainsFunc(p.nodes, s.isSelf) {
				s.whole.Store(true)
			}
		}
		strays := s.strays.Swap(false) || p != last
		if strays && !s.handOver(ctx, p) {
			s.strays.Store(true)
		}
		last, rest = p, min(checkEvery+restFactor*time.Since(start), limit)
		// A node that is starting has only absent owners left to ask, which costs little.
		if limit = min(2*limit, maxRest); !fetch && !strays || !s.whole.Load() && !missed {
			limit = firstRest
		}
	}
}

func (s *Server) isSelf(n cluster.Node) bool { return n.ID == s.peers.self }

// owners holds some of the owners of some shelves.
type owners map[shelf][]cluster.NodeID

// catchUp fetches what other nodes have on the shelves that this one owns and is not current on, or
// on all that it owns. It returns the owners that it could not hear from, to be given to it again.
func (s *Server) catchUp(ctx context.Context, p *placement, all bool, again owners) (unheard owners) {
	var wanted []shelf
	byPeer := map[cluster.Node][]shelf{}
	for i := range shelf(shelves) {
		if !p.owns(s.peers.self, i) {
			continue
		}
		behind := !s.current[i].Load()
		if behind {
			wanted = append(wanted, i)
		}
		afresh := all || behind && again[i] == nil
		// Past owners and stand-ins may have what no owner has yet.
		for _, peer := range p.ranking(i) {
			if !s.isSelf(peer) && (afresh || slices.Contains(again[i], peer.ID)) {
				byPeer[peer] = append(byPeer[peer], i)
			}
		}
	}
	unheard = owners{}
	for peer, shared := range byPeer {
		if err := s.compare(ctx, peer, shared); err != nil {
			slog.Debug("cannot compare hints", "node", peer.Name, "error", err)
			for _, i := range shared {
				if p.owns(peer.ID, i) {
					unheard[i] = append(unheard[i], peer.ID)
				}
			}
		}
	}
	for _, i := range wanted {
		// Every hint is on a quorum, so fewer unheard owners than that cannot be hiding one. But a node that
		// has just started may have been of that quorum, and have lost its disk since (I8).
		if len(unheard[i]) == 0 || len(unheard[i]) < p.quorum() && s.whole.Load() {
			s.current[i].Store(true)
		}
	}
	return unheard
}

// AwaitWhole returns once this node has what every other owner of its shelves had, or has gone for
// patience without fetching any of it.
func (s *Server) AwaitWhole(ctx context.Context, patience time.Duration) {
	for !s.whole.Load() && time.Since(*s.fetched.Load()) < patience && wait.For(ctx, wholePoll) {
	}
}

func (s *Server) compare(ctx context.Context, peer cluster.Node, shared []shelf) error {
	if s.peers.unhealthy(peer) {
		return ErrUnavailable
	}
	for shared := range slices.Chunk(shared, shelvesPerCall) {
		differing, err := s.differing(ctx, peer, shared)
		if err != nil {
			return err
		}
		fetches, ctx := errgroup.WithContext(ctx)
		if fetches.SetLimit(1); !s.whole.Load() {
			fetches.SetLimit(startingFetches)
		}
		for _, i := range differing {
			fetches.Go(func() error { return s.fetch(ctx, peer, i) })
		}
		if err := fetches.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// differing returns those of some shelves on which a peer may have what this node lacks.
func (s *Server) differing(ctx context.Context, peer cluster.Node, shared []shelf) (differing []shelf, _ error) {
	var req wire.Writer
	for _, i := range shared {
		req.Uint(uint64(i))
	}
	reply, err := s.bulkCall(ctx, peer, methodDigests, req)
	if err != nil {
		return nil, err
	}
	theirs := make([]uint64, len(shared))
	if _, err := binary.Decode(reply, binary.BigEndian, theirs); err != nil || slices.Max(theirs) == 0 {
		return nil, err
	}
	ours, err := s.sets.digests(shared)
	for n := range ours {
		if theirs[n] != 0 && theirs[n] != ours[n] {
			differing = append(differing, shared[n])
		}
	}
	return differing, err
}

func (s *Server) fetch(ctx context.Context, peer cluster.Node, on shelf) error {
	for after := on.firstKey(); ; {
		page, err := s.bulkCall(ctx, peer, methodPage, after)
		if err != nil {
			return err
		}
		entries, err := decodeEntries(page)
		if err != nil || len(entries) == 0 {
			return err
		}
		after = entries[len(entries)-1].key
		entries = slices.DeleteFunc(entries, func(e entry) bool {
			stored, _ := s.sets.stored(e.key)
			return bytes.Equal(stored, e.hints)
		})
		fetchedSets.Add(float64(len(entries)))
		s.fetched.Store(new(time.Now()))
		if err := s.sets.add(entries, false); err != nil || len(page) < pageBytes {
			return err
		}
	}
}

// handOver gives the owners of other shelves what this node has on them, and then forgets it. It
// reports whether nothing is left.
func (s *Server) handOver(ctx context.Context, p *placement) bool {
	occupied, err := s.sets.occupied()
	clean := err == nil
	for _, i := range occupied {
		if len(p.nodes) == 0 || p.owns(s.peers.self, i) {
			continue
		}
		if slices.ContainsFunc(p.owners(i), s.peers.unhealthy) || s.handOverShelf(ctx, p, i) != nil {
			clean = false
		}
	}
	return clean
}

func (s *Server) handOverShelf(ctx context.Context, p *placement, on shelf) error {
	for after := on.firstKey(); ; {
		page, err := s.page(ctx, after)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, owner := range p.owners(on) {
			if _, err := s.bulkCall(ctx, owner, methodPut, append([]byte{0, 1}, page...)); err != nil {
				return err
			}
		}
		entries, err := decodeEntries(page)
		if err != nil {
			return err
		}
		if err := s.sets.drop(entries); err != nil {
			return err
		}
		after = entries[len(entries)-1].key
	}
}

func (s *Server) bulkCall(ctx context.Context, peer cluster.Node, m rpc.Method, req []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return s.peers.calls.CallBulk(ctx, peer.Addr, m, req)
}
