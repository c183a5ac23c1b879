package nodes

import (
	"context"
	"time"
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
