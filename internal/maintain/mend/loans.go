package mend

import (
	"context"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/objectdb"
)

// loan is a tree or a blob of the gap that a borrower links to, or has a delta against.
//
// A root that needs more of the gap than it covers may use any object in between, though it reaches none of the
// commits that brought it. If the order has changed, those may come too late, and the object is stored early.
type loan struct {
	id object.ID
	t  object.Type
}

// loansOf returns the objects that a root's entries use, and that no surviving pack within its needs has.
func (g *gap) loansOf(ctx context.Context, root objectdb.Root, needed objectdb.Scope) (loans []loan, _ error) {
	use := func(id object.ID, t object.Type) error {
		if _, sent := g.sent.Find(id); !sent || t != object.TypeTree && t != object.TypeBlob {
			return nil
		}
		_, survives, err := needed.FindEntry(ctx, id)
		if !survives {
			loans = append(loans, loan{id, t})
		}
		return err
	}
	if err := use(root.Tree, object.TypeTree); err != nil {
		return nil, err
	}
	p, err := root.Line.Pack(ctx, root.Line.PackAt(root.Position))
	if err != nil {
		return nil, err
	}
	stretch, err := p.Stretch(ctx, root.Position-1, root.Position)
	if err != nil {
		return nil, err
	}
	for e, err := range p.Entries(ctx, stretch) {
		if err == nil {
			err = g.eachUse(ctx, objectdb.Entry{Entry: e, Line: root.Line, Pack: p}, use)
		}
		if err != nil {
			return nil, err
		}
	}
	return loans, nil
}

func (g *gap) eachUse(ctx context.Context, e objectdb.Entry, use func(object.ID, object.Type) error) error {
	base, err := e.Base(ctx)
	if err == nil {
		err = use(base, e.Type)
	}
	if err != nil || e.Type != object.TypeTree {
		return err
	}
	tree, err := g.inflate(ctx, e)
	if err != nil {
		return err
	}
	return object.Added(tree, nil, func(link object.TreeEntry, _ []object.TreeEntry) error {
		return use(link.ID, link.Mode.Type())
	})
}

// inflate returns the content of a surviving entry, whose chain of deltas may lead into the gap.
func (g *gap) inflate(ctx context.Context, e objectdb.Entry) ([]byte, error) {
	data, baseID, err := e.Inflate(ctx)
	if err != nil || baseID.IsZero() {
		return data, err
	}
	var base []byte
	if sent, ok := g.sent.Find(baseID); ok {
		base, err = g.sent.Content(ctx, sent)
	} else if e, err = e.FindBase(ctx, baseID); err == nil {
		base, err = g.inflate(ctx, e)
	}
	if err != nil {
		return nil, err
	}
	return packfile.ApplyDelta(base, data)
}
