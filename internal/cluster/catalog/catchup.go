package catalog

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"coppice.dev/coppice/internal/support/panics"
)

// catchUpSpacing is the least time from the start of one shared Sync to that of the next (I7).
const catchUpSpacing = 10 * time.Millisecond

// catchUps is the Syncs that the callers of CatchUp share.
type catchUps struct {
	// last is when the latest that succeeded began.
	last   atomic.Pointer[time.Time]
	flight singleflight.Group
}

// CatchUp is a Sync that any client may cause, since all who wait share one call. It comes before an answer that rests on
// this node's copy alone, such as that a token is unknown: a change does not wait for a node that is paused or cut off.
func (c *Catalog) CatchUp(ctx context.Context) error {
	for asked := time.Now(); ; {
		if last := c.catchUps.last.Load(); last != nil && !last.Before(asked) {
			return nil
		}
		select {
		case result := <-c.catchUps.flight.DoChan("", func() (any, error) { return nil, panics.Guard(c.syncForAll) }):
			if result.Err != nil {
				return result.Err
			}
		case <-ctx.Done():
			return ErrUnavailable
		}
	}
}

func (c *Catalog) syncForAll() error {
	if last := c.catchUps.last.Load(); last != nil {
		time.Sleep(catchUpSpacing - time.Since(*last))
	}
	began := time.Now()
	err := c.Sync(context.Background())
	if err == nil {
		c.catchUps.last.Store(&began)
	}
	return err
}
