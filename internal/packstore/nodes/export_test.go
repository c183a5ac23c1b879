package nodes

import (
	"context"
	"time"
)

// Fill stops the Disk's chores, and has it believe that it is nearly full.
func (d *Disk) Fill() {
	d.stop()
	d.chores.Wait()
	d.full.Store(true)
}

func (d *Disk) Scrub(ctx context.Context) error { return d.scrub(ctx, unpaced()) }

var FormatLine = formatLine

func (d *Disk) SweepUploads(idle time.Duration) { d.sweepUploads(idle) }
