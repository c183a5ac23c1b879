package refdb

import (
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/refstore"
)

// An operator's recovery may undo a shard's last writes, which other shards' records and every node's caches may
// rest on. So before the shard serves again, the catalog notes a new epoch as Recovered, and the watermarks of every
// slot rise to it. Any writer from then on knows of it, and goes by three rules:
//
//   - A copy of a record that was read before then is void.
//   - A line that was born before then has ended, so that a lost position never comes to name another root.
//   - Until the markers have been restored, the lack of one does not show that a name is free.

// Recovered is the epoch that began with the last recovery of a shard, or zero.
func (db *DB) Recovered() cluster.Epoch { return db.catalog.State().Recovered }

// void reports whether a recovery may have undone what a copy says.
func (db *DB) void(r *Record) bool { return r.Seen < db.Recovered() }

// Ended reports whether a recovery or a restore may have cut a line short. Such a line never grows again, and the next
// update of its ref begins a new one.
func (db *DB) Ended(l *line.Line) bool { return l.Born < max(db.Recovered(), 1) }

// checkUnmarked looks for a ref below a name that is about to be taken, if the name's marker may have been lost.
func (db *DB) checkUnmarked(ctx context.Context, marker *Record) error {
	if state := db.catalog.State(); state.MarkersRestored < state.Recovered {
		return db.CheckEmpty(ctx, marker)
	}
	return nil
}

// RestoreMarkers gives a marker to each directory of a repository's refs that has none. It does so even where a
// recovery has brought back a ref of the same name, for the time when that has been deleted.
func (db *DB) RestoreMarkers(ctx context.Context, repo cluster.RepoID) error {
	var done []refstore.Key // The refs of a directory come together, so these are the last ref's.
	for tip, err := range db.ScanTips(ctx, repo) {
		if err != nil {
			return err
		}
		keys := slices.Collect(directories(repo, tip.Ref))
		for _, key := range keys {
			if slices.Contains(done, key) {
				continue
			}
			records, errs := db.read(ctx, key)
			if err = errs[0]; err == nil && records[0].Kind != DirMarker {
				_, err = db.replace(ctx, Record{Key: key, Version: records[0].Version, Kind: DirMarker, Time: clock.Now()})
			}
			if err != nil {
				return fmt.Errorf("marking %s: %w", key.Name, err)
			}
		}
		done = keys
	}
	return nil
}
