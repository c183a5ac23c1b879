package catalog

import (
	"context"
	"fmt"
	"log/slog"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/wait"
)

// restoreMarkers has every repository's markers made again after each recovery of a shard, and its clashing refs parted.
func (c *controller) restoreMarkers(ctx context.Context) {
	restored := map[cluster.RepoID]cluster.Epoch{}
	for wait.For(ctx, controlEvery) {
		state := c.State()
		if state.MarkersRestored >= state.Recovered {
			continue
		}
		err := c.restoreRepos(ctx, state, restored)
		if err == nil {
			err = c.Update(ctx, func(s *cluster.State) error {
				s.MarkersRestored = max(s.MarkersRestored, state.Recovered)
				return nil
			})
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot restore the markers of directories yet", "error", err)
		}
	}
}

// restoreRepos goes on past a repository that fails. It notes in restored the recovery for which each is done, so that
// the others are not scanned again while one waits.
func (c *controller) restoreRepos(ctx context.Context, state *cluster.State, restored map[cluster.RepoID]cluster.Epoch) (failure error) {
	for _, repo := range state.Repos {
		if restored[repo.ID] == state.Recovered {
			continue
		}
		err := c.storage.RestoreMarkers(ctx, repo.ID)
		if err == nil && c.storage.PartClashes != nil {
			err = c.storage.PartClashes(ctx, c, repo)
		}
		if err == nil {
			restored[repo.ID] = state.Recovered
		} else {
			failure = fmt.Errorf("%s: %w", repo.Name, err)
		}
	}
	return failure
}
