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

func TestASecondSweepReadsNoShortLineAndStillFindsWhatTheyHold(t *testing.T) {
	w := newWorld(t, 0)
	base := w.edit(trunk, "README", 0)
	var buried []object.ID
	for i := range 40 {
		ref := fmt.Sprint("refs/heads/b", i)
		buried = append(buried, w.commit(ref, pushtest.Files{"file": ref}, base))
		if w.edit(ref, "file", i); i%2 == 0 {
			w.push(ref, object.ID{})
		}
	}
	w.reconnect(w.Packs, hint.NewMemory())
	want := func(id object.ID) (reads int, err error) {
		before := w.Packs.Counts().Reads
		_, err = w.ask(&protocol.FetchRequest{Wants: []object.ID{id}, Done: true})
		return w.Packs.Counts().Reads - before, err
	}
	first, _ := want(object.ID{1})
	if again, err := want(object.ID{2}); err == nil || first < 80 || again > 2 {
		t.Errorf("two searches for nothing made %d and %d reads, and the second ended with %v", first, again, err)
	}
	buried = append(buried, w.edit("refs/heads/b1", "file", "after the outline was made"))
	w.edit("refs/heads/b1", "file", "so that it is no tip")
	for i, id := range buried {
		if _, err := want(id); err != nil {
			t.Errorf("commit %d: %v", i, err)
		}
	}
}
