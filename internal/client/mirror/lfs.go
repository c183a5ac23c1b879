package mirror

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/client/lfscopy"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

type direction func(lfscopy.Relay, context.Context, []lfs.Pointer) (missing []lfs.Pointer, _ error)

// copyLFS gives one side the files in Git LFS that some updates add to its refs. It comes before the updates are made, so
// no one sees a pointer without its file, and a round that fails leaves the files for the next to find.
func (r *round) copyLFS(ctx context.Context, carry direction, updates []protocol.Update, refs map[string]object.ID) error {
	if r.SkipLFS || len(updates) == 0 {
		return nil
	}
	var tips []object.ID
	for _, u := range updates {
		tips = append(tips, u.New)
	}
	files, err := r.cache.Pointers(ctx, tips, slices.Collect(maps.Values(refs)))
	if err != nil {
		return err
	}
	relay := lfscopy.Relay{Here: r.target, URL: r.remote.url, Env: r.remote.env(), Dir: r.Dir, Progress: r.progress}
	missing, err := carry(relay, ctx, files)
	if err != nil {
		return fmt.Errorf("the files in Git LFS cannot be copied, and --skip-lfs would go on without them: %w", err)
	}
	r.report.MissingLFS = append(r.report.MissingLFS, missing...)
	return nil
}
