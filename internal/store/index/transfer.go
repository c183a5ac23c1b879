package index

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
)

const (
	// partitionsPerCall is small so that two nodes take their digests at nearly the same moment. A shelf that is
	// written between the two is fetched in vain.
	partitionsPerCall = 16
	// partitionsPerHandOver share their calls.
	partitionsPerHandOver = 64
	// A node that is not settled moves this many groups of shelves at a time, and any other one.
	urgentTransfers = 64
)

var errStartOver = errors.New("this node's disk has lost hints again")

// transfer moves some shelves, or groups of them, and stops at the first failure.
func transfer[T any](ctx context.Context, s *Server, on iter.Seq[T], move func(context.Context, T) error) error {
	moves, ctx := errgroup.WithContext(ctx)
	moves.SetLimit(1)
	if !s.Settled() {
		moves.SetLimit(urgentTransfers)
	}
	for i := range on {
		moves.Go(func() error { return move(ctx, i) })
	}
	return moves.Wait()
}

// compare gives this node, durably, all that a peer has on some shelves.
func (s *Server) compare(ctx context.Context, peer cluster.Node, shared []partition) error {
	if s.peers.down(peer) {
		return ErrUnavailable
	}
	err := transfer(ctx, s, slices.Chunk(shared, partitionsPerCall), func(ctx context.Context, some []partition) error {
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
func (s *Server) differing(ctx context.Context, peer cluster.Node, shared partitionList) (differing []partition, _ error) {
	reply, err := s.bulkCall(ctx, peer, methodDigests, message.Encode(shared.fields))
	if err != nil {
		return nil, err
	}
	var theirs digestList
	if message.Decode(reply, theirs.fields) != nil || len(theirs) != len(shared) {
		return nil, message.ErrMalformed
	}
	if slices.Max(theirs) == 0 {
		return nil, nil
	}
	ours, err := s.sets.digests(shared)
	for n := range ours {
		if theirs[n] != 0 && theirs[n] != ours[n] {
			differing = append(differing, shared[n])
		}
	}
	return differing, err
}

func (s *Server) fetch(ctx context.Context, peer cluster.Node, on partition) error {
	for after := on.firstKey(); ; {
		reply, err := s.bulkCall(ctx, peer, methodPage, message.Encode((&pageRequest{after}).fields))
		if err != nil {
			return err
		}
		var p page
		if err := decodeEntries(reply, p.fields, &p.entries); err != nil || len(p.entries) == 0 {
			return err
		}
		after = p.entries[len(p.entries)-1].key
		entries, err := s.sets.news(p.entries)
		if err != nil {
			return err
		}
		fetchedSets.Add(float64(len(entries)))
		s.fetched.Store(new(time.Now()))
		if err := s.sets.add(entries, false); err != nil || !p.more {
			return err
		}
	}
}

// handOver gives the owners of other shelves what this node has on them, and then forgets it. It
// reports whether nothing is left.
func (s *Server) handOver(ctx context.Context, p *placement) bool {
	occupied, err := s.sets.occupied()
	clean := err == nil
	var others []partition
	for _, i := range occupied {
		if p.owns(s.peers.self, i) {
			continue
		}
		if len(p.nodes) == 0 || slices.ContainsFunc(p.owners(i), s.peers.down) {
			clean = false
		} else {
			others = append(others, i)
		}
	}
	err = transfer(ctx, s, slices.Chunk(others, partitionsPerHandOver), func(ctx context.Context, some []partition) error {
		return s.handOverPartitions(ctx, p, some)
	})
	return clean && err == nil
}

// handOverPartitions gathers pages of several shelves for each round of calls, since every call waits for a disk.
func (s *Server) handOverPartitions(ctx context.Context, p *placement, some []partition) error {
	var gathered []encodedSet
	size := 0
	for _, on := range some {
		for after, more := on.firstKey(), true; more; {
			page, err := s.readPage(after)
			if err != nil {
				return err
			}
			for _, e := range page.entries {
				gathered, size, after = append(gathered, e), size+len(e.key)+len(e.hints), e.key
			}
			if size >= maxPutBytes {
				if err := s.handOverEntries(ctx, p, gathered); err != nil {
					return err
				}
				gathered, size = nil, 0
			}
			more = page.more
		}
	}
	return s.handOverEntries(ctx, p, gathered)
}

// handOverEntries makes one call to each owner, and drops the entries once all have synced them.
func (s *Server) handOverEntries(ctx context.Context, p *placement, entries []encodedSet) error {
	byOwner := map[cluster.Node][]encodedSet{}
	for _, e := range entries {
		for _, owner := range p.owners(partitionOf(e.key)) {
			byOwner[owner] = append(byOwner[owner], e)
		}
	}
	var calls errgroup.Group
	for owner, theirs := range byOwner {
		calls.Go(func() error {
			_, err := s.bulkCall(ctx, owner, methodPut, putRequest{sync: true, entries: theirs}.encode(0))
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	return s.sets.drop(entries)
}

func (s *Server) bulkCall(ctx context.Context, peer cluster.Node, m rpc.Method, req []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return s.peers.calls.CallBulk(ctx, peer.Addr, m, req)
}
