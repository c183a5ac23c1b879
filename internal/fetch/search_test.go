package fetch_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/hint"
	"coppice.dev/coppice/internal/packstore"
	"coppice.dev/coppice/internal/push/pushtest"
)

// bucketDown fails to read every pack but one, which stands for those that are cached.
type bucketDown struct {
	packstore.Store
	cached   packstore.Name
	failures atomic.Int64
}

func (b *bucketDown) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if at.Name == b.cached {
		return b.Store.ReadBlocks(ctx, at, first, count)
	}
	b.failures.Add(1)
	return nil, fmt.Errorf("%w: %w", packstore.ErrUnavailable, packstore.ErrBucket)
}

func TestASearchByIDSweepsNoLinesWhileTheBucketIsDown(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	var tips []object.ID
	for i := range 100 {
		tips = append(tips, w.commit(fmt.Sprint("refs/heads/b", i), pushtest.Files{"file": fmt.Sprint(i)}, base))
	}
	w.edit("refs/heads/b0", "file", "so that the commit wanted is no tip")
	for name, hints := range map[string]hint.Store{"with hints": w.Hints, "without": hint.NewMemory()} {
		bucket := &bucketDown{Store: w.Packs, cached: w.Record(trunk).Line.Packs[0].Name}
		w.reconnect(bucket, hints)
		_, err := w.ask(&protocol.FetchRequest{Wants: tips[:1], Done: true})
		if err == nil || bucket.failures.Load() != 1 {
			t.Errorf("%s: after %d failed reads the client got %v", name, bucket.failures.Load(), err)
		}
	}
}
