package catalog

import (
	"context"
	"log/slog"
	"time"

	"coppice.dev/coppice/internal/support/wait"
)

// migrate brings the cluster to the format that it is due to be in.
func (c *controller) migrate(ctx context.Context) {
	for pause := time.Duration(0); wait.For(ctx, pause); pause = controlEvery {
		state := c.State()
		if state.ID == "" || !state.Version.Moving() {
			continue
		}
		if err := c.storage.Migrate(ctx, state.Version.Required()); err != nil && ctx.Err() == nil {
			slog.Warn("the migration will be tried again", "error", err)
		}
	}
}
