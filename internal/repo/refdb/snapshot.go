package refdb

import (
	"context"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// AddLayer gives a line the snapshot that was made from one of its records: the first so many layers of that record's, and
// then a committed pending pack. It fails with ErrOutdated if the line no longer has those layers.
func (db *DB) AddLayer(ctx context.Context, from *Record, kept int, pending *PendingPack) (*Record, error) {
	layer := pending.at.Resolve(db.State()) // It is not repaired, so it does not follow its shard.
	next := line.Snapshot{Layers: append(from.Line.Snapshot.Below(kept).Layers, layer), Tip: from.Tip, Last: from.Line.Len()}
	return db.amendLine(ctx, from.Key.Repo, from.Line.Name, pending, func(r *Record) (*refstore.Txn, error) {
		now := r.Line.Snapshot
		if now.Layer(pending.at.Name) >= 0 {
			return nil, nil
		}
		hasKept := kept == 0 || now.Layer(next.Layers[kept-1].Name) == kept-1
		// A recovery may have undone the tip, and a snapshot must hold nothing that its line lacks.
		if !r.Exists() || !hasKept || db.void(from) {
			return nil, ErrOutdated
		}
		txn := replaceSnapshot(r, kept, next)
		pending.guard(txn)
		return txn, nil
	})
}

// DropLayer takes a layer out of a line's snapshot, if it is there, with all those above it.
func (db *DB) DropLayer(ctx context.Context, name line.Name, layer packstore.Name) (*Record, error) {
	return db.amendLine(ctx, layer.Repo, name, nil, func(r *Record) (*refstore.Txn, error) {
		kept := r.Line.Snapshot.Layer(layer)
		if kept < 0 {
			return nil, nil
		}
		return replaceSnapshot(r, kept, r.Line.Snapshot.Below(kept)), nil
	})
}

// replaceSnapshot changes a record, and returns a transaction that pins the layers which it does not keep.
func replaceSnapshot(r *Record, kept int, next line.Snapshot) *refstore.Txn {
	pin := replacedPin(r.Key.Repo, r.Line.Ref, nil)
	pin.Packs = r.Line.Snapshot.Layers[kept:]
	r.Line = new(*r.Line)
	r.Line.Snapshot = next
	if len(pin.Packs) == 0 {
		return &refstore.Txn{}
	}
	return &refstore.Txn{Steps: []refstore.Step{pin.put()}}
}
