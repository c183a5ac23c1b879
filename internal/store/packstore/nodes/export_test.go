package nodes

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/admit"
)

func (d *Disk) StopTasks() {
	d.stop()
	d.tasks.Wait()
}

func (d *Disk) Reclaim(ctx context.Context) error {
	u, err := d.Usage()
	if err != nil {
		return err
	}
	if d.full.Load() {
		u.FreeBytes = 0
	}
	return d.reclaim(ctx, sparseAt(u, false))
}

func (d *Disk) Salvage(ctx context.Context) error { return d.salvage(ctx) }

// Fill stops the Disk's tasks, and has it believe that it is nearly full.
func (d *Disk) Fill() {
	d.StopTasks()
	d.full.Store(true)
}

// Promise has the Disk believe that so many bytes are on their way to it.
func (d *Disk) Promise(bytes int64) { d.unwritten.Add(bytes) }

func (d *Disk) Scrub(ctx context.Context) error { return d.scrub(ctx, unpaced()) }

var FormatLine = formatLine

func (d *Disk) ExpireUploads(idle time.Duration) { d.expireUploads(idle) }

// DelayReads has a node answer late when it is asked for blocks or packs, and count the bytes.
func DelayReads(calls *rpc.Server, disk *Disk, by time.Duration, sent *atomic.Int64) {
	s := server{disk: disk, pace: admit.NewRepairPace()}
	for method, serve := range map[rpc.Method]rpc.Handler{methodRead: decoded(s.read), methodGather: s.gather} {
		calls.Handle(method, func(ctx context.Context, body []byte) ([]byte, error) {
			reply, err := serve(ctx, body)
			sent.Add(int64(len(reply)))
			time.Sleep(by)
			return reply, err
		})
	}
}

// Link is a slow one, by which replies reach a node one after another.
type Link struct {
	BytesPerSecond int64
	// MostInFlight is the most bytes that had been asked for at a time and had yet to arrive, and Sent all that did.
	MostInFlight, Sent atomic.Int64

	mu       sync.Mutex
	inFlight int64
	freeAt   time.Time
}

// Carry has a node answer over the Link when it is asked for blocks or packs.
func (l *Link) Carry(calls *rpc.Server, disk *Disk) {
	s := server{disk: disk, pace: admit.NewRepairPace()}
	for method, serve := range map[rpc.Method]rpc.Handler{methodRead: decoded(s.read), methodGather: s.gather} {
		calls.Handle(method, func(ctx context.Context, body []byte) ([]byte, error) {
			reply, err := serve(ctx, body)
			l.send(int64(len(reply)))
			return reply, err
		})
	}
}

func (l *Link) send(bytes int64) {
	l.mu.Lock()
	l.inFlight += bytes
	l.MostInFlight.Store(max(l.MostInFlight.Load(), l.inFlight))
	wait := max(time.Until(l.freeAt), 0) + time.Duration(bytes)*time.Second/time.Duration(l.BytesPerSecond)
	l.freeAt = time.Now().Add(wait)
	l.mu.Unlock()

	time.Sleep(wait)
	l.Sent.Add(bytes)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.inFlight -= bytes
}

// HoldSecondChunk has a node take or give a pack's second chunk only after its third.
func HoldSecondChunk(calls *rpc.Server, node *Client) {
	s := node.own
	for method, serve := range map[rpc.Method]func(request) ([]byte, error){methodRead: s.read, methodAppend: s.append} {
		overtaken, overtake := context.WithCancel(context.Background())
		calls.Handle(method, func(ctx context.Context, body []byte) ([]byte, error) {
			return decoded(func(req request) ([]byte, error) {
				switch req.first {
				case chunkBlocks:
					select {
					case <-overtaken.Done():
					case <-ctx.Done():
						return nil, ctx.Err()
					}
				case 2 * chunkBlocks:
					defer overtake()
				}
				return serve(req)
			})(ctx, body)
		})
	}
}

func (d *Disk) ReclaimIfDue(ctx context.Context) error { return d.reclaimIfDue(ctx, false) }

func (d *Disk) Delete(names ...packstore.Name) error { return d.delete(names) }

// HoldPuts has a node store no small pack until ctx ends, and count those that it is sent.
func HoldPuts(ctx context.Context, calls *rpc.Server, node *Client, sent *atomic.Int64) {
	calls.Handle(methodPut, func(call context.Context, body []byte) ([]byte, error) {
		sent.Add(1)
		<-ctx.Done()
		return decoded(node.own.put)(call, body)
	})
}

// SetBacklog has a client take a node to be as far behind as one may be.
func SetBacklog(c *Client, id cluster.NodeID) { c.load(id).backlog.Store(maxBacklogBytes) }

// Backlog returns the bytes that a node is behind by.
func Backlog(c *Client, id cluster.NodeID) int64 { return c.load(id).backlog.Load() }
