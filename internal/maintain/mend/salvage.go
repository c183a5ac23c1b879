package mend

import (
	"context"
	"errors"
	"io"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push"
)

// Wanted says what a clone is to send.
type Wanted = push.Wanted

// Wanted returns what to send to salvage the ref that has a line, which is nothing if there is no need.
func (m *Mender) Wanted(ctx context.Context, repo *cluster.Repo, name line.Name) (o Wanted, _ error) {
	r, err := m.wrecked(ctx, repo, name)
	if r == nil || err != nil {
		return o, err
	}
	return m.pusher.Lacking(ctx, repo, r)
}

// Salvage gives the ref that has a line a new one, from what has survived and from a Git pack.
func (m *Mender) Salvage(ctx context.Context, repo *cluster.Repo, name line.Name, upload io.Reader) error {
	r, err := m.wrecked(ctx, repo, name)
	if r == nil || err != nil {
		return err
	}
	err = m.pusher.Salvage(ctx, repo, r, upload)
	if _, refused := errors.AsType[*push.Refusal](err); refused || errors.Is(err, line.ErrLost) {
		return cannot("%v", err)
	}
	if err == nil && r.Ref() == repo.Trunk {
		m.store.RefDB.AwaitCopies(ctx)
	}
	return err
}

// wrecked returns a line's record, or nil unless it is that of a ref or a restorable pin which rests on a lost pack. It fails if another
// ref lends it that pack, or else each of that ref's borrowers would store its own copy of the same history.
// For the same reason trunk waits for no one.
func (m *Mender) wrecked(ctx context.Context, repo *cluster.Repo, name line.Name) (*refdb.Record, error) {
	r, err := m.store.RefDB.Line(ctx, repo.ID, name)
	if errors.Is(err, refdb.ErrNoLine) {
		return nil, nil
	} else if err != nil {
		return nil, err
	} else if !r.Exists() && !m.store.RefDB.Restorable(r) {
		return nil, nil
	}
	var names []line.Name
	for _, base := range r.Line.Bases {
		names = append(names, base.Name)
	}
	lenders, errs := m.store.RefDB.Lines(ctx, repo.ID, names)
	reader, damaged := m.store.NewReader(repo), r.Line.FirstLost() != nil
	for i, base := range r.Line.Bases {
		if errors.Is(errs[i], refdb.ErrNoLine) || errs[i] == nil && lenders[i].Line.Len() < base.Position {
			return nil, cannot("a recovery has undone some of its history on %s", base.Ref)
		} else if errs[i] != nil {
			return nil, errs[i]
		}
		lender := reader.Open(lenders[i].Line)
		sound, err := objectdb.Scope{{Line: lender, Last: base.Position}}.Sound(ctx)
		switch {
		case reader.NoteUnreadable(ctx, err):
			return nil, refdb.ErrOutdated
		case err != nil:
			return nil, err
		case sound[0].Last == base.Position:
		case r.Ref() != repo.Trunk && lenders[i].Exists() && !isSevered(ctx, lender):
			return nil, cannot("it rests on %s, which must be mended first", base.Ref)
		default:
			damaged = true
		}
	}
	if !damaged {
		return nil, nil
	}
	return r, nil
}

// isSevered reports whether a line's ref can only be deleted, so that no salvage need wait for it.
func isSevered(ctx context.Context, l *objectdb.Line) bool {
	sound, _ := l.Unsevered(ctx)
	return sound != l
}
