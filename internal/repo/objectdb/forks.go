package objectdb

import (
	"fmt"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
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
