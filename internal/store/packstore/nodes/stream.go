package nodes

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	// A node may lag behind the writer by chunksInFlight, and windowChunks that wait. That bounds the writer's memory (I7).
	chunksInFlight, windowChunks = 4, 4
	// A node that holds the writer up for maxLag is left behind, if the others are enough.
	maxLag           = time.Second
	streamHedgeAfter = 3 * time.Second
	// minCopyBytesPerSecond bounds the time that a fallback replica may take.
	minCopyBytesPerSecond = 1 << 20
)

// stream is a large pack on its way to its nodes.
type stream struct {
	client *Client
	layout *layout
	upload upload
	feeds  []*feed
	blocks int64
	size   int64 // set before the feeds are closed

	// ctx ends with the writer's until the pack is durable, and after that never.
	ctx    context.Context
	cancel context.CancelFunc
	detach func() bool
}

// feed is one node's share of a stream.
type feed struct {
	node   cluster.Node
	chunks chan []byte
	drop   context.CancelFunc
	// done is closed once err is set: after a failure, or when the node has its copy.
	done chan struct{}
	err  error
}

func (c *Client) newStream(ctx context.Context, name packstore.Name) *stream {
	s := &stream{client: c, layout: c.forLarge(ctx, c.currentLayout(), c.measure), upload: upload{name: name, id: rand.Uint64()}}
	s.ctx, s.cancel = context.WithCancel(context.WithoutCancel(ctx))
	s.detach = context.AfterFunc(ctx, s.cancel)
	for _, node := range c.extend(s.layout, nil, s.layout.state.Replicas) {
		ctx, drop := context.WithCancel(s.ctx)
		f := &feed{node: node, chunks: make(chan []byte, windowChunks), drop: drop, done: make(chan struct{})}
		s.feeds = append(s.feeds, f)
		go func() {
			f.err = panics.Guard(func() error { return s.pump(ctx, f) })
			close(f.done)
			if f.err != nil {
				// If this fails too, the node expires the upload by itself.
				_, _ = c.call(context.Background(), node, methodAbort, request{name: name, upload: s.upload.id}.encode())
			}
		}()
	}
	return s
}

// pump sends a node its chunks, several at a time. The first goes alone, since it begins the upload.
func (s *stream) pump(ctx context.Context, f *feed) error {
	appends, running := panics.WithContext(ctx)
	appends.SetLimit(chunksInFlight)
	if _, err := s.client.call(ctx, f.node, methodAppend, s.next(running, f)); err != nil {
		return err
	}
	for req := s.next(running, f); req != nil; req = s.next(running, f) {
		appends.Go(func() error { return s.append(running, f.node, req) })
	}
	if err := appends.Wait(); err != nil {
		return err
	}
	if ctx.Err() != nil {
		return blame(f.node, errSlow)
	}
	_, err := s.client.call(ctx, f.node, methodFinish, request{name: s.upload.name, upload: s.upload.id, size: s.size}.encode())
	return err
}

// next returns a feed's next append, or nil if the feed or ctx has ended.
func (s *stream) next(ctx context.Context, f *feed) []byte {
	select {
	case chunk := <-f.chunks:
		return chunk
	case <-time.After(keepAliveEvery):
		return request{name: s.upload.name, upload: s.upload.id}.encode() // An append of nothing keeps the upload alive.
	case <-ctx.Done():
		return nil
	}
}

// append allows for the chunks that are ahead of this one on a slow link.
func (s *stream) append(ctx context.Context, node cluster.Node, req []byte) error {
	ctx, cancel := context.WithTimeout(ctx, chunksInFlight*callTimeout)
	defer cancel()
	_, err := s.client.calls.Call(ctx, node.Addr, methodAppend, req)
	return s.client.learn(ctx, node, err)
}

// send hands a chunk to every node that is still keeping up.
func (s *stream) send(ctx context.Context, chunk []byte) error {
	req := request{name: s.upload.name, upload: s.upload.id, first: s.blocks, ofRestore: packstore.IsRestore(s.ctx)}.encodeWithBlocks(chunk)
	s.blocks += chunkBlocks
	for _, f := range s.feeds {
		s.offer(f, req)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return s.checkHope()
}

func (s *stream) offer(f *feed, req []byte) {
	lag := maxLag
	if s.client.unable(f.node) { // It was chosen for want of another, and must not hold up every extent for so long.
		lag /= 100
	}
	for {
		select {
		case f.chunks <- req:
			return
		case <-f.done:
			return
		case <-time.After(lag):
		}
		if others, _ := s.alive(f); s.layout.durable(others) {
			f.drop()
			// It is not waited for: this node's own disk may be what hangs.
			s.feeds = slices.DeleteFunc(slices.Clone(s.feeds), func(g *feed) bool { return g == f })
			return
		}
	}
}

// alive returns the nodes whose feeds have not failed, but for one, and why the rest did.
func (s *stream) alive(but *feed) (nodes []cluster.Node, failures []error) {
	for _, f := range s.feeds {
		select {
		case <-f.done:
			failures = append(failures, f.err)
		default:
			if f != but {
				nodes = append(nodes, f.node)
			}
		}
	}
	return nodes, failures
}

// checkHope fails early if the pack cannot become durable. While one node has all of it so far,
// others can still copy it from there at the end.
func (s *stream) checkHope() error {
	alive, failures := s.alive(nil)
	if s.layout.durable(alive) {
		return nil
	}
	spares := slices.DeleteFunc(slices.Concat(s.layout.near, s.layout.far), func(n cluster.Node) bool {
		return s.client.unable(n) || slices.Contains(ids(alive), n.ID)
	})
	if len(alive) > 0 && s.layout.durable(slices.Concat(alive, spares)) {
		return nil
	}
	return (&replication{layout: s.layout, failures: failures}).failure()
}

func (s *stream) commit(ctx context.Context, size int64) ([]cluster.NodeID, error) {
	s.size = size
	var fed []cluster.Node
	for _, f := range s.feeds {
		close(f.chunks)
		fed = append(fed, f.node)
	}
	source := sync.OnceValue(s.firstCopy)
	r := replication{client: s.client, layout: s.layout, hedgeAfter: streamHedgeAfter}
	r.send = func(node cluster.Node, done func(error)) { go func() { done(s.await(node, source)) }() }
	holders, err := r.run(ctx, s.client.extend(s.layout, fed, s.layout.state.Replicas))
	s.detach()
	if err != nil {
		s.cancel()
	}
	return holders, err
}

// await returns once a node has the pack: from its feed, or failing that from the source.
func (s *stream) await(node cluster.Node, source func() packstore.Location) error {
	if i := slices.IndexFunc(s.feeds, func(f *feed) bool { return f.node.ID == node.ID }); i >= 0 {
		<-s.feeds[i].done
		if err := s.feeds[i].err; err == nil || errors.Is(err, packstore.ErrFull) || s.client.unable(node) {
			return err
		}
	}
	at := source()
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout+time.Duration(at.Size/minCopyBytesPerSecond)*time.Second)
	defer cancel()
	return s.client.CopyTo(ctx, node.ID, at)
}

// firstCopy waits until one of the fed nodes has the whole pack, or none can.
func (s *stream) firstCopy() packstore.Location {
	at := packstore.Location{Name: s.upload.name, Size: s.size}
	finished := make(chan *feed, len(s.feeds))
	for _, f := range s.feeds {
		at.Nodes = append(at.Nodes, f.node.ID)
		go func() {
			<-f.done
			finished <- f
		}()
	}
	for range s.feeds {
		if f := <-finished; f.err == nil {
			break
		}
	}
	return at
}
