// Package reflog is the ref log: who updated each ref, when, and from what.
//
// An update is logged by the swap that makes it, in the log tail that the ref's record carries. So logging
// costs no message, and an update is in the log exactly if it was applied, whatever became of the gateway (I3).
// A record has no room for a long log, so an entry travels. Each step is one transaction within one slot:
//
//	the ref's record  --a later update-->  a LogTail pin  --a worker-->  the slot's archive  --retention-->  gone
//
// So an entry is always in a record, or in a pack that a record names, and is as safe as a push.
package reflog

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
)

// Entry is one update of a ref.
type Entry struct {
	// Time rises with each update, whatever the clocks say.
	Time time.Time
	// Old is zero if the ref was created, and New if it was deleted.
	Old, New object.ID
	Forced   bool
	Pusher   string
}

// Read returns at most limit of a ref's updates from before a time, latest first. It looks where entries
// are in the order that they travel, and so misses none that is on its way. If they reach back to a part of the log that was given up,
// it returns those that are left, with a GapError.
func Read(
	ctx context.Context, store *objectdb.Store, repo *cluster.Repo, ref string, before time.Time, limit int,
) ([]Entry, error) {
	if !kept(repo) {
		return nil, nil
	}
	found := &selection{after: clock.Earliest().Add(-repo.LogRetention), before: before, limit: limit}
	found.incarnations = map[int64][]Entry{}
	record, err := store.RefDB.Read(ctx, repo.ID, ref)
	if err == nil {
		found.present, err = found.add(record.LogTail)
	}
	if err != nil {
		return nil, err
	}
	for pin, err := range store.RefDB.Pins(ctx, repo.ID, ref) {
		if err == nil {
			_, err = found.add(pin.LogTail)
		}
		if err != nil {
			return nil, err
		}
	}
	archive, err := store.RefDB.Archive(ctx, repo.ID, record.Key.Slot())
	if err == nil {
		err = found.addArchive(ctx, store, archive, ref)
	}
	if err != nil {
		return nil, err
	}
	if !found.gap.IsZero() && found.wants(found.gap) {
		err = &GapError{found.gap}
	}
	return found.latest(), err
}
