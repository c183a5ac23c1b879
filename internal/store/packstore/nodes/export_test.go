package nodes

import (
	"context"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
)

func (d *Disk) StopTasks() {
	d.stop()
	d.tasks.Wait()
}

func (d *Disk) Reclaim(ctx context.Context) error { return d.reclaim(ctx) }

func (d *Disk) Salvage(ctx context.Context) error { return d.salvage(ctx) }

// Fill stops the Disk's tasks, and has it believe that it is nearly full.
func (d *Disk) Fill() {
	d.StopTasks()
	d.full.Store(true)
}

func (d *Disk) Scrub(ctx context.Context) error { return d.scrub(ctx, unpaced()) }

var FormatLine = formatLine

func (d *Disk) ExpireUploads(idle time.Duration) { d.expireUploads(idle) }

// DelayReads has a node answer late when it is asked for blocks or packs, and count the bytes.
func DelayReads(calls *rpc.Server, disk *Disk, by time.Duration, sent *atomic.Int64) {
	s := server{disk: disk}
	for method, serve := range map[rpc.Method]rpc.Handler{methodRead: decoded(s.read), methodGather: s.gather} {
		calls.Handle(method, func(ctx context.Context, body []byte) ([]byte, error) {
			reply, err := serve(ctx, body)
			sent.Add(int64(len(reply)))
			time.Sleep(by)
			return reply, err
		})
	}
}
