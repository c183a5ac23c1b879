package maintain

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/wait"
)

func removal(entry index.Entry, stamp time.Time) index.Entry {
	return index.Entry{Key: entry.Key, Member: entry.Member, Stamp: stamp, Removed: true}
}

// uncachedReader is for reading what no request is likely to want next.
func (w *Worker) uncachedReader(repo *cluster.Repo) *objectdb.Reader {
	return w.ObjectDB.NewReaderThrough(repo, packstore.Uncached(w.ObjectDB.Packs))
}

// dropEntries removes the index entries that lead to lines which have been reclaimed.
func (w *Worker) dropEntries(ctx context.Context, removed []*refdb.Record) error {
	batch, now := index.Batch{Store: w.ObjectDB.Index}, clock.Now()
	lines := slices.DeleteFunc(slices.Clone(removed), func(r *refdb.Record) bool { return !r.Exists() && r.Kind != refdb.FormerLine })
	consistency := removalConsistency(lines)
	each(ctx, "index", lines, func(ctx context.Context, r *refdb.Record) (err error) {
		for i := 0; i < len(r.Line.Packs) && err == nil; i++ {
			err = w.ObjectDB.EachRoot(ctx, r.Line.Packs[i].Location, 0, func(root pack.Root) error {
				entry := removal(objectdb.RootEntry(r.Key.Repo, root.ID, r.Line.Name, now), now)
				entry.Consistency = consistency
				return batch.Add(ctx, entry)
			})
		}
		return err
	})
	return batch.Flush(ctx)
}

// removalConsistency lets a few removals ride with other calls, since an entry that is left only costs space. A worker waits for
// many, so that it does not outrun the nodes.
func removalConsistency(lines []*refdb.Record) index.Consistency {
	roots := 0
	for _, r := range lines {
		roots += int(r.Line.Len())
	}
	if roots > index.EntriesPerPut {
		return index.Quorum
	}
	return index.Async
}

// refillEvery is how often the cluster's owner looks for gaps in the index. Nodes open them some time after they start.
const refillEvery = 10 * time.Second

// refillIndex begins to derive a lost index again before a request has to wait for that.
func (w *Worker) refillIndex(ctx context.Context) {
	for pause := electionEvery; wait.For(ctx, pause); pause = refillEvery {
		note(ctx, "refill_index", w.ObjectDB.ReindexIfLost(ctx))
	}
}
