package objectdb

import (
	"cmp"
	"context"
	"errors"
	"sort"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
)

// A recovery may lose what a line on another shard has borrowed. That line is then severed, from the first root that
// needs any of it. The roots before are sound, and other refs may rest on them for good. The rest count for nothing:
// no push finds them, or the same commits could never be stored again, and no mend waits for them.

// Unsevered returns the line with its severed roots hidden. That is l itself unless part of a base is lost.
func (l *Line) Unsevered(ctx context.Context) (*Line, error) {
	if !l.lacks(ctx, l.Needs()) {
		return l, nil
	}
	var sound line.Frontier
	var failure error
	sort.Search(int(l.Visible()), func(i int) bool { // Needs only grow along a line.
		at := line.Position(i + 1)
		for at <= l.Visible() && l.Packs[l.PackAt(at)].Lost {
			at = l.Packs[l.PackAt(at)].Last + 1
		}
		if at > l.Visible() {
			return true
		}
		root, err := l.Root(ctx, at)
		if err != nil || l.lacks(ctx, root.Needs) {
			failure = cmp.Or(failure, err)
			return true
		}
		sound = root.Needs
		return false
	})
	return l.reader.OpenPending(l.Hide(sound)), failure
}

// lacks reports whether a recovery has lost some of a frontier over the line's bases. Any other failure is left for
// whoever reads them.
func (l *Line) lacks(ctx context.Context, f line.Frontier) bool {
	if !l.reader.RefDB.Ended(l.Line) {
		return false
	}
	_, err := l.Within(ctx, f)
	return errors.Is(err, refdb.ErrNoLine)
}
