package pack

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
)

// Merge writes one pack that holds the positions of several consecutive ones. Entries are copied
// and indexes merged as they stream, so its memory does not depend on their sizes. If out is a packstore.Splicer,
// extents that hold only entries are shared, and are neither read nor written.
func Merge(ctx context.Context, out io.Writer, packs []*Reader) error {
	m := merger{to: out, out: bufio.NewWriterSize(out, packstore.BlockBytes), packs: packs}
	total := &m.total
	total.after, total.ids = packs[0].after, packs[0].ids
	for _, r := range packs {
		if r.after != total.after+line.Position(total.positions) || r.entries > math.MaxUint32-total.entries {
			return errors.New("packs to merge must be consecutive, and hold under 2^32 entries")
		}
		m.before = append(m.before, *total)
		total.dataBytes += r.dataBytes
		total.blobBytes += r.blobBytes
		total.noteBytes += r.noteBytes
		total.entries += r.entries
		total.blobs += r.blobs
		total.positions += r.positions
		total.rootIDs += r.rootIDs
	}
	for _, section := range []func(context.Context, *Reader) error{m.blobs, m.structure} {
		for _, r := range packs {
			if err := section(ctx, r); err != nil {
				return err
			}
		}
		if err := m.endSection(); err != nil {
			return err
		}
	}
	for _, section := range []func(context.Context, *Reader, footer) error{m.blobRows, m.structureRows, m.positions, m.notes} {
		for i, r := range packs {
			if err := section(ctx, r, m.before[i]); err != nil {
				return err
			}
		}
	}
	err := m.ids(ctx, func(r *Reader, _ footer) idCursor { return idCursor{table: r.rootIDsAt(), count: r.rootIDs} })
	if err != nil {
		return err
	}
	err = m.ids(ctx, func(r *Reader, before footer) idCursor {
		return idCursor{
			table: r.entryIDsAt(), count: r.entries,
			blobShift: before.blobs, structureShift: total.blobs - r.blobs + before.entries - before.blobs,
		}
	})
	if err != nil {
		return err
	}
	m.put(total.append(nil))
	return m.out.Flush()
}

type merger struct {
	// out is a buffer in front of to.
	to    io.Writer
	out   *bufio.Writer
	packs []*Reader
	// before holds, for each pack, the sizes of the sections of all those before it.
	before []footer
	total  footer
}

// put leaves any error for Flush to report.
func (m *merger) put(b []byte) { _, _ = m.out.Write(b) }

func (m *merger) blobs(ctx context.Context, r *Reader) error {
	return m.entries(ctx, r, 0, r.blobBytes)
}

func (m *merger) structure(ctx context.Context, r *Reader) error {
	return m.entries(ctx, r, r.blobBytes, r.dataBytes)
}

// entries adds a range of a pack, by sharing its extents where it can.
func (m *merger) entries(ctx context.Context, r *Reader, from, to int64) error {
	return packstore.Splice(m.to, r.at, from, to, func(from, to int64) error {
		return cmp.Or(r.Copy(ctx, m.out, from, to), m.out.Flush())
	})
}

func (m *merger) endSection() error {
	err := m.out.Flush()
	packstore.EndSection(m.to)
	return err
}

func (m *merger) blobRows(ctx context.Context, r *Reader, before footer) error {
	return m.rows(ctx, r, 0, r.blobs, before.blobBytes)
}

func (m *merger) structureRows(ctx context.Context, r *Reader, before footer) error {
	return m.rows(ctx, r, r.blobs, r.entries, m.total.blobBytes-r.blobBytes+before.dataBytes-before.blobBytes)
}

// rows writes those of some entries, which have moved by so many bytes.
func (m *merger) rows(ctx context.Context, r *Reader, first, stop uint32, moved int64) error {
	for number := first; number < stop; number++ {
		e, err := r.Entry(ctx, number)
		if err != nil {
			return err
		}
		e.Offset += moved
		m.put(e.appendRow(m.total.ids, m.out.AvailableBuffer()))
	}
	return nil
}

func (m *merger) positions(ctx context.Context, r *Reader, before footer) error {
	return m.positionRows(ctx, r, r.positions, before.totals())
}

// positionRows writes those of a pack's first positions, which now come after start.
func (m *merger) positionRows(ctx context.Context, r *Reader, count uint32, start positionRow) error {
	for i := range line.Position(count) {
		row, err := r.upTo(ctx, r.after+i)
		if err != nil {
			return err
		}
		row = positionRow{row.structure + start.structure, row.blobs + start.blobs, row.noteBytes + start.noteBytes}
		m.put(row.append(m.out.AvailableBuffer()))
	}
	return nil
}

func (m *merger) notes(ctx context.Context, r *Reader, _ footer) error {
	return r.Copy(ctx, m.out, r.notesAt(), r.rootIDsAt())
}

// idCursor walks one id table.
type idCursor struct {
	pack        *Reader
	table       int64
	next, count uint32
	// One of these is added to each row's target, if that is an entry.
	blobShift, structureShift uint32
	row                       idRow
}

// ids merges one id table of each pack. A merge takes few packs, so a sorted slice does for a heap.
func (m *merger) ids(ctx context.Context, table func(r *Reader, before footer) idCursor) error {
	var queue []*idCursor
	advance := func(c *idCursor) (err error) {
		if c.next == c.count {
			return nil
		}
		c.row, err = c.pack.idRow(ctx, c.table, c.next)
		c.next++
		if c.row.target < c.pack.blobs {
			c.row.target += c.blobShift
		} else {
			c.row.target += c.structureShift
		}
		at := len(queue)
		for at > 0 && queue[at-1].row.prefix < c.row.prefix {
			at--
		}
		queue = slices.Insert(queue, at, c)
		return err
	}
	for i, r := range m.packs {
		c := table(r, m.before[i])
		c.pack = r
		if err := advance(&c); err != nil {
			return err
		}
	}
	for len(queue) > 0 {
		least := queue[len(queue)-1]
		queue = queue[:len(queue)-1]
		m.put(least.row.append(m.out.AvailableBuffer()))
		if err := advance(least); err != nil {
			return err
		}
	}
	return nil
}
