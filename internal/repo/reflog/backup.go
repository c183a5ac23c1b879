package reflog

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// A backup holds the log as rows, each a ref and one of its log tails, in no order. A row may be there twice, since
// readers drop repeated entries. Rows say nothing of slots, which differ from one repository to the next.

// Rows returns the rows that a pin itself carries. An archive has more in its packs: see ReadRows.
func Rows(pin *refdb.Record) []byte {
	if pin.Kind == refdb.LogTail {
		return Row(pin.Ref(), pin.LogTail)
	}
	return pin.LogTail
}

// Row returns a ref's log tail as a row.
func Row(ref string, logTail []byte) []byte { return row{ref, logTail}.appendTo(nil) }

// Continues returns the time of a log tail's first entry, if earlier entries of the same incarnation are elsewhere.
func Continues(encoded []byte) (from time.Time, ok bool) {
	t, _ := decodeLogTail(encoded)
	if len(t.entries) == 0 || t.entries[0].Old.IsZero() {
		return time.Time{}, false
	}
	return t.entries[0].Time, true
}

// Until returns rows, less each ref's entries from its end on.
func Until(encoded []byte, end func(ref string) time.Time) (to []byte, _ error) {
	rows, err := decodeRows(encoded)
	for _, r := range rows {
		t, _ := decodeLogTail(r.logTail) // A reader of that ref will report a bad one.
		until := end(r.ref)
		kept := slices.IndexFunc(t.entries, func(e Entry) bool { return !e.Time.Before(until) })
		if kept > 0 {
			r.logTail = logTail{t.born, t.entries[:kept]}.encode()
		}
		if kept != 0 {
			to = r.appendTo(to)
		}
	}
	return to, err
}

// BySlot sorts rows into the slots that their refs have in a repository.
func BySlot(repo cluster.RepoID, encoded []byte) (map[cluster.Slot][]byte, error) {
	rows, err := decodeRows(encoded)
	slots := map[cluster.Slot][]byte{}
	for _, r := range rows {
		slot := refstore.Key{Repo: repo, Name: r.ref}.Slot()
		slots[slot] = r.appendTo(slots[slot])
	}
	return slots, err
}

// Restore adds rows to a slot's archive. revision is that of the catalog that repo came from.
func Restore(ctx context.Context, store *objectdb.Store, repo *cluster.Repo, revision int64, slot cluster.Slot, rows []byte) error {
	return archiveRows(ctx, store, repo, slot, rows, clock.Now(), refdb.Archiving{Policy: revision})
}
