package fetch

import (
	"cmp"
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
)

// maxNewDepth is how many deltas a fetch puts on the end of a stored chain, as the client pays for a chain
// whenever it reads.
var maxNewDepth = int(pack.MaxDepth)

// arrange moves the picks to the plan, in the order in which they are stored, which has bases first.
func (p *picker) arrange(ctx context.Context) error {
	if len(p.picks) == 0 {
		return nil
	}
	slices.SortFunc(p.picks, func(a, b pick) int {
		return cmp.Or(compareLines(a.Line, b.Line), cmp.Compare(a.Position, b.Position), cmp.Compare(a.Offset, b.Offset))
	})
	byID := make(map[object.ID]*pick, len(p.picks))
	for i := range p.picks {
		byID[p.picks[i].ID] = &p.picks[i]
	}
	for i := range p.picks {
		if err := p.placeAfterBase(ctx, byID, p.picks[i].ID, 0); err != nil {
			return err
		}
	}
	p.picks = p.picks[:0]
	return nil
}

// placeAfterBase places a pick, after the base that it takes if that is a pick too. Waiting counts the picks
// that are being held back until it is.
func (p *picker) placeAfterBase(ctx context.Context, byID map[object.ID]*pick, id object.ID, waiting int) (err error) {
	if p.fates[id] != picked || waiting > 2*maxNewDepth {
		return nil
	}
	p.fates[id] = placing
	e := byID[id]
	if e.base, err = p.baseOf(ctx, e.Entry); err == nil {
		err = p.placeAfterBase(ctx, byID, e.base, waiting+1)
	}
	if err == nil && !e.base.IsZero() && !p.canLeanOn(e.base, e.Type) {
		err = p.placeAfterBase(ctx, byID, e.old, waiting+1)
	}
	p.place(e)
	return err
}

// baseOf returns the base of an entry, or zero if it is whole, and sees to it that fates knows of that base.
func (p *picker) baseOf(ctx context.Context, e objectdb.Entry) (object.ID, error) {
	base, err := e.Base(ctx)
	if err == nil {
		err = p.recall(ctx, base)
	}
	return base, err
}

// place adds a pick to the plan. It copies the entry if the client will have its base, and otherwise has it
// encoded against what stood at its path before. So it does with a whole entry that is older than that version,
// as when a clone is deepened: the push that stored the entry had no chance to try that base.
func (p *picker) place(e *pick) {
	canEncode := p.canLeanOn(e.old, e.Type) && p.depths[e.old] < maxNewDepth
	mayGain := canEncode && e.Size <= objectdb.MaxCachedObjectBytes
	switch {
	case e.base.IsZero() && !(mayGain && mayInclude(p.removals.parents, e.Entry)) || p.canLeanOn(e.base, e.Type):
		p.copyEntry(e.Entry, e.base)
		if depth := p.depths[e.base]; depth > 0 {
			p.depths[e.ID] = depth + 1
		}
	case canEncode:
		p.encodeLikely(encoding{scope: e.scope, id: e.ID, base: e.old}, e.Size, e.End-e.Offset)
		p.depths[e.ID] = p.depths[e.old] + 1
	default:
		p.encode(encoding{scope: e.scope, id: e.ID}, e.Size)
	}
	p.fates[e.ID] = placed
}

// canLeanOn never allows a base that is yet to be sent, even if the client has it (I6).
func (p *picker) canLeanOn(base object.ID, t object.Type) bool {
	fate := p.fates[base]
	if fate == placed {
		return p.numbers == nil || p.numbers[base] != 0 // The offsets of a checkout's entries are not known.
	}
	return fate == owned && p.thin && !p.filter.concerns(t)
}
