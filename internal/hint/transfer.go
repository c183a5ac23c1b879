package hint

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/rpc"
	"coppice.dev/coppice/internal/wire"
)

const (
	// shelvesPerCall is small so that two nodes take their digests at nearly the same moment. A shelf that is
	// written between the two is fetched in vain.
	shelvesPerCall = 16
	// A node that is not settled moves this many shelves at a time, and any other one.
	urgentTransfers = 16
)

var errStartOver = errors.New("this node's disk has lost hints again")

// transfer moves some shelves, or groups of them, and stops at the first failure.
func transfer[T any](ctx context.Context, s *Server, on iter.Seq[T], move func(context.Context, T) error) error {
	moves, ctx := errgroup.WithContext(ctx)
	if moves.SetLimit(1); !s.Settled() {
		moves.SetLimit(urgentTransfers)
	}
	for i := range on {
		moves.Go(func() error { return move(ctx, i) })
	}
	return moves.Wait()
}

// compare gives this node, durably, all that a peer has on some shelves.
func (s *Server) compare(ctx context.Context, peer cluster.Node, shared []shelf) error {
	if s.peers.unhealthy(peer) {
		return ErrUnavailable
	}
	err := transfer(ctx, s, slices.Chunk(shared, shelvesPerCall), func(ctx context.Context, some []shelf) error {
		if s.damaged.Load() {
			return errStartOver
		}
		differing, err := s.differing(ctx, peer, some)
		for i := 0; i < len(differing) && err == nil; i++ {
			err = s.fetch(ctx, peer, differing[i])
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.sets.sync()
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
	var others []shelf
	for _, i := range occupied {
		if p.owns(s.peers.self, i) {
			continue
		}
		if len(p.nodes) == 0 || slices.ContainsFunc(p.owners(i), s.peers.unhealthy) {
			clean = false
		} else {
			others = append(others, i)
		}
	}
	err = transfer(ctx, s, slices.Values(others), func(ctx context.Context, i shelf) error {
		return s.handOverShelf(ctx, p, i)
	})
	return clean && err == nil
}

func (s *Server) handOverShelf(ctx context.Context, p *placement, on shelf) error {
	for after := on.firstKey(); ; {
		page, err := s.page(ctx, after)
		if err != nil || len(page) == 0 {
			return err
		}
		req := append(putRequest(false, true, len(page)), page...)
		for _, owner := range p.owners(on) {
			if _, err := s.bulkCall(ctx, owner, methodPut, req); err != nil {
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
