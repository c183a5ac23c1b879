package index

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
)

const (
	// So many partitions share a call for their digests, the calls that fetch them, and those that move them.
	partitionsPerDigest, partitionsPerFetch, partitionsPerMove = 256, 16, 64
	// A node that is not safe transfers this many groups of partitions at a time, and any other node one.
	urgentTransfers = 64
	transferTimeout = time.Minute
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
	if !s.Safe() {
		moves.SetLimit(urgentTransfers)
	}
	for i := range on {
		moves.Go(func() error {
			if s.peers.placer.current() != p {
				return errOutdated
			}
			if s.damaged.Load() {
				return errStartOver
			}
			return move(ctx, i)
		})
	}
	return moves.Wait()
}

// compare gives this node, durably, all that a peer has on some partitions. It needs a place in fetching if they differ.
func (s *Server) compare(ctx context.Context, p *placement, peer cluster.Node, shared []partition, fetching chan struct{}) error {
	if s.peers.down(peer) {
		return ErrUnavailable
	}
	var differing []partition
	var mu sync.Mutex
	err := transfer(ctx, s, p, slices.Chunk(shared, partitionsPerDigest), func(ctx context.Context, some []partition) error {
		some, err := s.differing(ctx, p, peer, some)
		mu.Lock()
		defer mu.Unlock()
		differing = append(differing, some...)
		return err
	})
	if err == nil && len(differing) > 0 {
		fetching <- struct{}{}
		err = transfer(ctx, s, p, slices.Chunk(differing, partitionsPerFetch), func(ctx context.Context, some []partition) error {
			return s.fetch(ctx, peer, some)
		})
		<-fetching
	}
	if err != nil {
		return err
	}
	return s.table.sync()
}

// differing returns those of some partitions on which a peer may have what this node lacks.
func (s *Server) differing(ctx context.Context, p *placement, peer cluster.Node, shared partitionList) (differing []partition, _ error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	// Most peers have nothing, and are not worth the handshake of a bulk connection.
	reply, err := s.peers.calls.Call(ctx, peer.Addr, methodDigests, message.Encode(shared.fields))
	if err != nil {
		return nil, err
	}
	var said digestReply
	err = message.Decode(reply, said.fields)
	wellFormed := len(said.digests) == len(shared) && said.suspect.valid() && said.inheriting.valid()
	if err != nil || !wellFormed {
		return nil, message.ErrMalformed
	}
	if said.roster != p.roster(shared...) {
		return nil, errOutdated
	}
	// A newcomer stands for a former owner, of whose disk nothing is known. That matters only if this node's is in doubt too.
	inherited := slices.DeleteFunc(said.inheriting, func(on partition) bool { return !s.isSuspect(on) })
	for _, on := range slices.Concat(said.suspect, inherited) {
		if s.doubts(on) && s.peers.placer.current().owns(peer.ID, on) { // Otherwise the peer decides.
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

func (s *Server) fetch(ctx context.Context, peer cluster.Node, some []partition) (err error) {
	req := firstPage(some)
	if req.except, err = s.table.summarize(some); err != nil {
		return err
	}
	return s.peers.eachPage(ctx, peer, req, func(sets []encodedSet) error {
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
		err = decodeSets(reply, p.fields, &p.sets)
		isStuck := p.more && len(p.sets) == 0
		if err != nil || int(p.further) > len(req.then) || isStuck {
			return message.ErrMalformed
		}
		more = req.advance(p)
		if err := take(p.sets); err != nil {
			return err
		}
	}
	return nil
}

// takeMisplaced returns the partitions of others that have been marked since the last call, or else all that this node holds anything of.
func (s *Server) takeMisplaced(p *placement, all bool) (held []partition) {
	for on := range partition(partitions) {
		if s.misplaced[on].Load() {
			s.misplaced[on].Store(false)
			held = append(held, on)
		}
	}
	if all {
		var err error
		if held, err = s.table.occupied(); err != nil {
			held = allPartitions()
		}
	}
	return slices.DeleteFunc(held, func(on partition) bool { return p.owns(s.peers.self, on) })
}

// moveMisplaced gives the owners of other partitions what this node has on them, and then forgets it. It returns the
// partitions that it may have failed to move, and leaves them to the next round.
func (s *Server) moveMisplaced(ctx context.Context, p *placement, others []partition) []partition {
	far := s.beyondCutLinks(ctx, p, others)
	isAway := func(n cluster.Node) bool { return s.peers.down(n) && !hasNode(far, n.ID) }
	movable := slices.DeleteFunc(slices.Clone(others), func(i partition) bool {
		return len(p.nodes) == 0 || slices.ContainsFunc(p.owners(i), isAway)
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
	for _, on := range unmoved {
		s.misplaced[on].Store(true)
	}
	return unmoved
}

// beyondCutLinks returns the owners of some partitions that a leaving node can reach only through others.
// A node that stays can keep their entries until its links are mended.
func (s *Server) beyondCutLinks(ctx context.Context, p *placement, some []partition) (far []cluster.Node) {
	if !hasNode(p.leaving, s.peers.self) {
		return nil
	}
	for _, n := range p.nodes {
		if !s.peers.down(n) || !slices.ContainsFunc(some, func(on partition) bool { return p.owns(n.ID, on) }) {
			continue
		}
		if _, err := s.peers.callOwner(ctx, n, methodPut, putRequest{}.encode(0)); err == nil {
			far = append(far, n)
		}
	}
	return far
}

// movePartitions moves large pages, since every call waits for a disk.
func (s *Server) movePartitions(ctx context.Context, p *placement, some []partition) (err error) {
	// What a fallback replica took is less than the owners' summaries would be.
	var has map[cluster.Node]func(encodedSet) bool
	if s.drained.Load() != p {
		if has, err = s.askOwners(ctx, p, some); err != nil {
			return err
		}
	}
	for req, more := firstPage(some), true; more; {
		page, err := s.readPage(req, maxPutBytes)
		if err != nil {
			return err
		}
		more = req.advance(page)
		if err := s.moveSets(ctx, p, page.sets, has); err != nil {
			return err
		}
	}
	return nil
}

// askOwners returns which sets each owner of some partitions has of them.
func (s *Server) askOwners(ctx context.Context, p *placement, some []partition) (map[cluster.Node]func(encodedSet) bool, error) {
	byOwner := map[cluster.Node]partitionList{}
	for _, on := range some {
		for _, owner := range p.owners(on) {
			byOwner[owner] = append(byOwner[owner], on)
		}
	}
	has := map[cluster.Node]func(encodedSet) bool{}
	var mu sync.Mutex
	var calls errgroup.Group
	for owner, theirs := range byOwner {
		calls.Go(func() error {
			summary, err := s.peers.callOwner(ctx, owner, methodSummary, message.Encode(theirs.fields))
			mu.Lock()
			defer mu.Unlock()
			has[owner] = listedIn(summary)
			return err
		})
	}
	return has, calls.Wait()
}

// moveSets makes one call to each owner, and drops the sets once all have them on disk. One that has them all must still sync.
func (s *Server) moveSets(ctx context.Context, p *placement, sets []encodedSet, has map[cluster.Node]func(encodedSet) bool) error {
	byOwner := map[cluster.Node][]encodedSet{}
	for _, e := range sets {
		for _, owner := range p.owners(partitionOf(e.key)) {
			byOwner[owner] = append(byOwner[owner], e)
		}
	}
	var calls errgroup.Group
	for owner, theirs := range byOwner {
		if has != nil {
			theirs = slices.DeleteFunc(theirs, has[owner])
		}
		calls.Go(func() error {
			_, err := s.peers.callOwner(ctx, owner, methodPut, putRequest{sync: true, whole: true, sets: theirs}.encode(0))
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	return s.table.drop(sets)
}

func (c *Client) bulkCall(ctx context.Context, peer cluster.Node, m rpc.Method, req []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	return c.calls.CallBulk(ctx, peer.Addr, m, req)
}

// callOwner is bulkCall, but goes through another node if the owner seems down.
func (c *Client) callOwner(ctx context.Context, owner cluster.Node, m rpc.Method, req []byte) ([]byte, error) {
	if !c.down(owner) {
		return c.bulkCall(ctx, owner, m, req)
	}
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	c.relaying.Lock()
	defer c.relaying.Unlock()
	return c.detour.Relay(ctx, owner.Addr, m, req)
}
