package nodes

// To shed is to delete one copy of a pack that is still needed, because it has been moved. No watermark covers that: the
// record may list the node again by the time that a paused worker's call arrives. So the node itself decides:
//
//	1. the worker takes a ticket for the copy;
//	2. it has every node that is to keep the pack confirm its copy, which cancels any ticket on those;
//	3. the node deletes its copy only if the ticket still stands.
//
// Of all the deletions that happen, take the one with the latest ticket. No other can follow its confirmations on those
// nodes, so they still have their copies (I2). test/model/shed.pml checks this.

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/timeouts"
)

var maxUnmovedBytes = limit.Of[int64](chunkBytes, 2<<10)

// Movable reports whether a pack or an extent is large enough to be moved for the sake of balance.
func Movable(at packstore.Location) bool { return at.Size > maxUnmovedBytes }

// ErrWanted means that a copy was not shed, since someone may be counting on it.
var ErrWanted = errors.New("the copy is wanted after all")

type shedRequest struct {
	Name packstore.Name
	// Ticket is zero to ask for one.
	Ticket uint64
	// OnShard says that the pack names its shard. A keeper then refuses, since the caller's catalog may be older than its own.
	OnShard bool `json:",omitempty"`
}

// Shed deletes a node's copy of a pack, if each of the nodes that at lists has a sound one or can get it.
func (c *Client) Shed(ctx context.Context, id cluster.NodeID, at packstore.Location) error {
	state, req := c.catalog.State(), shedRequest{Name: at.Name, OnShard: at.OnShard()}
	if at = at.Resolve(state); len(at.Nodes) < state.Replicas {
		return ErrWanted
	}
	var err error
	req.Ticket, err = c.askToShed(ctx, id, req)
	if errors.Is(err, packstore.ErrGone) {
		return nil
	}
	for i := 0; i < len(at.Nodes) && err == nil; i++ {
		err = c.CopyTo(ctx, at.Nodes[i], at)
	}
	if err == nil {
		_, err = c.askToShed(ctx, id, req)
	}
	return err
}

func (c *Client) askToShed(ctx context.Context, id cluster.NodeID, req shedRequest) (ticket uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	node, err := c.node(id)
	if err != nil {
		return 0, err
	}
	ticket, err = rpc.CallJSON[uint64](ctx, c.detour, node.Addr, methodShed, req)
	return ticket, blame(node, err)
}

func (s server) shed(_ context.Context, req shedRequest) (ticket uint64, _ error) {
	if req.OnShard && slices.Contains(s.peers.catalog.State().Keepers(req.Name.Slot), s.peers.self) {
		return 0, ErrWanted
	}
	if _, ok := s.copying.TryLock(req.Name); !ok {
		return 0, ErrWanted
	}
	defer s.copying.Unlock(req.Name)
	if _, err := s.disk.stat(req.Name); err != nil {
		return 0, err
	}
	if req.Ticket == 0 {
		ticket = rand.Uint64() | 1
		s.tickets.Store(req.Name, ticket)
		return ticket, nil
	}
	if !s.tickets.CompareAndDelete(req.Name, req.Ticket) {
		return 0, ErrWanted
	}
	return 0, s.disk.delete([]packstore.Name{req.Name})
}

// readChunk is readListed for a reader whose record or catalog may be so old that the pack is on none of the nodes that it knows of.
// It then asks every node, which is rare, and remembers the answer.
func (c *Client) readChunk(
	ctx context.Context, timing *rpc.Timing, at packstore.Location, first int64, count int,
) (checksummed []byte, blocks [][]byte, err error) {
	state, moves := c.catalog.State(), at.OnShard() || Movable(at)
	at = at.Resolve(state)
	isGoing := func(id cluster.NodeID) bool { return !state.Nodes[id].Works(cluster.RolePacks) }
	drained := slices.ContainsFunc(at.Nodes, isGoing)
	if !drained && !moves {
		return c.readListed(ctx, timing, at, first, count)
	}
	found, _ := c.moved.GetIfPresent(at.Name)
	checksummed, blocks, err = c.readListed(ctx, timing, at.With(found), first, count)
	mayHaveMoved := drained || slices.ContainsFunc(found, isGoing) || errors.Is(err, packstore.ErrGone) || packstore.NoCopy(err)
	if err == nil || !mayHaveMoved {
		return checksummed, blocks, err
	}
	if found = c.findMoved(ctx, at); len(found) == 0 {
		return nil, nil, err
	}
	c.moved.Set(at.Name, found)
	return c.readListed(ctx, timing, at.With(found), first, count)
}

// findMoved returns the nodes that have a sound copy of a pack, and that at does not list. One that is leaving may have the last
// copy of a pack that compaction has replaced.
func (c *Client) findMoved(ctx context.Context, at packstore.Location) (found []cluster.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Probe)
	defer cancel()
	var others []cluster.NodeID
	for id, n := range c.catalog.State().Nodes {
		if n.Roles.Has(cluster.RolePacks) && !n.Dead && !slices.Contains(at.Nodes, id) {
			others = append(others, id)
		}
	}
	stat := func(ctx context.Context, n cluster.Node) ([]Copy, error) { return c.Stat(ctx, n.ID, at.Name) }
	for id, copies := range askEach(ctx, c, others, stat) {
		if len(copies) > 0 && !copies[0].Damaged {
			found = append(found, id)
		}
	}
	return found
}
