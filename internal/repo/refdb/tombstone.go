package refdb

import (
	"context"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/refstore"
)

// A ref's absence can recur, so a creation that was paused could undo a later creation and deletion. Each deletion therefore leaves
// a tombstone, under a key that depends on the ref's name alone, and each creation expects that as it last saw it, and removes it.
// One that meets a tombstone asks its Permit again, and so learns if its client has left. A ticket's holder cannot, and gives up.
//
// A tombstone is an AbortedLine of no line. So it goes after the grace period, once the watermark stops such a creation instead.

func tombstoneKey(ref refstore.Key) refstore.Key { return pinKey(ref.Repo, ref.Name, line.ID{}) }

// IsTombstone reports whether a pin's Time is that of its ref's last deletion. A purge leaves it so.
func (r *Record) IsTombstone() bool {
	return r.Kind == AbortedLine && r.Key == pinKey(r.Key.Repo, r.Ref(), line.ID{})
}

// stepsOnTombstone returns what a creation or a deletion does to it. The queue never uses one of its own names twice.
func (db *DB) stepsOnTombstone(tombstone, current *Record, u Update, now time.Time) []refstore.Step {
	switch {
	case cluster.MadeByQueue(current.Key.Name):
	case u.Tip.IsZero() && current.Exists():
		laid := Record{Key: tombstone.Key, Version: tombstone.Version, Kind: AbortedLine, Time: now, Born: db.epoch()}
		return []refstore.Step{laid.put()}
	case !current.Exists():
		return []refstore.Step{{Key: tombstone.Key, Expect: tombstone.Version, Delete: tombstone.Kind != Absent}}
	}
	return nil
}

// purgeSuffix follows a ref's name in the note that it was purged. That is a KindOutcome, which backups have, and never expires.
const purgeSuffix = "\x00p"

func purgeKey(repo cluster.RepoID, ref string) refstore.Key {
	return refstore.Key{Kind: refstore.KindOutcome, Repo: repo, Name: ref + purgeSuffix}
}

// IsOfPurge reports whether a record is such a note.
func (r *Record) IsOfPurge() bool {
	return r.Key.Kind == refstore.KindOutcome && strings.HasSuffix(r.Key.Name, purgeSuffix)
}

// NotePurge remembers that a ref was purged.
func (db *DB) NotePurge(ctx context.Context, permit Permit, repo cluster.RepoID, ref string) error {
	note := Record{Key: purgeKey(repo, ref), Kind: Note, Time: clock.Now(), Body: []byte("{}")}
	_, err := db.SwapNotes(ctx, permit, note.put())
	if isConflict(err) {
		return nil // It has been purged before.
	}
	return err
}

// ReadPurges returns that note for each of some refs, which is Absent if the ref was never purged, or else an error.
func (db *DB) ReadPurges(ctx context.Context, repo cluster.RepoID, refs []string) ([]*Record, []error) {
	keys := make([]refstore.Key, len(refs))
	for i, ref := range refs {
		keys[i] = purgeKey(repo, ref)
	}
	return db.ReadEachNote(ctx, keys...)
}
