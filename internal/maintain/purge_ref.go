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
	"coppice.dev/coppice/internal/service/mergequeue"
	"coppice.dev/coppice/internal/store/refstore"
)

// To purge a ref is to end the grace period of the lines that it has left, and to hide them at once, as retirement would in
// its own time (cut.go). So a purge keeps no state and deletes nothing: the packs go as any others do, by the fence (I5).
// If it is cut short, the workers finish it.

const (
	// maxHideAttempts bounds how often a pin is read again, while workers change it.
	maxHideAttempts = 8
	// A purge drops its ref's pins in the first of maxPasses, and up to maxLitter of the queue's in each other. It names any more (I7).
	maxPasses, maxLitter = 4, 4096
)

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
	// Meant, if not nil, chooses among the ref's pins.
	Meant func(pin *refdb.Record) bool
	// RestartPushes returns once no push that has begun can land without being built again.
	RestartPushes func(context.Context) error
	// OnProgress, if not nil, is called often while the search for holders gets on, which may take minutes. By then the ref is purged.
	OnProgress func()
}

// Run hides the history, stops the writers that have seen it, and only then looks for the refs that hold it.
// So every ref that has taken any of it from the purged lines is named.
//
// What the merge queue has deleted of its own is purged in the same way, if it holds the history. There may be thousands of those.
func (p RefPurge) Run(ctx context.Context) (Holders, error) {
	pins, err := p.pins(ctx)
	if err != nil {
		return Holders{}, err
	}
	dropped := newDroppedHistory(p.Store.NewReader(p.Repo))
	dropped.read(ctx, p.Ref, p.KeepsRef, pins) // Their packs may go as soon as their grace has ended.
	purged := map[line.Name]bool{}
	for pass := 1; ; pass++ {
		lines := linesOf(pins)
		if err := p.drop(ctx, pins, lines); err != nil {
			return Holders{}, err
		}
		for _, name := range lines {
			purged[name] = true
		}
		if pins, err = p.findHolders(ctx, dropped, purged); err != nil || len(pins) == 0 || pass == maxPasses {
			return dropped.holders, err
		}
	}
}

// drop ends the grace of some pins, hides what nothing keeps of some lines, and fences all who have seen more of those.
func (p RefPurge) drop(ctx context.Context, pins []*refdb.Record, lines []line.Name) error {
	db, keys := p.Store.RefDB, []refstore.Key{{Kind: refstore.KindRef, Repo: p.Repo.ID, Name: p.Ref}}
	for _, pin := range pins {
		if err := db.EndGrace(ctx, p.Repo.ID, pin.Line.Name); err != nil && !errors.Is(err, refdb.ErrNoLine) {
			return err
		}
		if pin.NeedsCopy() {
			keys = append(keys, pin.Key)
		}
	}
	if err := p.hide(ctx, lines); err != nil {
		return err
	}
	db.AwaitCopies(ctx)
	if err := cmp.Or(db.RenewCopies(ctx, keys, refstore.Fence{}), p.RestartPushes(ctx), db.FenceBorrowers(ctx)); err != nil {
		return err
	}
	return p.hide(ctx, lines) // Until the fence, a worker could ease a mark for a borrower that it had seen before the purge.
}

// findHolders names the holders afresh, and returns those that are the queue's litter.
func (p RefPurge) findHolders(ctx context.Context, dropped *droppedHistory, purged map[line.Name]bool) (litter []*refdb.Record, _ error) {
	search := dropped.newCopySearch(p.noteProgress)
	err := p.scan(ctx, func(r *refdb.Record) {
		p.noteProgress()
		search.add(ctx, r)
	})
	if search.finish(ctx); err != nil {
		return nil, err
	}
	dropped.findOnOtherLines(ctx, p.noteProgress)
	dropped.holders.Refs, dropped.holders.More = []Holder{}, false
	err = p.scan(ctx, func(r *refdb.Record) {
		p.noteProgress()
		// What is left of the purged lines is there for borrowers, which are named in their own right.
		expired := p.hasExpired(r)
		if expired && purged[r.Line.Name] || !dropped.isHeldBy(r, expired) {
			return
		}
		dropped.name(r)
		if !r.Exists() && cluster.MadeByQueue(r.Ref()) && len(litter) < maxLitter {
			litter = append(litter, r)
		}
	})
	// While its branch has the history, so has nearly all that a queue makes, and its authors' undo would go to no purpose.
	return slices.DeleteFunc(litter, func(r *refdb.Record) bool {
		return slices.Contains(dropped.holders.Refs, Holder{Ref: mergequeue.BranchOf(r.Ref())})
	}), err
}

func (p RefPurge) noteProgress() {
	if p.OnProgress != nil {
		p.OnProgress()
	}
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
		if pin.Kind == refdb.FormerLine && (p.Meant == nil || p.Meant(pin)) {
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
		if upTo, due := uses.keeps(r); due && upTo <= r.Line.Visible() && err == nil { // Only workers ease a mark.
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
