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
	// Cold says that the new pack was compressed for keeps.
	Cold bool
	// TrimAfter, if not zero, is where the line has been cut, and where the new pack ends.
	TrimAfter line.Position
}

// Rewrite puts a committed draft in place of a run of a line's packs, which go into a ReplacedPacks hold.
// It moves no tip, and goes through however busy the ref is. Whatever the error, the draft may have
// been published, so only a survey may delete it.
func (l *DB) Rewrite(ctx context.Context, rewrite Rewrite, draft *PendingPack) (*Record, error) {
	repo, name, run := draft.at.Name.Repo, rewrite.Line, rewrite.Run
	return l.amendLine(ctx, repo, name, draft, func(r *Record) (*refstore.Txn, error) {
		if slices.ContainsFunc(r.Line.Packs, func(k line.Pack) bool { return k.Name == draft.at.Name }) {
			return nil, nil
		}
		next, ok := r.Line.Replace(run, draft.at)
		if !ok {
			return nil, ErrOutdated
		}
		if rewrite.TrimAfter != 0 {
			if r.Retiring || r.Line.Visible() != rewrite.TrimAfter {
				return nil, ErrOutdated
			}
			next = next.Trim()
		}
		hold := replacedHold(repo, name.Ref, r.Line.Packs[r.Line.PackAt(run[0].Last):][:len(run)])
		r.Line = next
		if rewrite.Cold {
			next.Cold = max(next.Cold, run[len(run)-1].Last)
		}
		txn := &refstore.Txn{Steps: []refstore.Step{hold}}
		draft.guard(txn)
		return txn, nil
	})
}

// replacedHold is the step that keeps packs which a line is losing, for the sake of slow readers.
func replacedHold(repo cluster.RepoID, ref string, packs []line.Pack) refstore.Step {
	hold := Record{Key: holdKey(repo, ref, line.NewID()), Kind: ReplacedPacks, Time: clock.Now()}
	for _, k := range packs {
		hold.Packs = append(hold.Packs, k.Location)
	}
	return hold.put()
}

// Relocation gives a pack of a line other nodes.
type Relocation struct {
	// Pack is as the line had it. If it has since left the line or been moved, the Relocation is void.
	Pack line.Pack
	To   []cluster.NodeID
}

// Done reports whether a line has the pack on its new nodes.
func (m Relocation) Done(l *line.Line) bool { return packOn(l, m.Pack.Name, m.To) >= 0 }

// packOn returns where a line has a pack, if that lists just these nodes, and otherwise -1.
func packOn(l *line.Line, name packstore.Name, nodes []cluster.NodeID) int {
	return slices.IndexFunc(l.Packs, func(k line.Pack) bool { return k.Name == name && slices.Equal(k.Nodes, nodes) })
}

// Relocate records, in one swap, where the copies of some packs of a line now are. The record that it returns
// tells which of the moves are Done.
func (l *DB) Relocate(ctx context.Context, name line.Name, moves ...Relocation) (*Record, error) {
	return l.amendLine(ctx, moves[0].Pack.Name.Repo, name, nil, func(r *Record) (txn *refstore.Txn, _ error) {
		for _, m := range moves {
			if i := packOn(r.Line, m.Pack.Name, m.Pack.Nodes); i >= 0 {
				to := m.Pack.Location
				to.Nodes = m.To
				r.Line, _ = r.Line.Replace(r.Line.Packs[i:i+1], to)
				txn = &refstore.Txn{}
			}
		}
		return txn, nil
	})
}

// SetLost records whether a pack of a line is lost. It fails with ErrOutdated if the pack has left the line,
// or its copies have moved.
func (l *DB) SetLost(ctx context.Context, name line.Name, k line.Pack, lost bool) error {
	_, err := l.amendLine(ctx, k.Name.Repo, name, nil, func(r *Record) (*refstore.Txn, error) {
		i := packOn(r.Line, k.Name, k.Nodes)
		switch {
		case i < 0:
			return nil, ErrOutdated
		case r.Line.Packs[i].Lost == lost:
			return nil, nil
		}
		r.Line = new(*r.Line)
		r.Line.Packs = slices.Clone(r.Line.Packs)
		r.Line.Packs[i].Lost = lost
		return &refstore.Txn{}, nil
	})
	return err
}

// AwaitCopies waits until every node that can reach a shared line's shard goes by what is now written there.
func (l *DB) AwaitCopies(ctx context.Context) { wait.For(ctx, copyLife) }

// amendLine changes the record that has a line, wherever the line is by then. The change edits a
// copy of the record and returns the rest of the transaction, or nil if there is nothing to do. It
// is applied again to each newer record that a swap meets, so it must recognise its own work.
func (l *DB) amendLine(
	ctx context.Context, repo cluster.RepoID, name line.Name, draft *PendingPack,
	change func(*Record) (*refstore.Txn, error),
) (*Record, error) {
	var current *Record
	for range maxAttempts {
		var err error
		if current == nil || !current.has(name) {
			if current, err = l.Line(ctx, repo, name); err != nil {
				return nil, err
			}
		}
		next := *current
		txn, err := change(&next)
		if txn == nil || err != nil {
			return current, err
		}
		txn.Steps = slices.Insert(txn.Steps, 0, next.put())
		next.Seen = l.epoch()
		version, found, err := l.swap(ctx, *txn)
		if err == nil {
			next.Version = version
			l.publish(ctx, &next)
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
			draft.observe(found)
		}
	}
	return nil, refstore.ErrBusy
}
