package snapshot

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/limit"
)

const (
	// maxLayers bounds the reads of a lookup, and a record (I7). A layer stays while it is growth times the size of those above.
	maxLayers, growth = 6, 3

	// maxObjects bounds a layer, since its writer has about 150 bytes of memory for each (I7).
	maxObjects = 16 << 20
	// MaxBlobsBytes bounds a layer's blobs. Any more are left out.
	MaxBlobsBytes = 4 << 30
	// heldBlobsBytes wait on the writer's own disk, since the cluster is not healthy while a pack is half written.
	heldBlobsBytes = 1 << 30
)

var (
	// A layer of under minLayerBytes is always written again with the next.
	minLayerBytes = limit.Of[int64](256<<10, 512)
	// batchObjects is how many are looked up at once, so that they share the blocks of the indexes.
	batchObjects = limit.Of(16<<10, 3)
)

var errTooMany = errors.New("trunk has too many files for a snapshot")

// Keep returns how many layers are to stay below a new one. That takes what is still in use from the others, as in a
// log-structured merge tree.
func Keep(layers []packstore.Location) int {
	keep := min(len(layers), maxLayers-1)
	var above int64
	for i, at := range slices.Backward(layers) {
		if at.Size < max(growth*above, minLayerBytes) {
			keep = min(keep, i)
		}
		above += at.Size
	}
	return keep
}

// Object is a tree or blob for a new layer. Its Entry is as an Item's.
type Object struct {
	pack.Entry
	// Whole is an entry that is no delta. It is nil for a blob that is to be left out.
	Whole []byte
}

// Source yields some objects in order.
type Source func(context.Context, []object.ID) iter.Seq2[Object, error]

// WriteLayer writes the layer that holds all that a tree reaches and the snapshot lacks.
func (r *Reader) WriteLayer(ctx context.Context, out io.Writer, tree object.ID, source Source, scratchDir string) error {
	graphs, err := r.graphs(ctx)
	if err != nil {
		return err
	}
	w := writer{below: r, graphs: graphs, source: source, out: pack.NewWriter(tree.Format(), out, 0, scratchDir), added: map[object.ID]address{}}
	defer w.out.Discard()
	w.out.HoldBlobs(heldBlobsBytes)
	w.out.StartRoot(pack.Root{})
	_, found, err := r.Find(ctx, tree)
	if !found {
		w.add(child{tree, object.TypeTree})
	}
	for err == nil && len(w.trees.waiting)+len(w.blobs.waiting) > 0 {
		if len(w.blobs.waiting) >= batchObjects || len(w.trees.waiting) == 0 {
			err = w.writeBlobs(ctx)
		} else {
			err = w.writeTrees(ctx)
		}
	}
	if err != nil {
		return err
	}
	return w.close()
}

// writer goes breadth first. It writes objects in the order in which it meets them, so each has its address at once.
type writer struct {
	below  *Reader
	graphs []graph
	source Source
	out    *pack.Writer

	added        map[object.ID]address
	trees, blobs queue
	// unlinked has the children of each tree that is written and not yet in the graph, and unlinkedIDs all their ids.
	unlinked    [][]child
	unlinkedIDs []object.ID
	graph       graphWriter
	leftOut     []address
	blobsBytes  int64
}

type child struct {
	id object.ID
	t  object.Type
}

// queue is the objects of one type that have been met, of which some wait to be written.
type queue struct {
	met     uint32
	waiting []object.ID
}

func (q *queue) nextBatch() []object.ID {
	batch := q.waiting[:min(len(q.waiting), batchObjects)]
	q.waiting = q.waiting[len(batch):]
	return batch
}

// add returns the address of an object that no lower layer has.
func (w *writer) add(c child) address {
	if _, known := w.added[c.id]; !known {
		q := &w.blobs
		if c.t == object.TypeTree {
			q = &w.trees
		}
		w.added[c.id] = addressOf(len(w.graphs), c.t, q.met)
		q.met, q.waiting = q.met+1, append(q.waiting, c.id)
	}
	return w.added[c.id]
}

func (w *writer) write(o Object) error {
	objectsAdded.Inc()
	w.out.StartEntry(o.Entry)
	_, err := w.out.Write(o.Whole)
	return err
}

func (w *writer) writeBlobs(ctx context.Context) error {
	for o, err := range w.source(ctx, w.blobs.nextBatch()) {
		if err != nil {
			return err
		}
		w.blobsBytes += int64(len(o.Whole))
		if len(o.Whole) == 0 || w.blobsBytes > MaxBlobsBytes {
			o.Whole, w.leftOut = nil, append(w.leftOut, w.added[o.ID])
		}
		if err := w.write(o); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) writeTrees(ctx context.Context) error {
	for o, err := range w.source(ctx, w.trees.nextBatch()) {
		if err == nil {
			err = errors.Join(w.write(o), w.noteChildren(o.ID.Format(), o.Whole))
		}
		if err == nil && len(w.unlinkedIDs) >= batchObjects {
			err = w.link(ctx)
		}
		if err != nil {
			return err
		}
	}
	return w.link(ctx)
}

func (w *writer) noteChildren(f object.Format, entry []byte) error {
	header, length, err := packfile.ParseHeader(f, entry)
	if err != nil {
		return err
	}
	tree, err := packfile.Inflate(entry[length:], header.Size)
	if err != nil {
		return err
	}
	var children []child
	err = f.Added(tree, nil, func(e object.TreeEntry, _ []object.TreeEntry) error {
		if t := e.Mode.Type(); t != object.TypeCommit { // a submodule
			children, w.unlinkedIDs = append(children, child{e.ID, t}), append(w.unlinkedIDs, e.ID)
		}
		return nil
	})
	w.unlinked = append(w.unlinked, children)
	return err
}

// link gives the unlinked trees their lists, and queues those of their children that are new.
func (w *writer) link(ctx context.Context) error {
	found, err := w.below.FindAll(ctx, w.unlinkedIDs)
	if err != nil {
		return err
	}
	for _, children := range w.unlinked {
		w.graph.startList()
		for _, c := range children {
			if item, below := found[c.id]; below {
				w.graph.add(w.graphs[item.layer].address(item))
			} else {
				w.graph.add(w.add(c))
			}
		}
	}
	w.unlinked, w.unlinkedIDs = nil, nil
	if len(w.added) > maxObjects {
		return errTooMany
	}
	return nil
}

func (w *writer) close() error {
	w.graph.startList()
	for _, at := range w.leftOut {
		w.graph.add(at)
	}
	w.out.StartEntry(pack.Entry{ID: graphID})
	if _, err := w.out.Write(w.graph.finish()); err != nil {
		return err
	}
	return w.out.Close()
}
