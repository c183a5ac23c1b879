package maintain

import (
	"context"
	"errors"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/snapshot"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/space"
)

const (
	snapshotters = 2
	// A snapshot rests for snapshotRests times as long as its renewal took, within minSnapshotRest and maxSnapshotRest.
	snapshotRests, maxSnapshotRest = 4, time.Minute
	// One that does not fit has taken the room that pushes need until it fails. So it rests far longer.
	unfittingRests, maxUnfittingRest = 60, time.Hour
)

var minSnapshotRest = limit.Of(5*time.Second, 200*time.Millisecond)

// snapshotTask keeps a snapshot of each long trunk, and of no other line. One that trunk has left stays for a little,
// since that of trunk's new line is mostly copied from it.
func (w *Worker) snapshotTask(r *refdb.Record) rewriteTask {
	l := r.Line
	switch {
	case !l.Shared():
		return rewriteTask{}
	case !w.isTrunk(r):
		return rewriteTask{snapshot: len(l.Snapshot.Layers) > 0 && clock.Since(r.Time) >= w.pace().grace/4}
	}
	stale := l.Snapshot.Tip != r.Tip || w.soundLayers(l) < len(l.Snapshot.Layers)
	return rewriteTask{snapshot: stale && l.IsLong() && l.FirstLost() == nil}
}

func (w *Worker) isTrunk(r *refdb.Record) bool {
	repo := w.repo(r.Key.Repo)
	return r.Exists() && repo.Served() && repo.Trunk == r.Ref()
}

// soundLayers counts those below the first that has most of its copies on nodes which are dead or leaving. A layer is not
// repaired, but made again.
func (w *Worker) soundLayers(l *line.Line) int {
	nodes := w.Catalog.State().Nodes
	departs := func(id cluster.NodeID) bool {
		n, known := nodes[id]
		return !known || n.Dead || n.Leaving
	}
	for i, at := range l.Snapshot.Layers {
		for part := range at.Parts {
			staying := slices.DeleteFunc(slices.Clone(part.Nodes), departs)
			if 2*len(staying) < len(part.Nodes) {
				return i
			}
		}
	}
	return len(l.Snapshot.Layers)
}

// tendSnapshot renews or drops a line's snapshot, unless that is resting. The line is looked at again after the rest.
func (w *Worker) tendSnapshot(ctx context.Context, r *refdb.Record) {
	key, began := lineKey{r.Key.Repo, r.Line.Name}, time.Now()
	if _, rested := w.resting.TryLock(key); !rested {
		return
	}
	var err error
	defer func() {
		time.AfterFunc(snapshotRest(time.Since(began), err), func() {
			w.resting.Unlock(key)
			w.snapshots.add(key)
		})
	}()
	if layers := r.Line.Snapshot.Layers; w.isTrunk(r) {
		err = w.ObjectDB.RenewSnapshot(ctx, w.repo(key.repo), r, min(snapshot.Keep(layers), w.soundLayers(r.Line)), w.ScratchDir)
	} else if len(layers) > 0 {
		_, err = w.ObjectDB.RefDB.DropLayer(ctx, key.Name, layers[0].Name)
	}
	noteOf(ctx, w.snapshots.name, key.Ref, err)
}

func snapshotRest(took time.Duration, err error) time.Duration {
	rest := min(snapshotRests*took, maxSnapshotRest)
	if errors.Is(err, packstore.ErrFull) || errors.Is(err, space.ErrFull) {
		rest = min(unfittingRests*took, maxUnfittingRest)
	}
	return max(rest, minSnapshotRest)
}
