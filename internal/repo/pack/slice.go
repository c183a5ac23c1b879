package pack

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"slices"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
)

// WriteSlice writes one pack that holds the positions after after, up to last, of some consecutive packs, each of
// which has some of them. It reads only what it copies, and holds 16 bytes for each entry.
func WriteSlice(ctx context.Context, out io.Writer, packs []*Reader, after, last line.Position) error {
	if from, to := packs[0].Positions(); from == after && to == last {
		return packs[0].Copy(ctx, out, 0, packs[0].at.Size)
	}
	s := slicer{merger: merger{out: bufio.NewWriterSize(out, packstore.BlockBytes), total: footer{after: after, ids: packs[0].ids}}}
	parts := make([]part, len(packs))
	for i, r := range packs {
		var err error
		if parts[i], err = s.measure(ctx, r, after, last); err != nil {
			return err
		}
	}
	for _, section := range []func(context.Context, part) error{
		s.blobData, s.structureData, s.blobEntries, s.structureEntries, s.roots, s.rootNotes,
	} {
		for _, p := range parts {
			if err := section(ctx, p); err != nil {
				return err
			}
		}
	}
	s.total.rootIDs = uint32(len(s.rootIDs))
	for _, rows := range [][]idRow{s.rootIDs, s.entryIDs} {
		slices.SortFunc(rows, func(a, b idRow) int { return cmp.Compare(a.prefix, b.prefix) })
		for _, row := range rows {
			s.put(row.append(s.out.AvailableBuffer()))
		}
	}
	s.put(s.total.append(nil))
	return s.out.Flush()
}

type slicer struct {
	merger
	rootIDs, entryIDs []idRow
}

// part is what one pack gives to a slice.
type part struct {
	pack *Reader
	Stretch
	after, last line.Position
	from, to    positionRow
	// before holds the sizes of the sections of the parts before it.
	before footer
}

// measure finds a pack's part of a slice, and adds it to the totals.
func (s *slicer) measure(ctx context.Context, r *Reader, after, last line.Position) (p part, err error) {
	first, end := r.Positions()
	p = part{pack: r, after: max(after, first), last: min(last, end), before: s.total}
	if p.from, p.to, err = r.bounds(ctx, p.after, p.last); err != nil {
		return p, err
	}
	p.Stretch, err = r.Stretch(ctx, p.after, p.last)
	s.total.dataBytes += p.Bytes()
	s.total.blobBytes += p.Blobs.End - p.Blobs.Offset
	s.total.noteBytes += p.to.noteBytes - p.from.noteBytes
	s.total.entries += p.Count()
	s.total.blobs += p.Blobs.Count
	s.total.positions += uint32(p.last - p.after)
	return p, err
}

func (s *slicer) blobData(ctx context.Context, p part) error {
	return p.pack.Copy(ctx, s.out, p.Blobs.Offset, p.Blobs.End)
}

func (s *slicer) structureData(ctx context.Context, p part) error {
	return p.pack.Copy(ctx, s.out, p.Structure.Offset, p.Structure.End)
}

func (s *slicer) blobEntries(ctx context.Context, p part) error {
	return s.entries(ctx, p.pack, p.Blobs, p.before.blobBytes)
}

func (s *slicer) structureEntries(ctx context.Context, p part) error {
	return s.entries(ctx, p.pack, p.Structure, s.total.blobBytes+p.before.dataBytes-p.before.blobBytes)
}

// entries writes the rows of a run that now begins at an offset.
func (s *slicer) entries(ctx context.Context, r *Reader, run Run, offset int64) error {
	for n := range run.Count {
		e, err := r.Entry(ctx, run.First+n)
		if err != nil {
			return err
		}
		e.Offset += offset - run.Offset
		s.put(e.appendRow(s.total.ids, s.out.AvailableBuffer()))
		s.entryIDs = append(s.entryIDs, idRow{prefixOf(e.ID), uint32(len(s.entryIDs))})
	}
	return nil
}

// roots writes the rows of a part's positions.
func (s *slicer) roots(ctx context.Context, p part) error {
	start := p.before.totals()
	for at := p.after + 1; at <= p.last; at++ {
		row, err := p.pack.upTo(ctx, at-1)
		if err != nil {
			return err
		}
		row.structure += start.structure - p.from.structure
		row.blobs += start.blobs - p.from.blobs
		row.noteBytes += start.noteBytes - p.from.noteBytes
		s.put(row.append(s.out.AvailableBuffer()))
		root, err := p.pack.Root(ctx, at)
		if err != nil {
			return err
		}
		for _, id := range append(root.Landed, root.ID) {
			s.rootIDs = append(s.rootIDs, idRow{prefixOf(id), uint32(at)})
		}
	}
	return nil
}

func (s *slicer) rootNotes(ctx context.Context, p part) error {
	return p.pack.Copy(ctx, s.out, p.pack.notesAt()+p.from.noteBytes, p.pack.notesAt()+p.to.noteBytes)
}
