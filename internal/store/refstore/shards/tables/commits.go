package tables

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// The ids of a line's roots are in its packs, which may be slow or impossible to read. So Update only queues the line, in the batch
// that moves the cursor, and Read later takes it off the queue, in the batch that files its last root.
//
// The invariant is that every line which the entries held at the cursor either has all its roots in the table, or is queued.
// So what Find returns, with the lines in the queue, is all that can hold an id.
//
// An id takes as many bytes as it has. Those of one repository all have the same length.

const (
	repoBytes, lineIDBytes, positionBytes, stepBytes = 4, len(refstore.LineID{}), 4, 8
	lineKeyBytes                                     = repoBytes + lineIDBytes
	// readBatchBytes ends a batch, since a line may have millions of roots (I7).
	readBatchBytes = 256 << 10
)

func keyOfRepo(repo cluster.RepoID) []byte { return binary.BigEndian.AppendUint32(nil, uint32(repo)) }

func keyOfLine(repo cluster.RepoID, id refstore.LineID) []byte {
	return append(keyOfRepo(repo), id[:]...)
}

func keyOfStep(step uint64) []byte { return binary.BigEndian.AppendUint64(nil, step) }

func keyOfPosition(position uint32) []byte { return binary.BigEndian.AppendUint32(nil, position) }

// enqueue queues the line of a row, if it is a holder's.
func (db *DB) enqueue(b batch, row string, stillHolds bool) {
	if row[0] != holderRow {
		return
	}
	line, holder := []byte(row[1:1+lineKeyBytes]), []byte(row[1+lineKeyBytes:])
	key, _ := proto.DecodeKey(holder)
	ref, _, _ := strings.Cut(key.Name, "\x00")
	b.set(rowOf(queueRow, keyOfStep(db.Cursor.Step+1), line), []byte(ref))
	if stillHolds {
		db.holders.put(line, key, len(key.Name))
	} else {
		db.holders.take(line)
	}
}

// Queued is a line whose entry was changed by some step of the cursor.
type Queued struct {
	Step uint64
	Repo cluster.RepoID
	refstore.Line
}

func (q Queued) lineKey() []byte { return keyOfLine(q.Repo, q.ID) }

// Queue yields the queue, oldest first, from the place after one that it yielded earlier. A line may be in it several times.
func (v *View) Queue(after *Queued) iter.Seq[Queued] {
	return func(yield func(Queued) bool) {
		start := keyOfStep(v.queueFrom)
		if after != nil {
			start = append(append(keyOfStep(after.Step), after.lineKey()...), 0)
		}
		for row, ref := range v.scan(queueRow, start, nil) {
			q := Queued{Step: binary.BigEndian.Uint64(row), Repo: cluster.RepoID(binary.BigEndian.Uint32(row[stepBytes:]))}
			q.Ref, q.ID = string(ref), refstore.LineID(row[stepBytes+repoBytes:])
			if !yield(q) {
				return
			}
		}
	}
}

// Oldest returns the first step that has a line in the queue, or else the next that will be taken.
func (v *View) Oldest() uint64 {
	oldest := v.Cursor.Step + 1
	for q := range v.Queue(nil) {
		oldest = q.Step
		break
	}
	if v.failure == nil {
		v.db.queueFrom.Store(oldest)
	}
	return oldest
}

// Holder returns the entry that holds a queued line, or nil if none does. It is given the shard's entries as of the View's cursor.
func (v *View) Holder(q Queued, entry func(refstore.Key) (refstore.Entry, error)) (*refstore.Entry, error) {
	if key, ok := v.db.holders.take(q.lineKey()); ok {
		e, err := entry(key)
		if id, _, held := v.db.schema.Roots.LineOf(e); err == nil && held && id == q.ID { // The View may be older than that.
			return &e, nil
		}
	}
	for row := range v.scan(holderRow, nil, q.lineKey()) {
		key, _ := proto.DecodeKey(row[lineKeyBytes:])
		e, err := entry(key)
		return &e, err
	}
	return nil, nil
}

// Read files the roots of a queued line that are new, removes those that are gone, and gives up some of its places in
// the queue, or all but the first if it fails. The holder is as of a View that had those, and nil if there was none.
// Calls for one line must take turns, in the order of their Views.
func (db *DB) Read(ctx context.Context, places []Queued, holder *refstore.Entry) error {
	q := places[0]
	b := batch{db.pebble.NewBatch()}
	defer b.Close()
	var last uint32
	if holder != nil {
		_, last, _ = db.schema.Roots.LineOf(*holder)
	}
	through, err := db.cutBack(b, q, last)
	if err != nil {
		return err
	}
	progress, highest := rowOf(throughRow, q.lineKey()), through
	if holder == nil {
		b.remove(progress)
	} else {
		from := through
		through, err = db.schema.Roots.ReadRoots(ctx, *holder, from, func(root refstore.Root) error {
			highest = max(highest, root.Position)
			db.file(b, q, root)
			return db.commitIfLarge(b, q, from)
		})
		b.set(progress, keyOfPosition(through))
	}
	if err != nil {
		places = places[1:]
	}
	for _, place := range places {
		b.remove(rowOf(queueRow, keyOfStep(place.Step), q.lineKey()))
	}
	err = cmp.Or(db.commit(b), err)
	if isWhole := err == nil && holder != nil && highest <= through; isWhole {
		db.whollyRead.put(q.lineKey(), through, 0)
	}
	return err
}

// cutBack returns how far a line has been read, up to its last position, and removes the roots that follow.
func (db *DB) cutBack(b batch, q Queued, last uint32) (through uint32, _ error) {
	if through, ok := db.whollyRead.take(q.lineKey()); ok && through <= last {
		return through, nil
	}
	stored, err := db.get(rowOf(throughRow, q.lineKey()))
	if stored == nil {
		return 0, err
	}
	through = min(binary.BigEndian.Uint32(stored), last)
	return through, db.forget(b, q, through)
}

func (q Queued) rowsOf(root refstore.Root) (rows [][]byte) {
	repo, position := keyOfRepo(q.Repo), keyOfPosition(root.Position)
	rows = append(rows, rowOf(rootRow, repo, root.ID, q.ID[:], position))
	if len(root.Tree) > 0 {
		rows = append(rows, rowOf(treeRow, repo, root.Tree, q.ID[:], position))
	}
	return rows
}

func (db *DB) file(b batch, q Queued, root refstore.Root) {
	for _, row := range q.rowsOf(root) {
		b.set(row, []byte(q.Ref))
	}
	b.set(rowOf(placeRow, q.lineKey(), keyOfPosition(root.Position)), rowOf(byte(len(root.ID)), root.ID, root.Tree))
}

// forget removes the roots of a line that follow a position.
func (db *DB) forget(b batch, q Queued, after uint32) (err error) {
	v := db.view()
	for place, ids := range v.scan(placeRow, append(q.lineKey(), keyOfPosition(after+1)...), q.lineKey()) {
		root := refstore.Root{Position: binary.BigEndian.Uint32(place[lineKeyBytes:]), ID: ids[1 : 1+ids[0]], Tree: ids[1+ids[0]:]}
		for _, row := range append(q.rowsOf(root), rowOf(placeRow, place)) {
			b.remove(row)
		}
		if err = db.commitIfLarge(b, q, after); err != nil {
			break
		}
	}
	return cmp.Or(v.Close(), err)
}

// commitIfLarge ends a batch in the middle of a line, whose rows are right up to some position.
func (db *DB) commitIfLarge(b batch, q Queued, through uint32) error {
	if b.Len() < readBatchBytes {
		return nil
	}
	b.set(rowOf(throughRow, q.lineKey()), keyOfPosition(through))
	return db.commit(b)
}

// Find returns at most so many matches of one of a query's prefixes, and reports whether there are more.
func (v *View) Find(q refstore.RootQuery, prefix []byte, most int) (matches []refstore.Match, more bool) {
	kinds := []byte{rootRow}
	if q.Trees {
		kinds = append(kinds, treeRow)
	}
	for _, kind := range kinds {
		for row, ref := range v.scan(kind, nil, append(keyOfRepo(q.Repo), prefix...)) {
			if len(matches) == most {
				return matches, true
			}
			idEnd := len(row) - positionBytes - lineIDBytes
			if q.OneEach && len(matches) > 0 && bytes.Equal(matches[len(matches)-1].ID, row[repoBytes:idEnd]) {
				continue
			}
			line := refstore.Line{Ref: string(ref), ID: refstore.LineID(row[idEnd:])}
			matches = append(matches, refstore.Match{ID: bytes.Clone(row[repoBytes:idEnd]), Line: line})
		}
	}
	return matches, false
}
