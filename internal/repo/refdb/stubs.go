package refdb

import (
	"context"
	"iter"

	"coppice.dev/coppice/internal/store/refstore"
)

// A listing skips a crowd of refs by their prefix, and so cannot find the few that others make among them. Each of those has a
// *stub*: a copy of its tip under a key of another kind, where stubs sort apart from the crowd. This is a secondary index. A stub
// is in its ref's slot, and the swap that moves or deletes the ref does the same to it, so the two always agree (I3, I4).

func stubKey(ref refstore.Key) refstore.Key {
	ref.Kind = refstore.KindStub
	return ref
}

// keepStub has an update's transaction write the stub of next, or delete it if the ref is to go. A stub keeps the name of whoever
// created its ref. One that has been removed is not made again.
func (db *DB) keepStub(ctx context.Context, u Update, current, next *Record, txn *refstore.Txn) error {
	creates := !current.Exists() && next.Exists() && u.Stubbed != nil && u.Stubbed()
	if !creates && !current.Stubbed {
		return nil
	}
	read, errs := db.read(ctx, stubKey(current.Key))
	stub := read[0]
	switch {
	case errs[0] != nil:
		return errs[0]
	case creates:
		stub.Kind, stub.Pusher = Stub, u.Pusher
	case stub.Kind == Absent:
		return nil
	case !next.Exists():
		txn.Steps = append(txn.Steps, stub.remove())
		return nil
	}
	stub.Tip, stub.Peeled, stub.Time, next.Stubbed = next.Tip, next.Peeled, next.Time, true
	txn.Steps = append(txn.Steps, stub.put())
	return nil
}

// Stubs yields those of a range in name order. It sets the range's Kind itself.
func (db *DB) Stubs(ctx context.Context, r refstore.Range) iter.Seq2[*Record, error] {
	r.Kind = refstore.KindStub
	return db.decoded(ctx, r)
}

// StubChanges is Changes for stubs. One that has gone is Absent.
func (db *DB) StubChanges(
	ctx context.Context, r refstore.Range, since refstore.Checkpoint,
) ([]*Record, refstore.Checkpoint, error) {
	r.Kind = refstore.KindStub
	entries, next, err := db.store.Changes(ctx, r, since)
	stubs := make([]*Record, len(entries))
	for i := 0; i < len(entries) && err == nil; i++ {
		stubs[i], err = Decode(entries[i])
	}
	return stubs, next, err
}

// RemoveStub deletes a stub that the catalog of some revision has no use for, unless it has changed since it was read, or a later
// catalog has been enforced.
func (db *DB) RemoveStub(ctx context.Context, stub *Record, revision int64) error {
	_, found, err := db.swap(ctx, refstore.Txn{Relies: refstore.Fence{Policy: revision}, Steps: []refstore.Step{stub.remove()}})
	if found != nil {
		return nil
	}
	return err
}
