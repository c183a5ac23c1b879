package maintain

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore"
)

const (
	// copyTimeout is how long past its grace a pin waits for a copy that names its packs to be renewed.
	copyTimeout = 5 * time.Minute
	// A swap that takes longer than longestUsualSwap may have its copy lose to a renewal of the record before it, until
	// the next renewal.
	longestUsualSwap = time.Second
)

// spareCopies renews the copies of shared lines that are older than some pins, and returns the pins
// that may now be removed. A copy is all there is while its line's shard is down, and a compaction does not
// always replace it: the compactor's index entry may be lost, or lose to one that a fast clock stamped.
func (w *Worker) spareCopies(ctx context.Context, pins []*refdb.Record) []*refdb.Record {
	repos := map[cluster.RepoID][]*refdb.Record{}
	for _, r := range pins {
		if r.Kind == refdb.ReplacedPacks {
			repos[r.Key.Repo] = append(repos[r.Key.Repo], r)
		}
	}
	spared := each(ctx, "index", slices.Collect(maps.Keys(repos)), func(ctx context.Context, repo cluster.RepoID) error {
		return w.renewCopiesOf(ctx, repo, repos[repo])
	})
	if spared == len(repos) {
		return pins
	}
	return slices.DeleteFunc(pins, func(r *refdb.Record) bool {
		return r.Kind == refdb.ReplacedPacks && clock.Since(r.Time) < w.pace().grace+copyTimeout
	})
}

// renewCopiesOf renews those of a repository's copies that some pins show to be out of date.
func (w *Worker) renewCopiesOf(ctx context.Context, repo cluster.RepoID, pins []*refdb.Record) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	copies, err := w.ObjectDB.RefDB.SharedLines(ctx, repo)
	var stale []lineKey
	for _, r := range copies {
		if slices.ContainsFunc(pins, func(pin *refdb.Record) bool { return outdates(pin, r) }) {
			stale = append(stale, lineKey{repo, r.Line.Name})
		}
	}
	if !w.renewCopies(ctx, stale, true) {
		return errors.New("replaced packs are kept while a copy that names them cannot be renewed")
	}
	return err
}

// outdates reports whether a copy names a pin's packs, or may yet lose to one that does, from a writer that is paused.
func outdates(pin, copied *refdb.Record) bool {
	if pin.Ref() != copied.Ref() {
		return false
	}
	pinned := func(k line.Pack) bool {
		return slices.ContainsFunc(pin.Packs, func(at packstore.Location) bool { return at.Name == k.Name })
	}
	return copied.Exists() && copied.Version < pin.Version || slices.ContainsFunc(copied.Line.Packs, pinned)
}

// renewCopies renews the index entries that let pushes borrow shared lines while their shards are down, and
// reports whether it renewed them all.
//
// Readers see only the latest few, so renewing must not change their order, except to put first trunk, and lines
// that are known to have changed since their copies were made. Each is stamped with a time well before its record was read,
// so it loses to the entry of any later change, which is stamped as its swap begins.
func (w *Worker) renewCopies(ctx context.Context, lines []lineKey, changed bool) bool {
	began, stamps, asked := clock.Now().Add(-longestUsualSwap), map[string]time.Time{}, map[index.Key]bool{}
	for _, key := range lines {
		set := index.Key{Kind: index.KindShared, Repo: key.repo}
		if asked[set] {
			continue
		}
		asked[set] = true
		brief, cancel := context.WithTimeout(ctx, callTimeout)
		copies, err := w.ObjectDB.Index.Get(brief, set, refdb.MaxSharedLines)
		cancel()
		if err != nil {
			note(ctx, "index", err)
			return false
		}
		for _, entry := range copies {
			stamps[entry.Member] = entry.Stamp.Add(time.Millisecond)
		}
	}
	return len(lines) == each(ctx, "index", lines, func(ctx context.Context, key lineKey) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		r, err := w.ObjectDB.RefDB.Line(ctx, key.repo, key.Name)
		if errors.Is(err, refdb.ErrNoLine) {
			return nil
		} else if err != nil {
			return err
		}
		entry, name := refdb.SharedEntry(r), refdb.SharedNameEntry(r)
		stamp, listed := stamps[entry.Member]
		if !listed {
			stamp = r.Time
		}
		repo := w.repo(key.repo)
		isTrunk := repo != nil && r.Exists() && r.Ref() == repo.Trunk
		if (isTrunk || changed) && stamp.Before(began) {
			stamp = began
		}
		entry.Stamp, name.Stamp = stamp, stamp
		return w.ObjectDB.Index.Put(ctx, entry, name)
	})
}
