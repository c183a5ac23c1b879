// Package snapshot is a second copy of the trees and blobs at trunk's tip, each of them whole.
//
// Stored deltas point backward, so the newest files end the longest chains, and to read the tip from its line is to
// read nearly all of history. A push needs a few of those objects as the bases of its deltas, and a shallow clone needs
// them all. Both take them from the snapshot, at a cost that does not depend on the length of history.
//
// A snapshot is a stack of layers. Each holds what some tip reaches and the layers below it lack:
//
//	layer 1    a'           /'  src'          /' -> README, src'     src' -> a', b
//	layer 0    README a b   /   src           /  -> README, src      src  -> a, b
//	           blobs        trees             graph
//
// A layer is a pack of one position, with each folder's files side by side. Its last entry is no object, but the graph of
// its trees (graph.go). So a clone can mark all that a tree reaches in a bitmap, and be sent the marked ranges, with
// nothing inflated (checkout.go). That is how Git serves a clone from reachability bitmaps.
//
// Objects are found by id, and a clone is sent only what its own commit reaches. So a snapshot of any age, or of history
// that has been dropped, gives no wrong answer. It only has less of what is wanted.
package snapshot

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/budget"
)

// Reader reads a snapshot. It opens each layer when it first needs to, and is for one goroutine at a time.
type Reader struct {
	store  packstore.Store
	layers []packstore.Location
	packs  []*pack.Reader
}

// NewReader returns a Reader of some layers, oldest first.
func NewReader(store packstore.Store, layers []packstore.Location) *Reader {
	return &Reader{store: store, layers: layers, packs: make([]*pack.Reader, len(layers))}
}

// Item is a tree or blob of a snapshot. Its entry is whole, but for the sake of a push that rests a delta on it, Depth and
// BaseAt are the depth and the position of the original on its line. BaseAt is zero if the line borrows the original.
type Item struct {
	pack.Entry
	Pack  *pack.Reader
	layer int
}

// Bytes returns the item's entry, which the caller must not change.
func (i Item) Bytes(ctx context.Context) ([]byte, error) { return i.Pack.Bytes(ctx, i.Offset, i.End) }

func (r *Reader) open(ctx context.Context, layer int) (_ *pack.Reader, err error) {
	if r.packs[layer] == nil {
		r.packs[layer], err = pack.Open(ctx, r.store, r.layers[layer])
	}
	return r.packs[layer], err
}

// Find looks up an object. No two layers have the same one, and the oldest has the most.
func (r *Reader) Find(ctx context.Context, id object.ID) (Item, bool, error) {
	if err := budget.Work(ctx, budget.StepBytes); err != nil || id == graphID {
		return Item{}, false, err
	}
	for layer := range r.layers {
		p, err := r.open(ctx, layer)
		if err != nil {
			return Item{}, false, err
		}
		if e, found, err := p.FindEntry(ctx, id); found || err != nil {
			return Item{e, p, layer}, found, err
		}
	}
	return Item{}, false, nil
}

// FindAll looks up many objects, at far less cost than one at a time.
func (r *Reader) FindAll(ctx context.Context, ids []object.ID) (map[object.ID]Item, error) {
	items := map[object.ID]Item{}
	ids = slices.Compact(slices.SortedFunc(slices.Values(ids), object.ID.Compare))
	if err := budget.Work(ctx, len(ids)*budget.StepBytes); err != nil {
		return nil, err
	}
	for layer := range r.layers {
		ids = slices.DeleteFunc(ids, func(id object.ID) bool { return items[id].Pack != nil || id == graphID })
		if len(ids) == 0 {
			break
		}
		p, err := r.open(ctx, layer)
		if err != nil {
			return nil, err
		}
		found, err := p.FindEntries(ctx, ids)
		if err != nil {
			return nil, err
		}
		for _, e := range found {
			items[e.ID] = Item{e, p, layer}
		}
	}
	return items, nil
}
