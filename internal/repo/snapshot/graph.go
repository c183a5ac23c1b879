package snapshot

import (
	"context"
	"encoding/binary"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/pack"
)

// A layer's graph is some lists of addresses: for each of its trees the children, and then the blobs that are left out.
// It is stored in compressed sparse row form, as words of four bytes:
//
//	| where each list starts, and where the last one ends | the lists |
const wordBytes = 4

// graphID is the id of the entry that holds the graph.
var graphID object.ID

var be = binary.BigEndian

// address names a tree or blob by its layer, and by its index among that layer's trees or blobs.
type address uint32

const (
	indexBits         = 28
	treeBit   address = 1 << indexBits
)

func addressOf(layer int, t object.Type, index uint32) address {
	a := address(layer)<<(indexBits+1) | address(index)
	if t == object.TypeTree {
		a |= treeBit
	}
	return a
}

func (a address) layer() int    { return int(a >> (indexBits + 1)) }
func (a address) isTree() bool  { return a&treeBit != 0 }
func (a address) index() uint32 { return uint32(a % treeBit) }

// graph reads that of one layer.
type graph struct {
	pack         *pack.Reader
	blobs, trees uint32
	offset       int64
}

func (r *Reader) graphs(ctx context.Context) ([]graph, error) {
	graphs := make([]graph, len(r.layers))
	for layer := range graphs {
		p, err := r.open(ctx, layer)
		if err != nil {
			return nil, err
		}
		all, err := p.Stretch(ctx, 0, 1)
		if err != nil {
			return nil, err
		}
		last, err := p.Entry(ctx, all.Count()-1)
		if err != nil {
			return nil, err
		}
		graphs[layer] = graph{pack: p, blobs: all.Blobs.Count, trees: all.Structure.Count - 1, offset: last.Offset}
	}
	return graphs, nil
}

// address is for an item of the graph's layer.
func (g *graph) address(item Item) address {
	if item.Type == object.TypeTree {
		item.Number -= g.blobs
	}
	return addressOf(item.layer, item.Type, item.Number)
}

// number is the inverse of address.
func (g *graph) number(a address) uint32 {
	if a.isTree() {
		return g.blobs + a.index()
	}
	return a.index()
}

// appendList appends the children of the tree with some index, last first. The index after the last tree's has the
// blobs that are left out.
func (g *graph) appendList(ctx context.Context, to []address, index uint32) ([]address, error) {
	words := func(from, to uint32) ([]byte, error) {
		return g.pack.Bytes(ctx, g.offset+wordBytes*int64(from), g.offset+wordBytes*int64(to))
	}
	bounds, err := words(index, index+2)
	if err != nil {
		return nil, err
	}
	lists := g.trees + 2
	list, err := words(lists+be.Uint32(bounds), lists+be.Uint32(bounds[wordBytes:]))
	for end := len(list); end > 0 && err == nil; end -= wordBytes {
		to = append(to, address(be.Uint32(list[end-wordBytes:])))
	}
	return to, err
}

// graphWriter takes a graph's lists in order.
type graphWriter struct{ starts, lists []byte }

func (w *graphWriter) startList() {
	w.starts = be.AppendUint32(w.starts, uint32(len(w.lists)/wordBytes))
}

func (w *graphWriter) add(a address) { w.lists = be.AppendUint32(w.lists, uint32(a)) }

func (w *graphWriter) finish() []byte {
	w.startList()
	return append(w.starts, w.lists...)
}
