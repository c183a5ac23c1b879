package pack

import (
	"context"
	"fmt"
	"iter"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
)

// Reader reads one pack. It is cheap to open, and is for one goroutine at a time.
type Reader struct {
	blocks
	footer
}

// Open reads the footer of a pack.
func Open(ctx context.Context, store packstore.Store, at packstore.Location) (*Reader, error) {
	both := new(struct { // one allocation
		reader Reader
		recent recentBlocks
	})
	r := &both.reader
	r.blocks = blocks{store: store, at: at, recent: &both.recent}
	b, err := r.Bytes(ctx, at.Size-footerBytes, at.Size)
	if err != nil {
		return nil, err
	}
	if r.footer, err = parseFooter(b, at.Size); err != nil {
		return nil, fmt.Errorf("opening %s: %w", at.Name, err)
	}
	return r, nil
}

// Through returns a view of r that reads from another view of its store. The two share the blocks that they
// remember, so both together are for one goroutine at a time.
func (r *Reader) Through(store packstore.Store) *Reader {
	view := *r
	view.store = store
	return &view
}

// Fork returns a Reader of the same pack, for another goroutine.
func (r *Reader) Fork() *Reader {
	fork := *r
	fork.recent = new(recentBlocks)
	return &fork
}

// Sequential returns a view of r for reads that go once through much of the pack.
func (r *Reader) Sequential() *Reader {
	view := *r
	view.store = packstore.Sequential(r.store)
	return &view
}

// Format is that of the pack's ids.
func (r *Reader) Format() object.Format { return r.ids }

// Positions says that the pack holds the positions after after, up to last.
func (r *Reader) Positions() (after, last line.Position) {
	return r.after, r.after + line.Position(r.positions)
}

// Run is some consecutive entries: by number, and as bytes of the pack.
type Run struct {
	First, Count uint32
	Offset, End  int64
}

// Stretch is the entries of some consecutive positions.
type Stretch struct{ Structure, Blobs Run }

// Runs returns the stretch in an order that puts bases before their deltas.
func (x Stretch) Runs() [2]Run { return [...]Run{x.Structure, x.Blobs} }

// Count is the number of entries.
func (x Stretch) Count() uint32 { return x.Structure.Count + x.Blobs.Count }

// Bytes is their size.
func (x Stretch) Bytes() int64 {
	return x.Structure.End - x.Structure.Offset + x.Blobs.End - x.Blobs.Offset
}

// Stretch locates the positions after after, up to last, as far as this pack holds them.
func (r *Reader) Stretch(ctx context.Context, after, last line.Position) (x Stretch, err error) {
	from, to, err := r.bounds(ctx, after, max(after, last))
	if err == nil {
		x.Structure, err = r.Locate(ctx, r.blobs+from.structure, r.blobs+to.structure)
	}
	if err == nil {
		x.Blobs, err = r.Locate(ctx, from.blobs, to.blobs)
	}
	return x, err
}

// bounds returns what the pack holds up to each of two positions.
func (r *Reader) bounds(ctx context.Context, after, last line.Position) (from, to positionRow, err error) {
	if from, err = r.upTo(ctx, after); err == nil {
		to, err = r.upTo(ctx, last)
	}
	return from, to, err
}

func (r *Reader) upTo(ctx context.Context, p line.Position) (positionRow, error) {
	if p <= r.after {
		return positionRow{}, nil
	}
	if uint32(p-r.after) >= r.positions {
		return r.totals(), nil
	}
	row, err := r.rows(ctx, r.positionsAt(), positionRowBytes, uint32(p-r.after), 1)
	if err != nil {
		return positionRow{}, err
	}
	return parsePositionRow(row), nil
}

// Locate returns the entries from number first up to stop.
func (r *Reader) Locate(ctx context.Context, first, stop uint32) (run Run, err error) {
	run = Run{First: first, Count: stop - first}
	if run.Offset, err = r.offset(ctx, first); err == nil {
		run.End, err = r.offset(ctx, stop)
	}
	return run, err
}

// offset returns where the entries before some number end.
func (r *Reader) offset(ctx context.Context, number uint32) (int64, error) {
	switch number {
	case 0:
		return 0, nil
	case r.blobs:
		return r.blobBytes, nil
	case r.entries:
		return r.dataBytes, nil
	}
	e, err := r.Entry(ctx, number)
	return e.Offset, err
}

// Entries yields the entries of a stretch in the order of its runs. That of one position begins
// with its root.
func (r *Reader) Entries(ctx context.Context, x Stretch) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for _, run := range x.Runs() {
			for n := range run.Count {
				if e, err := r.Entry(ctx, run.First+n); !yield(e, err) || err != nil {
					return
				}
			}
		}
	}
}

func (r *Reader) rows(ctx context.Context, table, rowBytes int64, first, count uint32) ([]byte, error) {
	from := table + int64(first)*rowBytes
	return r.Bytes(ctx, from, from+int64(count)*rowBytes)
}

// Entry returns the entry with a number.
func (r *Reader) Entry(ctx context.Context, number uint32) (Entry, error) {
	if number >= r.entries {
		return Entry{}, fmt.Errorf("%w: %s has no entry %d", ErrDamaged, r.at.Name, number)
	}
	rows, err := r.rows(ctx, r.entriesAt(), r.entryRowBytes(), number, min(2, r.entries-number))
	if err != nil {
		return Entry{}, err
	}
	e := parseEntryRow(r.ids, rows)
	e.Number, e.End = number, r.dataBytes
	if next := rows[r.entryRowBytes():]; len(next) > 0 {
		e.End = parseOffset(next[r.ids.Size():])
	}
	return e, nil
}

// RootEntries yields the entry of each root after after, up to last, as far as this pack holds them.
func (r *Reader) RootEntries(ctx context.Context, after, last line.Position) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for p := max(after, r.after); p < min(last, r.after+line.Position(r.positions)); p++ {
			var e Entry
			from, to, err := r.bounds(ctx, p, p+1)
			if err == nil {
				e, err = r.rootEntry(ctx, from, to)
			}
			if !yield(e, err) || err != nil {
				return
			}
		}
	}
}

// rootEntry returns the first entry of the position that lies between two rows.
func (r *Reader) rootEntry(ctx context.Context, from, to positionRow) (Entry, error) {
	if from.structure == to.structure {
		return r.Entry(ctx, from.blobs)
	}
	return r.Entry(ctx, r.blobs+from.structure)
}

// Root returns the root at a position that this pack holds.
func (r *Reader) Root(ctx context.Context, p line.Position) (Root, error) {
	if uint32(p-r.after-1) >= r.positions {
		return Root{}, fmt.Errorf("%w: %s has no position %d", ErrDamaged, r.at.Name, p)
	}
	from, to, err := r.bounds(ctx, p-1, p)
	if err != nil {
		return Root{}, err
	}
	e, err := r.rootEntry(ctx, from, to)
	if err != nil {
		return Root{}, err
	}
	note, err := r.Bytes(ctx, r.notesAt()+from.noteBytes, r.notesAt()+to.noteBytes)
	if err != nil {
		return Root{}, err
	}
	root := Root{ID: e.ID, Type: e.Type, Position: p}
	if err := root.decodeNote(r.ids, note); err != nil {
		return Root{}, fmt.Errorf("%w: position %d of %s: %w", ErrDamaged, p, r.at.Name, err)
	}
	return root, nil
}
