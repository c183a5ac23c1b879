package history

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/line"
	"coppice.dev/coppice/internal/pack"
)

const (
	// maxOutlined is the most objects in a line that has an outline.
	maxOutlined = 2048
	// outlinesBytes bounds those of a node, counting outlineBytes for each besides its lists (I7).
	outlinesBytes, outlineBytes = 8 << 20, 192
)

// Outline rules objects out of a line without opening its packs. A search for what does not exist goes
// through thousands of short lines, and the next goes through the same ones. An outline is kept under
// a tip, and all that the tip reaches is in the outlined line or in its bases (I1). Neither can change, so
// it is never stale. It cannot show that an object is there: only a record can (I4).
type Outline struct {
	// Mark is the end of the line, as it was at that tip.
	line.Mark
	Shared bool
	Bases  []line.Mark
	// prefixes are those of the ids in the line, sorted.
	prefixes []uint32
}

func newOutlineCache() *otter.Cache[objectKey, *Outline] {
	return otter.Must(&otter.Options[objectKey, *Outline]{
		MaximumWeight: outlinesBytes,
		Weigher: func(_ objectKey, o *Outline) uint32 {
			return uint32(outlineBytes + 4*cap(o.prefixes) + 16*len(o.Bases))
		},
	})
}

func prefixOf(id object.ID) uint32 { return binary.BigEndian.Uint32(id[:]) }

// MayHold reports false if the line, leaving aside its bases, certainly lacks an object.
func (o *Outline) MayHold(id object.ID) bool {
	_, found := slices.BinarySearch(o.prefixes, prefixOf(id))
	return found
}

// Outline returns the outline of a line that has had this tip, or nil if this node has none.
func (r *Reader) Outline(tip object.ID) *Outline {
	o, _ := r.outlines.GetIfPresent(objectKey{r.Repo.ID, tip})
	return o
}

// Sketch makes the outline of a record's line, if that is short and can be read.
func (r *Reader) Sketch(ctx context.Context, record *ledger.Record) {
	l := record.Line
	if l == nil || l.Len() > maxOutlined {
		return
	}
	open, extents, objects := r.Draft(l), make([]pack.Extent, len(l.Packs)), uint32(0)
	for i, k := range l.Packs {
		p, err := open.Pack(ctx, i)
		if err == nil {
			extents[i], err = p.Extent(ctx, k.After, k.Last)
		}
		if objects += extents[i].Count(); err != nil || objects > maxOutlined {
			return
		}
	}
	o := &Outline{Mark: line.Mark{Line: l.ID, Position: l.Len()}, Shared: l.Shared(), prefixes: make([]uint32, 0, objects)}
	for _, base := range l.Bases {
		o.Bases = append(o.Bases, line.Mark{Line: base.ID, Position: base.Position})
	}
	for i, p := range open.packs {
		for e, err := range p.Entries(ctx, extents[i]) {
			if err != nil {
				return
			}
			o.prefixes = append(o.prefixes, prefixOf(e.ID))
		}
	}
	slices.Sort(o.prefixes)
	r.outlines.Set(objectKey{r.Repo.ID, record.Tip}, o)
}
