package objectdb

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/limit"
)

// lineFiltersBytes bounds the filters of a node, counting lineFilterBytes for each besides its lists (I7).
const lineFiltersBytes, lineFilterBytes = 16 << 20, 256

// maxFilteredObjects is the most objects in a line that has a filter.
var maxFilteredObjects = limit.Of(2048, 16)

// LineFilter rules objects out of a line without opening its packs. A search for what does not exist goes
// through thousands of short lines, and the next goes through the same ones. All that a tip reaches is
// in the filter's line or in its bases (I1), and lines only grow, so a filter is right about its tip for
// ever. It cannot show that an object is there: only a record can (I4).
type LineFilter struct {
	tip object.ID
	// Mark is the end of the line, as it was at that tip.
	line.Mark
	Shared bool
	Bases  []line.Mark
	// prefixes are those of the ids in the line, sorted.
	prefixes []uint32
}

// lineFilterKey names a ref's former line, or with a zero id whichever it has now.
type lineFilterKey struct {
	repo cluster.RepoID
	line.Name
}

func newLineFilterCache() *otter.Cache[lineFilterKey, *LineFilter] {
	return otter.Must(&otter.Options[lineFilterKey, *LineFilter]{
		MaximumWeight: lineFiltersBytes,
		Weigher: func(key lineFilterKey, f *LineFilter) uint32 {
			return uint32(lineFilterBytes + len(key.Ref) + 4*cap(f.prefixes) + 16*len(f.Bases))
		},
	})
}

func prefixOf(id object.ID) uint32 { return binary.BigEndian.Uint32(id[:]) }

// MayHold reports false if the line, leaving aside its bases, certainly lacks an object.
func (f *LineFilter) MayHold(id object.ID) bool {
	_, found := slices.BinarySearch(f.prefixes, prefixOf(id))
	return found
}

// KnownLineFilter returns the filter of a line at a tip, if this node has it. A ref's present line is
// named by the ref alone.
func (r *Reader) KnownLineFilter(name line.Name, tip object.ID) *LineFilter {
	if f, ok := r.filters.GetIfPresent(lineFilterKey{r.Repo.ID, name}); ok && f.tip == tip {
		return f
	}
	return nil
}

// LineFilter returns the filter of a record's line, or nil if that is too long. It reads only what has been
// added since the ref's last one.
func (r *Reader) LineFilter(ctx context.Context, record *refdb.Record) (*LineFilter, error) {
	l, name := record.Line, filterName(record)
	if f := r.KnownLineFilter(name, record.Tip); f != nil || int(l.Len()) > maxFilteredObjects {
		return f, nil
	}
	f := &LineFilter{tip: record.Tip, Mark: line.Mark{Line: l.ID, Position: l.Len()}, Shared: l.Shared()}
	for _, base := range l.Bases {
		f.Bases = append(f.Bases, line.Mark{Line: base.ID, Position: base.Position})
	}
	added := Span{Line: r.Open(l), Last: l.Len()}
	if last := r.lastFilter(record); last != nil {
		added.After, f.prefixes = last.Position, slices.Clip(last.prefixes)
	}
	if whole, err := f.add(ctx, added); !whole {
		if err == nil { // The line has outgrown its last filter, which would mislead Unfiltered.
			r.filters.Invalidate(lineFilterKey{r.Repo.ID, name})
		}
		return nil, err
	}
	r.filters.Set(lineFilterKey{r.Repo.ID, name}, f)
	return f, nil
}

// Unfiltered returns the part of a record's line that none of this node's filters knows.
func (r *Reader) Unfiltered(record *refdb.Record) Span {
	span := r.Open(record.Line).Whole()
	if r.KnownLineFilter(filterName(record), record.Tip) != nil {
		span.After = span.Last
	} else if last := r.lastFilter(record); last != nil && int(record.Line.Len()) <= maxFilteredObjects {
		span.After = min(last.Position, span.Last)
	}
	return span
}

func filterName(record *refdb.Record) line.Name {
	if record.Exists() {
		return line.Name{Ref: record.Ref()}
	}
	return record.Line.Name
}

// lastFilter returns the latest filter of a record's ref, if that is of a prefix of the record's line.
func (r *Reader) lastFilter(record *refdb.Record) *LineFilter {
	last, ok := r.filters.GetIfPresent(lineFilterKey{r.Repo.ID, line.Name{Ref: record.Ref()}})
	if ok && last.Line == record.Line.ID && last.Position <= record.Line.Len() {
		return last
	}
	return nil
}

// add takes in the objects of a span, unless they are too many.
func (f *LineFilter) add(ctx context.Context, span Span) (whole bool, _ error) {
	if span.After == span.Last {
		return true, nil
	}
	opener := opener{Span: span}
	for i := span.Line.PackAt(span.Last); span.has(i); i-- {
		p, err := opener.open(ctx, i)
		if err != nil {
			return false, err
		}
		extent, err := p.Extent(ctx, span.After, span.Last)
		if err != nil || len(f.prefixes)+int(extent.Count()) > maxFilteredObjects {
			return false, err
		}
		for e, err := range p.Entries(ctx, extent) {
			if err != nil {
				return false, err
			}
			f.prefixes = append(f.prefixes, prefixOf(e.ID))
		}
	}
	slices.Sort(f.prefixes)
	return true, nil
}
