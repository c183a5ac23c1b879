package maintain

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
)

// logWork is what a pass over the pins found to do for the ref log.
type logWork struct {
	state *cluster.State
	// logTails wait to be archived, and expiring are the archives that have entries past their retention.
	logTails, expiring findings[*refdb.Record]
}

func newLogWork(state *cluster.State) *logWork {
	return &logWork{state: state}
}

// take reports whether a pin is part of the ref log, and notes what it needs.
func (work *logWork) take(r *refdb.Record) bool {
	switch repo := work.state.RepoByID(r.Key.Repo); {
	case r.Kind != refdb.LogTail && r.Kind != refdb.Archive:
		return false
	case repo == nil: // This node has yet to hear of it.
	case r.Kind == refdb.LogTail:
		work.logTails.add(r)
	case reflog.Expiring(repo, r):
		work.expiring.add(r)
	}
	return true
}

// tendLogs expires archives and fills them, and returns how many log tails it archived.
func (w *Worker) tendLogs(ctx context.Context, work *logWork) int {
	each(ctx, "archive", work.expiring.items, func(ctx context.Context, r *refdb.Record) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return reflog.Expire(ctx, w.ObjectDB.RefDB, work.state.RepoByID(r.Key.Repo), work.state.Revision, r)
	})
	type archive struct {
		repo cluster.RepoID
		slot cluster.Slot
	}
	byArchive := map[archive][]*refdb.Record{}
	for _, r := range work.logTails.items {
		key := archive{r.Key.Repo, r.Key.Slot()}
		byArchive[key] = append(byArchive[key], r)
	}
	var archived atomic.Int64
	// One timeout covers them all, so that a hung pack node does not delay the expiry of pins. The next pass goes on.
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	each(ctx, "archive", slices.Collect(maps.Values(byArchive)), func(ctx context.Context, logTails []*refdb.Record) error {
		slices.SortFunc(logTails, func(a, b *refdb.Record) int { return a.Time.Compare(b.Time) })
		for batch := range slices.Chunk(logTails, refdb.MaxArchived) {
			if err := reflog.Archive(ctx, w.ObjectDB, work.state.RepoByID(batch[0].Key.Repo), batch); err != nil {
				return err
			}
			archived.Add(int64(len(batch)))
		}
		return nil
	})
	return int(archived.Load())
}
