package maintain

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
)

// fence advances the epoch, and raises the watermarks of packs, clocks and rows behind it.
type fence struct {
	*Worker
	// begun holds the epochs that the watermarks have yet to reach, oldest first.
	begun []beginning
}

type beginning struct {
	epoch cluster.Epoch
	at    time.Time
}

func (f *fence) advance(ctx context.Context) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	pace := f.pace()
	epoch, err := f.Catalog.AdvanceEpoch(ctx)
	if err != nil {
		return pace.tick(), err
	}
	f.begun = append(f.begun, beginning{epoch, time.Now()})

	// A pack with an earlier epoch than watermark was begun at least a watermarkLag ago. By now it is
	// published or pinned, or its writer has stalled.
	var watermark cluster.Epoch
	for len(f.begun) > 0 && time.Since(f.begun[0].at) >= pace.watermarkLag() {
		watermark, f.begun = f.begun[0].epoch, f.begun[1:]
	}
	// A writer whose notice is too old need only give another, so that watermark keeps close.
	return pace.tick(), f.Refs.Raise(ctx, refstore.Fence{Packs: watermark, Clock: watermark, Rows: epoch - 1})
}

// age is roughly how long ago an epoch was current.
func (w *Worker) age(epoch cluster.Epoch) time.Duration {
	const mostTicks = 1 << 20 // A recovery may leap by more than a Duration can hold.
	return time.Duration(min(max(w.Refs.Epoch(), epoch)-epoch, mostTicks)) * w.pace().tick()
}
