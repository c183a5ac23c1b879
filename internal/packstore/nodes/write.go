package nodes

import (
	"context"
	"errors"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/packstore"
)

const (
	// maxBacklogBytes bounds the small packs that one node may be behind by (I7). Past it the node
	// misses packs, and repair brings them later.
	maxBacklogBytes = 48 << 20
	// putOverheadBytes is added to the size of each, which bounds their number too.
	putOverheadBytes = 8 << 10
	putHedgeAfter    = 150 * time.Millisecond
)

var (
	errBacklog  = errors.New("too far behind")
	errFinished = errors.New("the pack was already committed or aborted")
)

// writer holds a pack back until it outgrows a chunk, and streams it from then on.
type writer struct {
	ctx    context.Context
	client *Client
	name   packstore.Name

	size   int64
	chunk  []byte
	stream *stream
	err    error
}

// Create implements packstore.Store.
func (c *Client) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	return &writer{ctx: ctx, client: c, name: name}
}

func (w *writer) Write(p []byte) (written int, _ error) {
	for w.err == nil && written < len(p) {
		if len(w.chunk) == chunkBytes {
			w.flush()
			continue
		}
		n := min(len(p)-written, chunkBytes-len(w.chunk))
		w.chunk = append(w.chunk, p[written:written+n]...)
		w.size += int64(n)
		written += n
	}
	return written, w.err
}

func (w *writer) flush() {
	if w.stream == nil {
		w.stream = w.client.newStream(w.ctx, w.name)
	}
	if err := w.stream.send(w.ctx, w.chunk); err != nil {
		w.Abort()
		w.err = err
	}
	w.chunk = w.chunk[:0]
}

func (w *writer) Commit() (packstore.Location, error) {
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
	var err error
	if w.stream != nil {
		at.Nodes, err = w.stream.commit(w.ctx, w.size)
	} else {
		at.Nodes, err = w.client.put(w.ctx, w.name, w.chunk)
	}
	commitSeconds.Observe(time.Since(start).Seconds())
	w.err = errFinished
	if err != nil {
		return packstore.Location{}, err
	}
	return at, nil
}

func (w *writer) Abort() {
	if w.err == nil && w.stream != nil {
		w.stream.cancel()
	}
	w.err = errFinished
}

// put writes a small pack with one call to each node.
func (c *Client) put(ctx context.Context, name packstore.Name, data []byte) ([]cluster.NodeID, error) {
	req := packstore.Seal(request(name, uint64(len(data))), name, 0, data)
	cost := int64(len(req) + putOverheadBytes)
	r := replication{client: c, layout: c.currentLayout(), hedgeAfter: putHedgeAfter}
	r.send = func(node cluster.Node) error {
		backlog := &c.load(node.ID).backlog
		defer backlog.Add(-cost)
		if backlog.Add(cost) > maxBacklogBytes {
			return blame(node, errBacklog)
		}
		_, err := c.call(context.Background(), node, methodPut, req)
		return err
	}
	return r.run(ctx, c.extend(r.layout, nil, r.layout.state.Replicas))
}
