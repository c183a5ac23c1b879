package nodes

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/timeouts"
)

// Most packs are a few KiB, so a node that fetches them one at a time spends more on calls than on bytes. Gather is
// a shortcut for that: it says nothing of a pack that it does not get, which is left to CopyTo.
const (
	// One call is for gatheredPacks at most, and for chunkBytes.
	gatheredPacks = 128
	gatherCalls   = 16
	// gatherSources is how many of a pack's nodes are tried.
	gatherSources = 2
	// largeGathered is how many large packs are copied meanwhile. More would only queue ahead of the node's other calls.
	largeGathered = 32
)

// Gather gives this node sound and durable copies of packs, and returns the names of those that it got.
func (c *Client) Gather(ctx context.Context, packs []packstore.Location) map[packstore.Name]bool {
	got := &gathered{names: map[packstore.Name]bool{}}
	var pools sync.WaitGroup
	pools.Go(func() { c.gatherSmall(ctx, packs, got) })
	pools.Go(func() { c.gatherLarge(ctx, packs, got) })
	pools.Wait()
	return got.names
}

// gathered is the packs that are on this node's disk. It is safe for concurrent use.
type gathered struct {
	mu    sync.Mutex
	names map[packstore.Name]bool
}

func (g *gathered) add(name packstore.Name) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.names[name] = true
}

func (g *gathered) has(at packstore.Location) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.names[at.Name]
}

func (c *Client) gatherLarge(ctx context.Context, packs []packstore.Location, got *gathered) {
	var copies errgroup.Group
	copies.SetLimit(largeGathered)
	for _, at := range packs {
		if at.Size <= chunkBytes {
			continue
		}
		copies.Go(func() error {
			if c.CopyTo(ctx, c.self, at) == nil {
				got.add(at.Name)
			}
			return nil
		})
	}
	_ = copies.Wait() // None fails.
}

func (c *Client) gatherSmall(ctx context.Context, packs []packstore.Location, got *gathered) {
	for try := range gatherSources {
		bySource := map[cluster.NodeID][]packstore.Location{}
		for _, at := range packs {
			others := slices.DeleteFunc(c.sources(at), func(id cluster.NodeID) bool { return id == c.self })
			if !got.has(at) && at.Size <= chunkBytes && try < len(others) {
				bySource[others[try]] = append(bySource[others[try]], at)
			}
		}
		var calls errgroup.Group
		calls.SetLimit(gatherCalls)
		for len(bySource) > 0 && ctx.Err() == nil { // The sources take turns.
			for source, left := range bySource {
				n := fitInOneCall(left)
				if bySource[source] = left[n:]; n == len(left) {
					delete(bySource, source)
				}
				calls.Go(func() error {
					c.gatherFrom(ctx, source, c.stillLacking(ctx, left[:n], got), got)
					return nil
				})
			}
		}
		_ = calls.Wait() // None fails.
	}
}

// stillLacking leaves out the small packs that repair has brought meanwhile. Those are durable once they are listed.
func (c *Client) stillLacking(ctx context.Context, packs []packstore.Location, got *gathered) []packstore.Location {
	var names []packstore.Name
	for _, at := range packs {
		names = append(names, at.Name)
	}
	held, _ := c.Stat(ctx, c.self, names...) // To fetch a pack again does no harm.
	for _, copied := range held {
		if !copied.Damaged {
			got.add(copied.Name)
		}
	}
	return slices.DeleteFunc(slices.Clone(packs), got.has)
}

func fitInOneCall(packs []packstore.Location) (n int) {
	for bytes := int64(0); n < min(len(packs), gatheredPacks) && bytes+packs[n].Size <= chunkBytes; n++ {
		bytes += packs[n].Size
	}
	return n
}

// gatherFrom makes one call for small packs.
func (c *Client) gatherFrom(ctx context.Context, id cluster.NodeID, packs []packstore.Location, got *gathered) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	source, err := c.node(id)
	self, selfErr := c.node(c.self)
	if err != nil || selfErr != nil || len(packs) == 0 || !c.calls.Alive(source.Addr) {
		return
	}
	var wanted copyList
	for _, at := range packs {
		wanted = append(wanted, Copy{Name: at.Name, Size: at.Size})
	}
	var reply gatherReply
	reading, stop := rpc.WhileHealthy(ctx, c.calls.Alive, source.Addr, timeouts.Probe) // Others have the packs too.
	defer stop()
	body, err := c.calls.CallBulk(reading, source.Addr, methodGather, message.Encode(wanted.fields))
	if err != nil || message.Decode(body, reply.fields) != nil || len(reply) != len(packs) {
		return
	}
	var puts sync.WaitGroup // They share an fsync.
	defer puts.Wait()
	for i, at := range packs {
		if _, err := (answer{from: source, checksummed: reply[i].checksummed}).check(at, 0, int(at.Blocks())); err != nil {
			continue
		}
		puts.Go(func() {
			req := request{name: at.Name, size: at.Size, checksummed: reply[i].checksummed}
			if _, err := c.call(ctx, self, methodPut, req.encode()); err == nil {
				got.add(at.Name)
			}
		})
	}
}

// gatherReply has all of each pack that was asked for, or nothing of one that cannot be read.
type gatherReply []readReply

func (r *gatherReply) fields(c *message.Codec) {
	message.List(c, 1, (*[]readReply)(r), (*readReply).fields)
}

func (s server) gather(_ context.Context, body []byte) ([]byte, error) {
	var wanted copyList
	if message.Decode(body, wanted.fields) != nil || len(wanted) > gatheredPacks {
		return nil, message.ErrMalformed
	}
	reply, room := make(gatherReply, len(wanted)), int64(chunkBytes)
	for i, want := range wanted {
		if want.Size < 0 || want.Size > room {
			return nil, message.ErrMalformed
		}
		room -= want.Size
		if checksummed, err := s.disk.read(nil, want, 0, chunkBlocks); err == nil {
			reply[i].checksummed = checksummed
		}
	}
	return message.Encode(reply.fields), nil
}
