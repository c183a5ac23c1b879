package pack

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/space"
	"coppice.dev/coppice/internal/support/wire"
)

// Writer streams blobs out. It holds the structure and the notes back until Close, and keeps the rest of the index in memory
// (about 55 bytes an entry). For each position call StartRoot, then StartEntry and Write for each
// entry, the root's first.
type Writer struct {
	out io.Writer
	footer
	// The offsets and numbers of the structure count from its own start, until Close.
	blobIndex, structureIndex entryIndex
	inBlob                    bool
	blobsHeld, structure      backlog
	maxHeldBlobBytes          int64
	positionRows              []byte
	// notes follow olderNotes. failure is why some could not be moved there, or an entry could not be stored.
	notes      wire.Writer
	olderNotes backlog
	failure    error
	rootIDRows []idRow
	size       int64
}

type entryIndex struct {
	rows []byte
	ids  []idRow
}

// NewWriter begins a pack whose first position follows after. Much structure waits in a nameless file
// in scratchDir, so a Writer that is not closed must be discarded.
func NewWriter(f object.Format, out io.Writer, after line.Position, scratchDir string) *Writer {
	return &Writer{
		out: out, footer: footer{after: after, ids: f}, blobsHeld: backlog{dir: scratchDir}, structure: backlog{dir: scratchDir},
		olderNotes: backlog{dir: scratchDir},
	}
}

// HoldBlobs has the Writer hold the blobs back too, until there are over maxBytes, if its disk has room for that. Call it
// before the first entry.
func (w *Writer) HoldBlobs(maxBytes int64) {
	if space.Check(w.blobsHeld.dir, maxBytes) == nil {
		w.maxHeldBlobBytes = maxBytes
	}
}

// StartRoot begins the next position.
func (w *Writer) StartRoot(root Root) {
	w.positions++
	w.positionRows = w.totals().append(w.positionRows)
	before := len(w.notes)
	root.encodeNote(w.ids, &w.notes)
	w.noteBytes += int64(len(w.notes) - before)
	if len(w.notes) > backlogBytes {
		_, err := w.olderNotes.Write(w.notes)
		w.notes, w.failure = w.notes[:0], cmp.Or(w.failure, err)
	}
	w.rootIDRows = append(w.rootIDRows, idRow{prefixOf(root.ID), uint32(w.position())})
	for _, id := range root.Landed {
		w.rootIDRows = append(w.rootIDRows, idRow{prefixOf(id), uint32(w.position())})
	}
}

func (w *Writer) position() line.Position { return w.after + line.Position(w.positions) }

// StartEntry begins the next entry. The Writer works out its Position, Number, Offset and End.
func (w *Writer) StartEntry(e Entry) {
	if e.ID.Format() != w.ids && !e.ID.IsZero() && w.failure == nil {
		w.failure = fmt.Errorf("%s cannot be stored in a pack of %v", e.ID, w.ids)
	}
	index := &w.structureIndex
	e.Position, e.Offset = w.position(), w.dataBytes-w.blobBytes
	w.inBlob = e.Type == object.TypeBlob
	if w.inBlob {
		index, e.Offset = &w.blobIndex, w.blobBytes
		w.blobs++
	}
	index.rows = e.appendRow(w.ids, index.rows)
	index.ids = append(index.ids, idRow{prefixOf(e.ID), uint32(len(index.ids))})
	w.entries++
}

// Write adds bytes of the current entry, which is a whole object or a REF delta in Git's form.
func (w *Writer) Write(p []byte) (n int, err error) {
	if w.inBlob {
		n, err = w.writeBlob(p)
		w.blobBytes += int64(n)
	} else {
		n, err = w.structure.Write(p)
	}
	w.dataBytes += int64(n)
	return n, err
}

func (w *Writer) writeBlob(p []byte) (int, error) {
	if w.blobBytes+int64(len(p)) <= w.maxHeldBlobBytes {
		return w.blobsHeld.Write(p)
	}
	if err := w.blobsHeld.moveTo(w.out); err != nil {
		return 0, err
	}
	return w.out.Write(p)
}

// Close writes what has been held back, and the index.
func (w *Writer) Close() error {
	defer w.Discard()
	if w.failure != nil {
		return w.failure
	}
	for _, held := range []*backlog{&w.blobsHeld, &w.structure} {
		if err := held.moveTo(w.out); err != nil {
			return err
		}
		packstore.EndSection(w.out)
	}
	for i := range w.structureIndex.ids {
		w.structureIndex.ids[i].target += w.blobs
		offset := w.structureIndex.rows[i*int(w.entryRowBytes())+w.ids.Size():]
		appendOffset(offset[:0], parseOffset(offset)+w.blobBytes)
	}
	w.rootIDs = uint32(len(w.rootIDRows))
	tail := make([]byte, 0, int(w.rootIDs+w.entries)*idRowBytes+footerBytes)
	for _, rows := range [][]idRow{w.rootIDRows, append(w.blobIndex.ids, w.structureIndex.ids...)} {
		slices.SortFunc(rows, func(a, b idRow) int { return cmp.Compare(a.prefix, b.prefix) })
		for _, row := range rows {
			tail = row.append(tail)
		}
	}
	tail = w.append(tail)
	w.size = w.dataBytes + w.noteBytes + int64(len(tail))
	for _, section := range [][]byte{w.blobIndex.rows, w.structureIndex.rows, w.positionRows} {
		if _, err := w.out.Write(section); err != nil {
			return err
		}
		w.size += int64(len(section))
	}
	err := w.olderNotes.moveTo(w.out)
	for _, section := range [][]byte{w.notes, tail} {
		if err == nil {
			_, err = w.out.Write(section)
		}
	}
	return err
}

// Size is the length of the pack, once it is closed.
func (w *Writer) Size() int64 { return w.size }

// Discard frees the Writer's files. It does nothing after Close.
func (w *Writer) Discard() {
	w.blobsHeld.release()
	w.structure.release()
	w.olderNotes.release()
}
