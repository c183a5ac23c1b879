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
	"coppice.dev/coppice/internal/store/packstore/segments"
	"coppice.dev/coppice/internal/support/timeouts"
)

// Most packs are a few KiB, so a node that fetches them one at a time spends more on calls than on bytes. Gather is
// a shortcut for that: it says nothing of a pack that it does not get, which is left to CopyTo.
const (
	// One call is for gatheredPacks at most, and for chunkBytes.
	gatheredPacks = 128
	// So many batches of small packs, and so many large packs, are worked on at a time. Each holds a chunk at most.
	// They are many so that they share fsyncs, and it is the window that bounds their calls.
	smallGathered, largeGathered = 64, 64
)

// Lacking returns those of some packs of which this node has no sound copy. The Client must have been given to Serve.
func (c *Client) Lacking(packs []packstore.Location) (lacking []packstore.Location, _ error) {
	sound := make([]bool, len(packs))
	nameOf := func(i int) packstore.Name { return packs[i].Name }
	note := func(i int, held Copy) { sound[i] = !held.Damaged && held.Size == packs[i].Size }
	if err := c.own.disk.statAll(len(packs), nameOf, note); err != nil {
		return nil, err
	}
	for i, at := range packs {
		if !sound[i] {
			lacking = append(lacking, at)
		}
	}
	return lacking, nil
}

// Gather gives this node sound and durable copies of packs. It tells of each as it comes, and returns the names of all.
// The Client must have been given to Serve.
func (c *Client) Gather(ctx context.Context, packs []packstore.Location, came func(packstore.Name)) map[packstore.Name]bool {
	g := &gathering{server: c.own, window: newWindow(), came: came, got: make(map[packstore.Name]bool, len(packs))}
	var pools sync.WaitGroup
	pools.Go(func() { g.gatherSmall(ctx, packs) })
	pools.Go(func() { g.gatherLarge(ctx, packs) })
	pools.Wait()
	return g.got
}

// gathering is one Gather. It is safe for concurrent use.
type gathering struct {
	server
	window *window
	came   func(packstore.Name)

	mu sync.Mutex
	// got is the packs that are on this node's disk.
	got map[packstore.Name]bool
}

func (g *gathering) add(names ...packstore.Name) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, name := range names {
		g.got[name] = true
		g.came(name)
	}
}

func (g *gathering) has(name packstore.Name) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.got[name]
}

// gatherLarge bounds the time of each chunk, and not of a whole pack, which has only a share of the link.
func (g *gathering) gatherLarge(ctx context.Context, packs []packstore.Location) {
	read := func(ctx context.Context, at packstore.Location, first int64) ([]byte, error) {
		bytes := min(at.Size-first*packstore.BlockBytes, chunkBytes)
		return g.window.fetch(bytes, func() ([]byte, error) { return g.readToCopy(ctx, at, first) })
	}
	var copies errgroup.Group
	copies.SetLimit(largeGathered)
	for _, at := range packs {
		if at.Size <= chunkBytes || ctx.Err() != nil {
			continue
		}
		copies.Go(func() error {
			if g.copy(ctx, at, read) == nil {
				g.add(at.Name)
			}
			return nil
		})
	}
	_ = copies.Wait() // None fails.
}

// gatherSmall asks each of a pack's other nodes once, until it has the pack. Some of them may have been wiped too.
func (g *gathering) gatherSmall(ctx context.Context, packs []packstore.Location) {
	left := slices.DeleteFunc(slices.Clone(packs), func(at packstore.Location) bool { return at.Size > chunkBytes })
	for len(left) > 0 && ctx.Err() == nil {
		bySource := map[cluster.NodeID][]packstore.Location{}
		for i, at := range left {
			untried := slices.DeleteFunc(g.peers.sources(at, 0), func(id cluster.NodeID) bool { return id == g.peers.self })
			if len(untried) > 0 {
				bySource[untried[0]], untried = append(bySource[untried[0]], at), untried[1:]
			}
			left[i].Nodes = untried
		}
		g.askSources(ctx, bySource)
		left = slices.DeleteFunc(left, func(at packstore.Location) bool { return len(at.Nodes) == 0 || g.has(at.Name) })
	}
}

// askSources has the sources take turns.
func (g *gathering) askSources(ctx context.Context, bySource map[cluster.NodeID][]packstore.Location) {
	var calls errgroup.Group
	calls.SetLimit(smallGathered)
	for len(bySource) > 0 && ctx.Err() == nil {
		for source, left := range bySource {
			n := fitIn(left, gatheredPacks, chunkBytes)
			bySource[source] = left[n:]
			if n == len(left) {
				delete(bySource, source)
			}
			calls.Go(func() error {
				g.add(g.disk.putAll(g.fetch(ctx, source, g.stillLacking(left[:n])))...)
				return nil
			})
		}
	}
	_ = calls.Wait() // None fails.
}

// stillLacking leaves out the small packs that repair has brought meanwhile. Those are durable once they are listed.
func (g *gathering) stillLacking(packs []packstore.Location) (lacking []packstore.Location) {
	for _, at := range packs {
		if held, ok := g.disk.find(at.Name); ok && !held.Damaged {
			g.add(at.Name)
		} else {
			lacking = append(lacking, at)
		}
	}
	return lacking
}

func fitIn(packs []packstore.Location, maxPacks int, maxBytes int64) (n int) {
	for bytes := int64(0); n < min(len(packs), maxPacks) && bytes+packs[n].Size <= maxBytes; n++ {
		bytes += packs[n].Size
	}
	return n
}

// fetch makes one call for small packs, and returns those that came sound.
func (g *gathering) fetch(ctx context.Context, id cluster.NodeID, packs []packstore.Location) (sound []segments.Record) {
	calls := g.peers.calls
	source, err := g.peers.node(id)
	if err != nil || len(packs) == 0 || !calls.Alive(source.Addr) {
		return nil
	}
	var bytes int64
	for _, at := range packs {
		bytes += at.Size
	}
	g.window.enter(bytes)
	reply, err := g.peers.askToGather(ctx, source.Addr, packs)
	g.window.leave(bytes, int64(reply.bytes()))
	if err != nil {
		return nil
	}
	for i, at := range packs {
		if _, err := (answer{from: source, checksummed: reply[i].checksummed}).check(at, 0, int(at.Blocks())); err == nil {
			sound = append(sound, segments.Record{Name: at.Name, Size: at.Size, Checksummed: reply[i].checksummed})
		}
	}
	return sound
}

func (c *Client) askToGather(ctx context.Context, addr string, packs []packstore.Location) (reply gatherReply, _ error) {
	var wanted copyList
	for _, at := range packs {
		wanted = append(wanted, Copy{Name: at.Name, Size: at.Size})
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	ctx, stop := rpc.WhileHealthy(ctx, c.calls.Alive, addr, timeouts.Probe) // Others have the packs too.
	defer stop()
	body, err := c.calls.CallBulk(ctx, addr, methodGather, message.Encode(wanted.fields))
	if err != nil {
		return nil, err
	}
	if message.Decode(body, reply.fields) != nil || len(reply) != len(packs) {
		return nil, message.ErrMalformed
	}
	return reply, nil
}

// gatherReply has all of each pack that was asked for, or nothing of one that cannot be read.
type gatherReply []readReply

func (r *gatherReply) fields(c *message.Codec) {
	message.List(c, 1, (*[]readReply)(r), (*readReply).fields)
}

// bytes is enough room to encode it.
func (r gatherReply) bytes() (bytes int) {
	const headerBytes = 16
	for _, pack := range r {
		bytes += headerBytes + len(pack.checksummed)
	}
	return bytes
}

func (s server) gather(ctx context.Context, body []byte) (encoded []byte, _ error) {
	var wanted copyList
	if message.Decode(body, wanted.fields) != nil || len(wanted) > gatheredPacks {
		return nil, message.ErrMalformed
	}
	reply, room := make(gatherReply, len(wanted)), int64(chunkBytes)
	for _, want := range wanted {
		if want.Size < 0 || want.Size > room {
			return nil, message.ErrMalformed
		}
		room -= want.Size
	}
	err := s.pace.Step(ctx, func() {
		for i, want := range wanted {
			if checksummed, err := s.disk.read(nil, want, 0, chunkBlocks); err == nil {
				reply[i].checksummed = checksummed
			}
		}
		// To grow the reply pack by pack would copy it several times.
		encoded = message.Append(make([]byte, 0, reply.bytes()), reply.fields)
	})
	return encoded, err
}
