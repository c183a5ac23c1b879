package fetch

import (
	"cmp"
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/pack"
)

// maxSentDepth is the length of chain past which no new delta is made, as the client pays for
// a chain whenever it reads.
var maxSentDepth = 2 * int(pack.MaxDepth)

// arranger turns picks into a plan. It copies every entry whose base the client will have, and has
// each of the others encoded against what stood at its path before.
type arranger struct {
	*picker
	at map[object.ID]int
	// depths are those of the picks in the pack that is sent.
	depths []int
}

// arrange goes through the picks in the order in which they are stored, which has bases first.
func (p *picker) arrange(ctx context.Context) (*plan, error) {
	slices.SortFunc(p.picks, func(a, b pick) int {
		return cmp.Or(cmp.Compare(height(a.Line), height(b.Line)), slices.Compare(a.Line.ID[:], b.Line.ID[:]),
			cmp.Compare(a.Position, b.Position), cmp.Compare(a.Offset, b.Offset))
	})
	a := arranger{picker: p, at: make(map[object.ID]int, len(p.picks)), depths: make([]int, len(p.picks))}
	for i, e := range p.picks {
		a.at[e.ID] = i
	}
	for _, e := range p.picks {
		if err := a.place(ctx, e.ID, 0); err != nil {
			return nil, err
		}
	}
	return p.plan, nil
}

// place adds a pick to the plan, after the base that it takes. Waiting counts the picks that are
// being held back until it is.
func (a *arranger) place(ctx context.Context, id object.ID, waiting int) error {
	if a.fates[id] != picked || waiting > maxSentDepth {
		return nil
	}
	a.fates[id] = placing
	defer func() { a.fates[id] = placed }()
	i := a.at[id]
	e := &a.picks[i]
	base, err := e.Base(ctx)
	if err == nil {
		err = a.place(ctx, base, waiting+1)
	}
	if err != nil {
		return err
	}
	if base.IsZero() || a.canLeanOn(base, e.Type) {
		a.copyEntry(e.Entry, base)
		a.depths[i] = a.depthOver(base)
		return nil
	}
	if err := a.place(ctx, e.old, waiting+1); err != nil {
		return err
	}
	if base = e.old; !a.canLeanOn(base, e.Type) || a.depthOver(base) > maxSentDepth {
		base = object.ID{}
	}
	a.encode(encoding{scope: e.scope, id: id, base: base})
	a.depths[i] = a.depthOver(base)
	return nil
}

// canLeanOn never allows a base that is yet to be sent, even if the client has it (I6).
func (a *arranger) canLeanOn(base object.ID, t object.Type) bool {
	return a.fates[base] == placed || a.fates[base] == owned && a.thin && !a.filter.concerns(t)
}

func (a *arranger) depthOver(base object.ID) int {
	if i, ok := a.at[base]; ok {
		return a.depths[i] + 1
	}
	return 0
}
