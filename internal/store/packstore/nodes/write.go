package nodes

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/timeouts"
)

const (
	// maxBacklogBytes bounds the small packs that one node may be behind by (I7). Past it the node misses those that can be
	// durable without it, and repair brings them later. A copy that a writer still waits for is bounded by that writer's admission.
	maxBacklogBytes = 32 << 20
	// putOverheadBytes is added to the size of each, which bounds their number too.
	putOverheadBytes = 8 << 10
)

var (
	errSlow     = errors.New("too slow")
	errFinished = errors.New("the pack was already committed or aborted")
)

var chunks = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// writer holds a pack back until it outgrows a chunk, and streams it from then on.
type writer struct {
	ctx    context.Context
	client *Client
	name   packstore.Name

	size   int64
	chunk  *bytes.Buffer
	stream *stream
	err    error
}

// Create implements packstore.Store.
func (c *Client) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	return &writer{ctx: ctx, client: c, name: name, chunk: chunks.Get().(*bytes.Buffer)}
}

func (w *writer) Write(p []byte) (written int, _ error) {
	for w.err == nil && written < len(p) {
		if w.chunk.Len() == chunkBytes {
			w.flush()
			continue
		}
		n := min(len(p)-written, chunkBytes-w.chunk.Len())
		w.chunk.Write(p[written : written+n])
		w.size += int64(n)
		written += n
	}
	return written, w.err
}

func (w *writer) flush() {
	if w.stream == nil {
		w.stream = w.client.newStream(w.ctx, w.name)
	}
	if err := w.stream.send(w.ctx, w.chunk.Bytes()); err != nil {
		w.stream.cancel()
		w.err = err
	}
	w.chunk.Reset()
}

func (w *writer) Commit() (_ packstore.Location, err error) {
	if w.err == nil {
		w.err = w.ctx.Err()
	}
	if w.err == nil && w.stream != nil {
		w.flush()
	}
	if w.err != nil {
		return packstore.Location{}, w.err
	}
	start, at := time.Now(), packstore.Location{Name: w.name, Size: w.size}
	if w.stream != nil {
		at.Nodes, err = w.stream.commit(w.ctx, w.size)
	} else {
		at.Nodes, err = w.client.put(w.ctx, w.name, w.chunk.Bytes())
		w.client.puts.Observe(time.Since(start))
	}
	commitSeconds.Observe(time.Since(start).Seconds())
	w.finish()
	if err != nil {
		return packstore.Location{}, err
	}
	return w.client.nameShard(at), nil
}

func (w *writer) Abort() {
	if w.err == nil && w.stream != nil {
		w.stream.cancel()
	}
	w.finish()
}

func (w *writer) finish() {
	w.err = errFinished
	if w.chunk != nil {
		w.chunk.Reset()
		chunks.Put(w.chunk)
		w.chunk = nil
	}
}

// put writes a small pack with one call to each node.
func (c *Client) put(ctx context.Context, name packstore.Name, data []byte) ([]cluster.NodeID, error) {
	req := request{name: name, size: int64(len(data)), ofRestore: packstore.IsRestore(ctx)}.encodeWithBlocks(data)
	copies := unconfirmed{bytes: int64(len(req) + putOverheadBytes)}
	defer copies.outliveWriter()
	limit := timeouts.Stretched(callTimeout)
	r := replication{client: c, layout: c.currentLayout().forSmall(name.Slot), hedgeAfter: c.puts.HedgeAfter(), limit: limit}
	r.isBehind = func(node cluster.Node) bool { return c.load(node.ID).backlog.Load()+copies.bytes > maxBacklogBytes }
	r.send = func(node cluster.Node, done func(error)) {
		load := c.load(node.ID)
		copies.add(load)
		c.calls.Start(node.Addr, methodPut, req, func(_ []byte, err error) {
			copies.remove(load)
			done(c.learn(ctx, node, err))
		})
	}
	return r.run(ctx, c.extend(r.layout, nil, r.layout.state.Replicas))
}

// unconfirmed is the copies of one small pack that are on their way. Once its writer has gone on, they are their nodes' backlogs.
type unconfirmed struct {
	bytes int64

	mu        sync.Mutex
	nodes     []*load
	isBacklog bool
}

func (u *unconfirmed) add(node *load) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.nodes = append(u.nodes, node)
}

func (u *unconfirmed) remove(node *load) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.nodes = slices.DeleteFunc(u.nodes, func(l *load) bool { return l == node })
	if u.isBacklog {
		node.backlog.Add(-u.bytes)
	}
}

func (u *unconfirmed) outliveWriter() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.isBacklog = true
	for _, node := range u.nodes {
		node.backlog.Add(u.bytes)
	}
}
