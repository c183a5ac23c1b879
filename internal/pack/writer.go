package pack

import (
	"cmp"
	"io"
	"slices"

	"coppice.dev/coppice/internal/line"
	"coppice.dev/coppice/internal/wire"
)

// Writer streams entries out, and keeps their index in memory (about 50 bytes each) until Close.
// For each position call StartRoot, then StartEntry and Write for each entry, the root's first.
type Writer struct {
	out io.Writer
	footer
	entryRows, positionRows []byte
	notes                   wire.Writer
	rootIDRows, entryIDRows []idRow
}

// NewWriter begins a pack whose first position follows after.
func NewWriter(out io.Writer, after line.Position) *Writer {
	return &Writer{out: out, footer: footer{after: after}}
}

// StartRoot begins the next position.
func (w *Writer) StartRoot(root Root) {
	w.positions++
	w.positionRows = appendOffset(be.AppendUint32(w.positionRows, w.entries), int64(len(w.notes)))
	root.encodeNote(&w.notes)
	w.rootIDRows = append(w.rootIDRows, idRow{prefixOf(root.ID), uint32(w.position())})
	for _, id := range root.Landed {
		w.rootIDRows = append(w.rootIDRows, idRow{prefixOf(id), uint32(w.position())})
	}
}

func (w *Writer) position() line.Position { return w.after + line.Position(w.positions) }

// StartEntry begins the next entry. The Writer works out its Position, Offset and End.
func (w *Writer) StartEntry(e Entry) {
	e.Position, e.Offset = w.position(), w.dataBytes
	w.entryRows = e.appendRow(w.entryRows)
	w.entryIDRows = append(w.entryIDRows, idRow{prefixOf(e.ID), w.entries})
	w.entries++
}

// Write adds bytes of the current entry, which is a whole object or a REF delta in Git's form.
func (w *Writer) Write(p []byte) (int, error) {
	n, err := w.out.Write(p)
	w.dataBytes += int64(n)
	return n, err
}

// Close writes the index.
func (w *Writer) Close() error {
	w.noteBytes, w.rootIDs = int64(len(w.notes)), uint32(len(w.rootIDRows))
	tail := make([]byte, 0, (len(w.rootIDRows)+len(w.entryIDRows))*idRowBytes+footerBytes)
	for _, rows := range [][]idRow{w.rootIDRows, w.entryIDRows} {
		slices.SortFunc(rows, func(a, b idRow) int { return cmp.Compare(a.prefix, b.prefix) })
		for _, row := range rows {
			tail = row.append(tail)
		}
	}
	for _, section := range [][]byte{w.entryRows, w.positionRows, w.notes, w.footer.append(tail)} {
		if _, err := w.out.Write(section); err != nil {
			return err
		}
	}
	return nil
}
