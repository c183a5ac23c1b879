package maintain

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// To purge a ref is to end the grace period of the lines that it has left, and to hide them at once, as retirement would in
// its own time (cut.go). So a purge keeps no state and deletes nothing: the packs go as any others do, by the fence (I5).
// If it is cut short, the workers finish it.

// maxHideAttempts bounds how often a pin is read again, while workers change it.
const maxHideAttempts = 8

// ErrNothingToPurge says that a ref has left no line, or none that is still kept.
var ErrNothingToPurge = errors.New("nothing to purge")

// RefPurge drops all the history that a ref has been forced away from or deleted with, unless another ref holds it.
type RefPurge struct {
	Store   *objectdb.Store
	Catalog cluster.Catalog
	Repo    *cluster.Repo
	Ref     string
	// KeepsRef says that the ref is meant to stay, so that what it now has is no part of that history.
	KeepsRef bool
	// RestartPushes returns once no push that has begun can land without being built again.
	RestartPushes func(context.Context) error
}

// Run hides the history, stops the writers that have seen it, and only then looks for the refs that hold it.
// So every ref that has taken any of it from the purged lines is named.
func (p RefPurge) Run(ctx context.Context) (Holders, error) {
	db := p.Store.RefDB
	pins, err := p.pins(ctx)
	if err != nil {
		return Holders{}, err
	}
	dropped := newDroppedHistory(p.Store.NewReader(p.Repo))
	dropped.read(ctx, p.Ref, p.KeepsRef, pins) // Their packs may go as soon as their grace has ended.
	for _, pin := range pins {
		if err := db.EndGrace(ctx, p.Repo.ID, pin.Line.Name); err != nil && !errors.Is(err, refdb.ErrNoLine) {
			return Holders{}, err
		}
	}
	lines := linesOf(pins)
	if err := p.hide(ctx, lines); err != nil {
		return Holders{}, err
	}
	db.AwaitCopies(ctx)
	if err := cmp.Or(p.RestartPushes(ctx), db.FenceBorrowers(ctx)); err != nil {
		return Holders{}, err
	}
	dropped.findCopies(ctx)
	err = p.scan(ctx, func(r *refdb.Record) {
		// What is left of those lines is there for borrowers, which are named in their own right.
		if expired := p.hasExpired(r); !expired || !slices.Contains(lines, r.Line.Name) {
			dropped.note(r, expired)
		}
	})
	return dropped.holders, err
}

// linesOf returns the lines of some pins, the private ones first, and then their bases, which only they may have kept.
func linesOf(pins []*refdb.Record) (names []line.Name) {
	slices.SortStableFunc(pins, func(a, b *refdb.Record) int { return cmp.Compare(a.Line.Rank, b.Line.Rank) })
	for _, pin := range pins {
		names = append(names, pin.Line.Name)
	}
	for _, pin := range pins {
		for _, base := range pin.Line.Bases {
			if !slices.Contains(names, base.Name) {
				names = append(names, base.Name)
			}
		}
	}
	return names
}

func (p RefPurge) scan(ctx context.Context, visit func(*refdb.Record)) error {
	for r, err := range p.Store.RefDB.Scan(ctx, p.Repo.ID) {
		if err != nil {
			return err
		}
		if r.Exists() || r.Kind == refdb.FormerLine {
			visit(r)
		}
	}
	return nil
}

// pins returns those of the lines that the ref has left.
func (p RefPurge) pins(ctx context.Context) (pins []*refdb.Record, _ error) {
	for pin, err := range p.Store.RefDB.Pins(ctx, p.Repo.ID, p.Ref) {
		if err != nil {
			return nil, err
		}
		if pin.Kind == refdb.FormerLine {
			pins = append(pins, pin)
		}
	}
	if len(pins) == 0 {
		return nil, ErrNothingToPurge
	}
	return pins, nil
}

func (p RefPurge) hasExpired(r *refdb.Record) bool {
	return r.Kind == refdb.FormerLine && clock.Since(r.Time) >= p.Store.RefDB.Grace()
}

// hide hides what nothing keeps of those lines whose pins have served their time. Only a shared one takes a scan for borrowers,
// so the usual purge has its effect even while some other shard is down.
func (p RefPurge) hide(ctx context.Context, lines []line.Name) (err error) {
	w, uses := &Worker{Config: Config{ObjectDB: p.Store, Catalog: p.Catalog}}, newLineUses(p.Store.RefDB.Grace())
	findBorrowers := sync.OnceValue(func() error {
		return p.scan(ctx, func(r *refdb.Record) { uses.addLine(r, p.hasExpired(r)) })
	})
	attempt := func(name line.Name) error {
		r, err := p.Store.RefDB.Line(ctx, p.Repo.ID, name)
		if err != nil || !p.hasExpired(r) {
			return err
		}
		if r.Line.Shared() {
			err = findBorrowers()
		}
		if _, due := uses.keeps(r); due && err == nil {
			_, err = w.hide(ctx, r, uses)
		}
		return err
	}
	for _, name := range lines {
		for range maxHideAttempts {
			err = attempt(name)
			if _, raced := errors.AsType[*refstore.ConflictError](err); !raced && !errors.Is(err, refdb.ErrOutdated) {
				break
			}
		}
		if err != nil && !errors.Is(err, refdb.ErrNoLine) {
			return err
		}
	}
	return nil
}
