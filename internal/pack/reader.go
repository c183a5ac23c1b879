package pack

import (
	"context"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/line"
	"coppice.dev/coppice/internal/packstore"
)

// Reader reads one pack. It is cheap to open, and is for one goroutine at a time.
type Reader struct {
	blocks
	footer
}

// Open reads the footer of a pack.
func Open(ctx context.Context, store packstore.Store, at packstore.Location) (*Reader, error) {
	r := &Reader{blocks: blocks{store: store, at: at}}
	b, err := r.Bytes(ctx, at.Size-footerBytes, at.Size)
	if err != nil {
		return nil, err
	}
	if r.footer, err = parseFooter(b); err != nil {
		return nil, err
	}
	if r.packBytes() != at.Size {
		return nil, fmt.Errorf("%w: the footer of %s does not match its size", ErrDamaged, at.Name)
	}
	return r, nil
}

// Positions says that the pack holds the positions after after, up to last.
func (r *Reader) Positions() (after, last line.Position) {
	return r.after, r.after + line.Position(r.positions)
}

// Extent is the entries of some consecutive positions: by number, and as bytes of the pack.
type Extent struct {
	First, Count uint32
	Offset, End  int64
}

// Extent locates the positions after after, up to last, as far as this pack holds them.
func (r *Reader) Extent(ctx context.Context, after, last line.Position) (Extent, error) {
	first, offset, err := r.startAfter(ctx, after)
	if err != nil {
		return Extent{}, err
	}
	stop, end, err := r.startAfter(ctx, max(after, last))
	return Extent{first, stop - first, offset, end}, err
}

// startAfter returns the number and the offset of the first entry beyond position p.
func (r *Reader) startAfter(ctx context.Context, p line.Position) (uint32, int64, error) {
	if p <= r.after {
		return 0, 0, nil
	}
	if uint32(p-r.after) >= r.positions {
		return r.entries, r.dataBytes, nil
	}
	row, err := r.rows(ctx, r.positionsAt(), positionRowBytes, uint32(p-r.after), 1)
	if err != nil {
		return 0, 0, err
	}
	e, err := r.entry(ctx, be.Uint32(row))
	return be.Uint32(row), e.Offset, err
}

// Entries yields the entries of an extent in stored order, which puts bases before their deltas.
func (r *Reader) Entries(ctx context.Context, x Extent) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for n := range x.Count {
			if e, err := r.entry(ctx, x.First+n); !yield(e, err) || err != nil {
				return
			}
		}
	}
}

func (r *Reader) rows(ctx context.Context, table, rowBytes int64, first, count uint32) ([]byte, error) {
	from := table + int64(first)*rowBytes
	return r.Bytes(ctx, from, from+int64(count)*rowBytes)
}

func (r *Reader) entry(ctx context.Context, number uint32) (Entry, error) {
	if number >= r.entries {
		return Entry{}, fmt.Errorf("%w: %s has no entry %d", ErrDamaged, r.at.Name, number)
	}
	rows, err := r.rows(ctx, r.entriesAt(), entryRowBytes, number, min(2, r.entries-number))
	if err != nil {
		return Entry{}, err
	}
	e := parseEntryRow(rows)
	if e.End = r.dataBytes; len(rows) > entryRowBytes {
		e.End = parseOffset(rows[entryRowBytes+object.IDBytes:])
	}
	return e, nil
}

// Root returns the root at a position that this pack holds.
func (r *Reader) Root(ctx context.Context, p line.Position) (Root, error) {
	index := uint32(p - r.after - 1)
	if index >= r.positions {
		return Root{}, fmt.Errorf("%w: %s has no position %d", ErrDamaged, r.at.Name, p)
	}
	rows, err := r.rows(ctx, r.positionsAt(), positionRowBytes, index, min(2, r.positions-index))
	if err != nil {
		return Root{}, err
	}
	e, err := r.entry(ctx, be.Uint32(rows))
	if err != nil {
		return Root{}, err
	}
	end := r.noteBytes
	if len(rows) > positionRowBytes {
		end = parseOffset(rows[positionRowBytes+4:])
	}
	note, err := r.Bytes(ctx, r.notesAt()+parseOffset(rows[4:]), r.notesAt()+end)
	if err != nil {
		return Root{}, err
	}
	root := Root{ID: e.ID, Type: e.Type, Position: p}
	if err := root.decodeNote(note); err != nil {
		return Root{}, fmt.Errorf("%w: position %d of %s: %w", ErrDamaged, p, r.at.Name, err)
	}
	return root, nil
}

// FindEntry looks up an object.
func (r *Reader) FindEntry(ctx context.Context, id object.ID) (e Entry, found bool, err error) {
	found, err = r.search(ctx, r.entryIDsAt(), r.entries, id, func(number uint32) (bool, error) {
		e, err = r.entry(ctx, number)
		return e.ID == id, err
	})
	return e, found, err
}

// FindRoot looks up a root.
func (r *Reader) FindRoot(ctx context.Context, id object.ID) (Root, bool, error) {
	return r.findRoot(ctx, id, func(root Root) bool { return root.ID == id })
}

// FindLanded looks up the root that the landing queue made from a pushed commit.
func (r *Reader) FindLanded(ctx context.Context, id object.ID) (Root, bool, error) {
	return r.findRoot(ctx, id, func(root Root) bool { return slices.Contains(root.Landed, id) })
}

func (r *Reader) findRoot(ctx context.Context, id object.ID, match func(Root) bool) (root Root, found bool, err error) {
	found, err = r.search(ctx, r.rootIDsAt(), r.rootIDs, id, func(position uint32) (bool, error) {
		root, err = r.Root(ctx, line.Position(position))
		return match(root), err
	})
	return root, found, err
}

// guesses is how many steps of a search interpolate. Ids are uniform, so that many reach the right
// row of any honest table, touching a block or two; ids mined to be uneven fall back on bisection.
const guesses = 8

// search offers the rows of an id table that share id's prefix to try, until it accepts one.
func (r *Reader) search(
	ctx context.Context, table int64, count uint32, id object.ID, try func(target uint32) (bool, error),
) (bool, error) {
	prefix := prefixOf(id)
	low, high := uint32(0), count
	lowPrefix, highPrefix := uint64(0), uint64(math.MaxUint64)
	for step := 0; low < high; step++ {
		probe := low + (high-low)/2
		if step < guesses && prefix < highPrefix && prefix >= lowPrefix {
			hi, lo := bits.Mul64(prefix-lowPrefix, uint64(high-low))
			share, _ := bits.Div64(hi, lo, highPrefix-lowPrefix)
			probe = low + uint32(share)
		}
		row, err := r.idRow(ctx, table, probe)
		switch {
		case err != nil:
			return false, err
		case row.prefix < prefix:
			low, lowPrefix = probe+1, row.prefix
		default:
			high, highPrefix = probe, row.prefix
		}
		if row.prefix == prefix {
			if ok, err := try(row.target); ok || err != nil {
				return ok && err == nil, err
			}
		}
	}
	// Only ids that collide in their first 64 bits come this far.
	for ; low < count && highPrefix == prefix; low++ {
		row, err := r.idRow(ctx, table, low)
		if err != nil || row.prefix != prefix {
			return false, err
		}
		if ok, err := try(row.target); ok || err != nil {
			return ok && err == nil, err
		}
	}
	return false, nil
}

func (r *Reader) idRow(ctx context.Context, table int64, number uint32) (idRow, error) {
	b, err := r.rows(ctx, table, idRowBytes, number, 1)
	if err != nil {
		return idRow{}, err
	}
	return parseIDRow(b), nil
}
