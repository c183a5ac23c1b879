package line

import "slices"

// A line that has lost its ref is kept only as far as others borrow it. The rest goes in three steps:
//
//	Hide   readers stop finding it, and writers stop borrowing it. This can be undone.
//	Cut    once no writer can still borrow it (I5), the packs that hold nothing else are dropped.
//	Trim   the one pack that the cut falls in is replaced by a shorter one. If the disks are too full for that, it
//	       first loses the extents that hold nothing else.

// Visible is the last position that is not hidden.
func (l *Line) Visible() Position { return l.Len() - l.Hidden }

// Hide returns the line with only needs left visible, of itself and of its bases. That must
// include the needs of one of its roots, or be nothing. A base that is no longer needed stays listed, at position 0.
func (l *Line) Hide(needs Frontier) *Line {
	next := *l
	next.Hidden, next.Bases = l.Len()-needs.At(l.ID), slices.Clone(l.Bases)
	for i, b := range next.Bases {
		next.Bases[i].Position, next.Bases[i].Covered = needs.At(b.ID), 0
	}
	return &next
}

// Cut returns the line without the packs that are wholly hidden, and those packs.
func (l *Line) Cut() (*Line, []Pack) {
	next, kept := *l, l.PackAt(l.Visible())+1
	next.Packs = slices.Clip(l.Packs[:kept])
	next.Hidden = next.Len() - l.Visible()
	next.Cold = min(l.Cold, l.Visible())
	return &next, l.Packs[kept:]
}

// Trim returns a line that has been cut, as it is once its last pack holds nothing hidden.
func (l *Line) Trim() *Line {
	next := *l
	next.Packs, next.Hidden = slices.Clone(l.Packs), 0
	next.Packs[len(l.Packs)-1].Last = l.Visible()
	return &next
}
