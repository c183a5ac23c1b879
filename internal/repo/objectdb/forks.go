package objectdb

import (
	"context"
	"fmt"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
)

// A record names its bases, and nothing in the ref store names a line's borrowers. So the index notes each borrower under
// its *fork*, which is the place where it leaves the base.

// ForkPositions is how many positions of a base share one set of notes.
const ForkPositions = 1024

// ForkKey names the set of the refs that leave a line near a position.
func ForkKey(repo cluster.RepoID, m line.Mark) index.Key {
	return index.Key{Kind: index.KindFork, Repo: repo, Name: fmt.Sprintf("%s %d", m.Line, m.Position/ForkPositions)}
}

// ForkEntry is the note that a ref borrows a line up to a position.
func ForkEntry(repo cluster.RepoID, m line.Mark, ref string, now time.Time) index.Entry {
	return index.Entry{Key: ForkKey(repo, m), Member: ref, Stamp: now}
}

// ForkEntries note a line's ref under each place where it leaves another line, unless it did so in an earlier record. So a
// request to deepen can tell whether any ref still reaches a commit there. Nearly every branch borrows trunk's line and trunk's
// bases, so only trunk notes those.
func (s *Store) ForkEntries(ctx context.Context, repo *cluster.Repo, l *line.Line, earlier *refdb.Record) (entries []index.Entry) {
	if l == nil {
		return nil
	}
	for _, base := range l.Bases {
		fork := line.Mark{Line: base.ID, Position: base.Position}
		if base.Ref == repo.Trunk || forksNear(earlier, fork) {
			continue
		}
		if trunk, err := s.RefDB.Trunk(ctx, repo); err != nil || l.Ref == repo.Trunk || !forksNear(trunk, fork) {
			entries = append(entries, ForkEntry(repo.ID, fork, l.Ref, clock.Now()))
		}
	}
	return entries
}

// SharingEntries note a ref under its own line, if that has become shared since an earlier record. A push shares a line that copies
// from a shared one, though nothing borrows it, and a shared line with no note at all is taken to have lost its notes.
func SharingEntries(repo cluster.RepoID, l *line.Line, earlier *refdb.Record) []index.Entry {
	if l == nil || !l.Shared() || earlier.Exists() && earlier.Line.ID == l.ID && earlier.Line.Shared() {
		return nil
	}
	return []index.Entry{ForkEntry(repo, line.Mark{Line: l.ID, Position: l.Len()}, l.Ref, clock.Now())}
}

// forksNear reports whether a ref leaves a line at a place that shares its notes with a mark.
func forksNear(r *refdb.Record, m line.Mark) bool {
	if !r.Exists() {
		return false
	}
	base, found := r.Line.Base(m.Line)
	return found && base.Position/ForkPositions == m.Position/ForkPositions
}
