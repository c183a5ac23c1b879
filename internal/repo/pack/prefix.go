package pack

import (
	"bufio"
	"context"
	"io"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
)

// WritePrefix writes a pack that holds this one's positions up to last. It streams, as Merge does.
func (r *Reader) WritePrefix(ctx context.Context, out io.Writer, last line.Position) error {
	x, err := r.Stretch(ctx, r.after, last)
	if err != nil {
		return err
	}
	end, err := r.upTo(ctx, last)
	if err != nil {
		return err
	}
	m := merger{to: out, out: bufio.NewWriterSize(out, packstore.BlockBytes), total: footer{
		dataBytes: x.Bytes(), blobBytes: x.Blobs.End, noteBytes: end.noteBytes,
		entries: x.Count(), blobs: x.Blobs.Count, positions: uint32(last - r.after), after: r.after, ids: r.ids,
	}}
	rootID := func(position uint32) (uint32, bool) {
		kept := line.Position(position) <= last
		if kept {
			m.total.rootIDs++
		}
		return position, kept
	}
	entryID := func(number uint32) (uint32, bool) {
		if number < r.blobs {
			return number, number < end.blobs
		}
		return number - r.blobs + end.blobs, number-r.blobs < end.structure
	}
	for _, section := range []func() error{
		func() error { return m.entries(ctx, r, 0, x.Blobs.End) },
		m.endSection,
		func() error { return m.entries(ctx, r, x.Structure.Offset, x.Structure.End) },
		m.endSection,
		func() error { return m.rows(ctx, r, 0, end.blobs, 0) },
		func() error { return m.rows(ctx, r, r.blobs, r.blobs+end.structure, x.Blobs.End-r.blobBytes) },
		func() error { return m.positionRows(ctx, r, m.total.positions, positionRow{}) },
		func() error { return r.Copy(ctx, m.out, r.notesAt(), r.notesAt()+end.noteBytes) },
		func() error { return m.someIDs(ctx, r, r.rootIDsAt(), r.rootIDs, rootID) },
		func() error { return m.someIDs(ctx, r, r.entryIDsAt(), r.entries, entryID) },
	} {
		if err := section(); err != nil {
			return err
		}
	}
	m.put(m.total.append(nil))
	return m.out.Flush()
}

// PunchAfter returns the pack's location without the extents that hold only entries of positions after last.
func (r *Reader) PunchAfter(ctx context.Context, at packstore.Location, last line.Position) (packstore.Location, error) {
	x, err := r.Stretch(ctx, r.after, last)
	if err != nil {
		return at, err
	}
	return at.Punch(x.Blobs.End, r.blobBytes).Punch(x.Structure.End, r.dataBytes), nil
}

// someIDs writes the rows of an id table whose targets are kept, with the targets that keep gives them.
func (m *merger) someIDs(
	ctx context.Context, r *Reader, table int64, count uint32, keep func(target uint32) (uint32, bool),
) error {
	for number := range count {
		row, err := r.idRow(ctx, table, number)
		if err != nil {
			return err
		}
		if target, kept := keep(row.target); kept {
			m.put(idRow{row.prefix, target}.append(m.out.AvailableBuffer()))
		}
	}
	return nil
}
