package line

import (
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
)

// Parts returns what is stored of the line: its packs, with each that has extents replaced by those. An extent has
// the positions and the mark of its pack.
func (l *Line) Parts() []Pack { return partsOf(l.Packs) }

func partsOf(packs []Pack) (parts []Pack) {
	if !slices.ContainsFunc(packs, func(k Pack) bool { return k.Extents != nil }) {
		return packs
	}
	for _, k := range packs {
		for part := range k.Parts {
			parts = append(parts, Pack{part, k.After, k.Last, k.Lost})
		}
	}
	return parts
}

// Part returns where the line has a whole pack or an extent.
func (l *Line) Part(name packstore.Name) (packstore.Location, bool) {
	for _, k := range l.Packs {
		for part := range k.Parts {
			if part.Name == name {
				return part, true
			}
		}
	}
	return packstore.Location{}, false
}

// Relocate returns the line with one of its parts on other nodes. It reports false if the part has left the line, or moved.
func (l *Line) Relocate(part packstore.Location, to []cluster.NodeID) (*Line, bool) {
	next := *l
	next.Packs = slices.Clone(l.Packs)
	for i := range next.Packs {
		k := &next.Packs[i]
		if k.Equal(part) {
			k.Nodes = to
			return &next, true
		}
		if x := slices.IndexFunc(k.Extents, part.Equal); x >= 0 {
			k.Extents = slices.Clone(k.Extents)
			k.Extents[x].Nodes = to
			return &next, true
		}
	}
	return l, false
}
