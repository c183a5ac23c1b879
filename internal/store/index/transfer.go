package index

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
)

const (
	// partitionsPerCall is small so that two nodes take their digests at nearly the same moment. A partition that is
	// written between the two is fetched in vain.
	partitionsPerCall = 16
	// partitionsPerMove share their calls.
	partitionsPerMove = 64
	// A node that is not drained transfers this many groups of partitions at a time, and a drained node one.
	urgentTransfers = 64
)

var (
	errStartOver = errors.New("this node's disk has lost index entries again")
	errOutdated  = errors.New("the pack nodes have changed again")
)

// transfer moves some partitions, or groups of them, and stops at the first failure. It also stops once its placement
// is out of date, as when several nodes join in a row, since the next round will have to do it all again.
func transfer[T any](ctx context.Context, s *Server, p *placement, on iter.Seq[T], move func(context.Context, T) error) error {
	moves, ctx := errgroup.WithContext(ctx)
	moves.SetLimit(1)
	if !s.Drained() {
		moves.SetLimit(urgentTransfers)
	}
	for i := range on {
		moves.Go(func() error {
			if s.peers.placer.current() != p {
				return errOutdated
			}
			return move(ctx, i)
		})
	}
	return moves.Wait()
}

// compare gives this node, durably, all that a peer has on some partitions.
func (s *Server) compare(ctx context.Context, p *placement, peer cluster.Node, shared []partition) error {
	if s.peers.down(peer) {
		return ErrUnavailable
	}
	err := transfer(ctx, s, p, slices.Chunk(shared, partitionsPerCall), func(ctx context.Context, some []partition) error {
		if s.damaged.Load() {
			return errStartOver
		}
		differing, err := s.differing(ctx, peer, some)
		if err != nil || len(differing) == 0 {
			return err
		}
		return s.fetch(ctx, peer, differing)
	})
	if err != nil {
		return err
	}
	return s.table.sync()
}

// differing returns those of some partitions on which a peer may have what this node lacks.
func (s *Server) differing(ctx context.Context, peer cluster.Node, shared partitionList) (differing []partition, _ error) {
	reply, err := s.peers.bulkCall(ctx, peer, methodDigests, message.Encode(shared.fields))
	if err != nil {
		return nil, err
	}
	var said digestReply
	err = message.Decode(reply, said.fields)
	if wellFormed := len(said.digests) == len(shared) && said.suspect.valid(); err != nil || !wellFormed {
		return nil, message.ErrMalformed
	}
	for _, on := range said.suspect {
		if len(s.suspects.of(on)) > 0 && s.peers.placer.current().owns(peer.ID, on) { // Otherwise the peer decides.
			s.suspects.add(on, peer)
		}
	}
	theirs := said.digests
	if slices.Max(theirs) == 0 {
		return nil, nil
	}
	ours, err := s.table.digests(shared)
	for n := range ours {
		if theirs[n] != 0 && theirs[n] != ours[n] {
			differing = append(differing, shared[n])
		}
	}
	return differing, err
}

func (s *Server) fetch(ctx context.Context, peer cluster.Node, some []partition) error {
	return s.peers.eachPage(ctx, peer, firstPage(some), func(sets []encodedSet) error {
		added, err := s.table.addNews(sets)
		if err == nil {
			fetchedSets.Add(float64(added))
			s.fetched.Store(new(time.Now()))
		}
		return err
	})
}

// eachPage passes take the page that a request asks a node for, and all that follow it.
func (c *Client) eachPage(ctx context.Context, node cluster.Node, req pageRequest, take func([]encodedSet) error) error {
	for more := true; more; {
		reply, err := c.bulkCall(ctx, node, methodPage, message.Encode(req.fields))
		if err != nil {
			return err
		}
		var p page
		if decodeSets(reply, p.fields, &p.sets) != nil || int(p.further) > len(req.then) || p.more && len(p.sets) == 0 {
			return message.ErrMalformed
		}
		more = req.advance(p)
		if err := take(p.sets); err != nil {
			return err
		}
	}
	return nil
}

// moveMisplaced gives the owners of other partitions what this node has on them, and then forgets it. It returns the
// partitions that it may have failed to move, and leaves them to the next round.
func (s *Server) moveMisplaced(ctx context.Context, p *placement) []partition {
	occupied, err := s.table.occupied()
	if err != nil {
		occupied = allPartitions()
	}
	others := slices.DeleteFunc(occupied, func(i partition) bool { return p.owns(s.peers.self, i) })
	movable := slices.DeleteFunc(slices.Clone(others), func(i partition) bool {
		return len(p.nodes) == 0 || slices.ContainsFunc(p.owners(i), s.peers.down)
	})
	var moved [partitions]atomic.Bool
	_ = transfer(ctx, s, p, slices.Chunk(movable, partitionsPerMove), func(ctx context.Context, some []partition) error {
		err := s.movePartitions(ctx, p, some)
		for _, i := range some {
			moved[i].Store(err == nil)
		}
		return err
	})
	unmoved := slices.DeleteFunc(others, func(i partition) bool { return moved[i].Load() })
	if len(unmoved) > 0 {
		s.misplaced.Store(true)
	}
	return unmoved
}

// movePartitions moves large pages, since every call waits for a disk.
func (s *Server) movePartitions(ctx context.Context, p *placement, some []partition) error {
	for req, more := firstPage(some), true; more; {
		page, err := s.readPage(req, maxPutBytes)
		if err != nil {
			return err
		}
		more = req.advance(page)
		if err := s.moveSets(ctx, p, page.sets); err != nil {
			return err
		}
	}
	return nil
}

// moveSets makes one call to each owner, and drops the sets once all have them on disk.
func (s *Server) moveSets(ctx context.Context, p *placement, sets []encodedSet) error {
	byOwner := map[cluster.Node][]encodedSet{}
	for _, e := range sets {
		for _, owner := range p.owners(partitionOf(e.key)) {
			byOwner[owner] = append(byOwner[owner], e)
		}
	}
	var calls errgroup.Group
	for owner, theirs := range byOwner {
		calls.Go(func() error {
			_, err := s.peers.bulkCall(ctx, owner, methodPut, putRequest{sync: true, whole: true, sets: theirs}.encode(0))
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	return s.table.drop(sets)
}

func (c *Client) bulkCall(ctx context.Context, peer cluster.Node, m rpc.Method, req []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return c.calls.CallBulk(ctx, peer.Addr, m, req)
}
