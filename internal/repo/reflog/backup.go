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

// Start returns the time of a log tail's first entry, or zero.
func Start(encoded []byte) (first time.Time) {
	if t, _ := decodeLogTail(encoded); len(t.entries) > 0 {
		first = t.entries[0].Time
	}
	return first
}

// Deletions visits each deletion that some rows tell of.
func Deletions(encoded []byte, visit func(ref string, at time.Time)) error {
	rows, err := decodeRows(encoded)
	for _, r := range rows {
		t, _ := decodeLogTail(r.logTail) // A reader of that ref will report a bad one.
		if n := len(t.entries); n > 0 && t.entries[n-1].New.IsZero() {
			visit(r.ref, t.entries[n-1].Time)
		}
	}
	return err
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
		if kept != 0 || r.ref == gapName {
			to = r.appendTo(to)
		}
	}
	return to, err
}

// BySlot sorts rows into the slots that their refs have in a repository. The refs of a gap may now be in any slot, so each gets the latest.
func BySlot(repo cluster.RepoID, encoded []byte) (map[cluster.Slot][]byte, error) {
	rows, err := decodeRows(encoded)
	slots := map[cluster.Slot][]byte{}
	var gap time.Time
	for _, r := range rows {
		if r.ref == gapName {
			gap = later(gap, Start(r.logTail))
			continue
		}
		slot := refstore.Key{Repo: repo, Name: r.ref}.Slot()
		slots[slot] = r.appendTo(slots[slot])
	}
	for slot := cluster.Slot(0); slot < cluster.Slots && !gap.IsZero(); slot++ {
		slots[slot] = gapRow(gap).appendTo(slots[slot])
	}
	return slots, err
}

// Restore adds rows to a slot's archive. revision is that of the catalog that repo came from.
func Restore(ctx context.Context, store *objectdb.Store, repo *cluster.Repo, revision int64, slot cluster.Slot, rows []byte) error {
	return archiveRows(ctx, store, repo, slot, rows, clock.Now(), refdb.Archiving{Policy: revision})
}
