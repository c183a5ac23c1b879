package catalog

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/support/timeouts"
)

// catchUpSpacing is the least time from the start of one shared Sync to that of the next (I7).
const catchUpSpacing = 10 * time.Millisecond

// CatchUp is a Sync that any client may cause, since all who wait share one call. It comes before an answer that rests on
// this node's copy alone, such as that a token is unknown: a change does not wait for a node that is paused or cut off.
func (c *Catalog) CatchUp(ctx context.Context) error {
	_, err := c.catchUps.NextAfter(catchUpSpacing, func() (any, error) { return nil, c.Sync(context.Background()) }).Wait(ctx)
	if err != nil && ctx.Err() != nil {
		return ErrUnavailable
	}
	return err
}

// IsAway reports whether the group has been silent for longer than a change would wait, and does not answer now either.
// It is for a change that can be put off, and makes no call unless the first holds.
func (c *Catalog) IsAway(ctx context.Context) bool {
	if c.agent == nil {
		return false
	}
	if began := c.agent.follower.polling.Load(); began == nil || time.Since(*began) < pollPeriod+timeouts.CatalogChange {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.Probe)
	defer cancel()
	return c.CatchUp(ctx) != nil
}
