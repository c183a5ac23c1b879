package snapshot

import (
	"context"
	"math"

	"github.com/bits-and-blooms/bitset"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/support/budget"
)

const (
	// AllBlobs is the limit that omits no blob.
	AllBlobs = math.MaxInt64
	// treeWorkBytes is the work of marking a tree's children.
	treeWorkBytes = 128
)

// Checkout is the set of a snapshot's objects that one fetch will be sent. It takes a bit for each that the snapshot has.
type Checkout struct {
	*Reader
	// For each layer there is its graph, and a bit for each of its entries.
	graphs []graph
	marks  []*bitset.BitSet
}

// NewCheckout returns an empty Checkout.
func (r *Reader) NewCheckout(ctx context.Context) (*Checkout, error) {
	graphs, err := r.graphs(ctx)
	c := &Checkout{Reader: r, graphs: graphs}
	for _, g := range graphs {
		c.marks = append(c.marks, bitset.New(uint(g.blobs+g.trees)+1)) // The last stays clear, and so ends a run.
	}
	return c, err
}

// Add adds an item and all that it reaches, but for the blobs of blobBytes or more. All trees must be added with one limit.
func (c *Checkout) Add(ctx context.Context, item Item, blobBytes int64) (err error) {
	for stack := []address{c.graphs[item.layer].address(item)}; len(stack) > 0 && err == nil; {
		at := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		g, marks := &c.graphs[at.layer()], c.marks[at.layer()]
		switch number := uint(g.number(at)); {
		case marks.Test(number):
		case at.isTree():
			marks.Set(number)
			if err = budget.Work(ctx, treeWorkBytes); err == nil {
				stack, err = g.appendList(ctx, stack, at.index())
			}
		case blobBytes == AllBlobs:
			marks.Set(number)
		case blobBytes > 0:
			var e pack.Entry
			e, err = g.pack.Entry(ctx, at.index())
			marks.SetTo(number, e.Size < blobBytes)
		}
	}
	return err
}

// Has reports whether an object is in the checkout.
func (c *Checkout) Has(ctx context.Context, id object.ID) (bool, error) {
	item, found, err := c.Find(ctx, id)
	return found && c.marks[item.layer].Test(uint(item.Number)), err
}

// Visit passes on each object of the checkout once: in a run of entries, or else as a blob that is left out.
func (c *Checkout) Visit(ctx context.Context, run func(*pack.Reader, pack.Run) error, leftOut func(pack.Entry) error) error {
	for layer, g := range c.graphs {
		marks := c.marks[layer].Clone()
		if err := g.visitLeftOut(ctx, marks, leftOut); err != nil {
			return err
		}
		rows := g.pack.Sequential()
		for first, more := marks.NextSet(0); more; {
			stop, _ := marks.NextClear(first)
			entries, err := rows.Locate(ctx, uint32(first), uint32(stop))
			if err == nil {
				err = run(g.pack, entries)
			}
			if err != nil {
				return err
			}
			objectsSent.Add(float64(entries.Count))
			first, more = marks.NextSet(stop)
		}
	}
	return nil
}

// visitLeftOut clears the marks of those that it visits.
func (g *graph) visitLeftOut(ctx context.Context, marks *bitset.BitSet, visit func(pack.Entry) error) error {
	blobs, err := g.appendList(ctx, nil, g.trees)
	for i := 0; i < len(blobs) && err == nil; i++ {
		if number := blobs[i].index(); marks.Test(uint(number)) {
			marks.Clear(uint(number))
			var e pack.Entry
			if e, err = g.pack.Entry(ctx, number); err == nil {
				err = visit(e)
			}
		}
	}
	return err
}
