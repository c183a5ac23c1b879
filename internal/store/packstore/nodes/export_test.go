package nodes

import (
	"context"
	"time"
)

func (d *Disk) StopChores() {
	d.stop()
	d.chores.Wait()
}

func (d *Disk) Reclaim(ctx context.Context) error { return d.reclaim(ctx) }

// Fill stops the Disk's chores, and has it believe that it is nearly full.
func (d *Disk) Fill() {
	d.StopChores()
	d.full.Store(true)
}

func (d *Disk) Scrub(ctx context.Context) error { return d.scrub(ctx, unpaced()) }

var FormatLine = formatLine

func (d *Disk) SweepUploads(idle time.Duration) { d.sweepUploads(idle) }
