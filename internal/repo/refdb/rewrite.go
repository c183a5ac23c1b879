package refdb

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wait"
)

// Rewrite stores some positions of a line anew.
type Rewrite struct {
	Line line.Name
	// Run is consecutive packs of the line.
	Run []line.Pack
	// Cold says that the new pack was recompressed for long-term storage.
	Cold bool
	// TrimAfter, if not zero, is where the line has been cut, and where the new pack ends.
	TrimAfter line.Position
}

// Rewrite puts a committed pending pack in place of a run of a line's packs, which go into a ReplacedPacks pin.
// The new pack is marked as lost if any of those is.
// It moves no tip, and goes through however busy the ref is. Whatever the error, the pending pack may have
// been published, so only a shard scan may delete it.
func (db *DB) Rewrite(ctx context.Context, rewrite Rewrite, pending *PendingPack) (*Record, error) {
	repo, name, run := pending.at.Name.Repo, rewrite.Line, rewrite.Run
	return db.amendLine(ctx, repo, name, pending, func(r *Record) (*refstore.Txn, error) {
		if slices.ContainsFunc(r.Line.Packs, func(k line.Pack) bool { return k.Name == pending.at.Name }) {
			return nil, nil
		}
		next, ok := r.Line.Replace(run, pending.at)
		if !ok {
			return nil, ErrOutdated
		}
		replaced := r.Line.Packs[r.Line.PackAt(run[0].Last):][:len(run)]
		next.Packs[next.PackAt(run[0].Last)].Extents = whereNow(pending.at.Extents, r.Line)
		next.Packs[next.PackAt(run[0].Last)].Lost = slices.ContainsFunc(replaced, func(k line.Pack) bool { return k.Lost })
		if rewrite.TrimAfter != 0 {
			if r.Retiring || r.Line.Visible() != rewrite.TrimAfter {
				return nil, ErrOutdated
			}
			next = next.Trim()
		}
		pin := replacedPin(repo, name.Ref, replaced)
		if pending.at.InBucket() {
			pin.Successor = &Successor{pending.at, name.ID}
		}
		txn := &refstore.Txn{Steps: []refstore.Step{pin.put()}}
		r.Line = next
		if rewrite.Cold {
			next.Cold = max(next.Cold, run[len(run)-1].Last)
		}
		pending.guard(txn)
		return txn, db.guardBucket(txn, pending)
	})
}

// Refill puts a committed pending pack in place of the lost positions after after, up to last.
func (db *DB) Refill(ctx context.Context, name line.Name, pending *PendingPack, after, last line.Position) (*Record, error) {
	repo := pending.at.Name.Repo
	return db.amendLine(ctx, repo, name, pending, func(r *Record) (*refstore.Txn, error) {
		if slices.ContainsFunc(r.Line.Packs, func(k line.Pack) bool { return k.Name == pending.at.Name }) {
			return nil, nil
		}
		next, replaced, ok := r.Line.Refill(pending.at, after, last)
		if !ok {
			return nil, ErrOutdated
		}
		txn := &refstore.Txn{}
		if len(replaced) > 0 {
			txn.Steps = append(txn.Steps, replacedPin(repo, name.Ref, replaced).put())
		}
		r.Line = next
		pending.guard(txn)
		return txn, nil
	})
}

// whereNow returns some extents, with those that a line has too on the nodes that it lists. They may have been moved
// since they were shared. They cannot have been deleted, as the line still has the packs that they came from (I5).
func whereNow(extents []packstore.Location, l *line.Line) []packstore.Location {
	extents = slices.Clone(extents)
	for i, x := range extents {
		if now, shared := l.Part(x.Name); shared {
			extents[i] = now
		}
	}
	return extents
}

// guardBucket makes a transaction fail if its pack went to a bucket that the cluster has since moved from. A location
// does not say which bucket it means. A move raises the policy watermark, which stops a writer that has not heard.
func (db *DB) guardBucket(txn *refstore.Txn, pending *PendingPack) error {
	if !pending.at.InBucket() {
		return nil
	}
	state := db.catalog.State()
	if state.Bucket != pending.bucket {
		return ErrOutdated
	}
	txn.Relies.Policy = state.Revision
	return nil
}

// replacedPin keeps packs which a line is losing, for the sake of slow readers.
func replacedPin(repo cluster.RepoID, ref string, packs []line.Pack) *Record {
	pin := &Record{Key: pinKey(repo, ref, line.NewID()), Kind: ReplacedPacks, Time: clock.Now()}
	for _, k := range packs {
		pin.Packs = append(pin.Packs, k.Location)
	}
	return pin
}

// Relocation gives a part of a line other nodes.
type Relocation struct {
	// Pack is as the line had it. If it has since left the line or been moved, the Relocation is void.
	Pack line.Pack
	To   []cluster.NodeID
}

// Done reports whether a line has the pack on its new nodes.
func (rel Relocation) Done(l *line.Line) bool {
	now, named := l.Part(rel.Pack.Name)
	return named && slices.Equal(now.Nodes, rel.To)
}

// Relocate records, in one swap, where the copies of some packs of a line now are. The record that it returns
// tells which of the relocations are Done.
func (db *DB) Relocate(ctx context.Context, name line.Name, relocations ...Relocation) (*Record, error) {
	return db.amendLine(ctx, relocations[0].Pack.Name.Repo, name, nil, func(r *Record) (txn *refstore.Txn, _ error) {
		for _, rel := range relocations {
			if next, ok := r.Line.Relocate(rel.Pack.Location, rel.To); ok {
				r.Line, txn = next, &refstore.Txn{}
			}
		}
		return txn, nil
	})
}

// MarkLost records that a pack of a line is lost. It fails with ErrOutdated if the pack has left the line,
// or its copies have moved.
func (db *DB) MarkLost(ctx context.Context, name line.Name, k line.Pack) error {
	_, err := db.amendLine(ctx, k.Name.Repo, name, nil, func(r *Record) (*refstore.Txn, error) {
		return setLost(r, k, true)
	})
	return err
}

// MarkFound is the opposite of MarkLost.
func (db *DB) MarkFound(ctx context.Context, name line.Name, k line.Pack) (*Record, error) {
	return db.amendLine(ctx, k.Name.Repo, name, nil, func(r *Record) (*refstore.Txn, error) { return setLost(r, k, false) })
}

func setLost(r *Record, k line.Pack, lost bool) (*refstore.Txn, error) {
	i := slices.IndexFunc(r.Line.Packs, func(now line.Pack) bool { return now.Equal(k.Location) && now.After == k.After })
	switch {
	case i < 0:
		return nil, ErrOutdated
	case r.Line.Packs[i].Lost == lost:
		return nil, nil
	}
	r.Line, _ = r.Line.Replace(r.Line.Packs[i:i+1], r.Line.Packs[i].Location)
	r.Line.Packs[i].Lost = lost
	return &refstore.Txn{}, nil
}

// AwaitCopies waits until every node that can reach a shared line's shard goes by what is now written there.
func (db *DB) AwaitCopies(ctx context.Context) { wait.For(ctx, CopyTTL) }

// amendLine changes the record that has a line, wherever the line is by then. The change edits a
// copy of the record and returns the rest of the transaction, or nil if there is nothing to do. It
// is applied again to each newer record that a swap meets, so it must recognise its own work.
func (db *DB) amendLine(
	ctx context.Context, repo cluster.RepoID, name line.Name, pending *PendingPack,
	change func(*Record) (*refstore.Txn, error),
) (*Record, error) {
	var current *Record
	for range maxAttempts {
		var err error
		if current == nil || !current.has(name) {
			if current, err = db.Line(ctx, repo, name); err != nil {
				return nil, err
			}
		}
		next := *current
		txn, err := change(&next)
		if txn == nil || err != nil {
			return current, err
		}
		txn.Steps = slices.Insert(txn.Steps, 0, next.put())
		next.Seen = db.epoch()
		version, found, err := db.swap(ctx, *txn)
		if err == nil {
			next.Version = version
			db.publish(ctx, &next)
			return &next, nil
		}
		if _, fenced := errors.AsType[*refstore.FencedError](err); fenced {
			return nil, ErrOutdated
		}
		if !retryable(err) {
			return nil, err
		}
		current = nil
		if found != nil {
			current = found[0]
			pending.observe(found)
		}
	}
	return nil, refstore.ErrBusy
}
