package maintain

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
)

// This file reclaims history that no ref reaches, from lines that have lost their ref.
//
// A base is a prefix, and side branches interleave in it, so it may end with *surplus*: positions that
// the borrower's tip does not reach. That is harmless while some other ref reaches them. Once none
// does, the borrower is rebuilt, and copies the few commits that it wanted from among them:
//
//	old trunk   a  b  c  s  m      m merges the side commit s, whose parent is a
//	topic       <-------->         borrows up to s, and reaches only a and s
//	rebuilt     <>  + a copy of s
//
// Then all that refs borrow is reachable, and what is unreachable is a suffix of each line. Those are
// hidden, fenced and cut (line/cut.go). No position is ever taken from the middle of a line, so no
// delta loses its base, and the cost is one pack however long the line is.

// rebuilders is how many refs a worker rebuilds at a time. They are few so that one ref's copies
// are there for the next to borrow.
const rebuilders = 2

// prefixes is a line.Frontier over many lines.
type prefixes map[line.ID]line.Position

func (p prefixes) extend(id line.ID, to line.Position) {
	if to > p[id] {
		p[id] = to
	}
}

// lineUses is what a scan found of the use of each shared line of one repository.
type lineUses struct {
	// borrowed is by any record. Kept is by refs, and by pins from which a ref can still be restored.
	borrowed, kept prefixes
	// reached is known to be reachable from a ref. Carried is the end of some ref's surplus.
	reached, carried prefixes
	// grace is the period by which pins were judged.
	grace time.Duration
	// purges is the repository's count of those when the scan began.
	purges uint32
}

func newLineUses(grace time.Duration) lineUses {
	return lineUses{borrowed: prefixes{}, kept: prefixes{}, reached: prefixes{}, carried: prefixes{}, grace: grace}
}

func (u lineUses) addLine(r *refdb.Record, expired bool) {
	if r.Exists() && r.Line.Shared() {
		u.reached[r.Line.ID] = math.MaxUint32
	}
	for _, base := range r.Line.Bases {
		u.borrowed.extend(base.ID, base.Position)
		if r.Exists() || !expired {
			u.kept.extend(base.ID, base.Position)
		}
		if r.Exists() {
			u.reached.extend(base.ID, base.Covered)
		}
		if r.Exists() && base.Covered < base.Position {
			u.carried.extend(base.ID, base.Position)
		}
	}
}

// anyStranded reports whether some ref's surplus may be reachable from no ref.
func (u lineUses) anyStranded() bool {
	for id, carried := range u.carried {
		if carried > u.reached[id] {
			return true
		}
	}
	return false
}

// rebuildStranded has those refs rebuilt. Remembering every ref that has surplus would take too much
// memory, so this scans again, which is seldom needed.
func (t *retirement) rebuildStranded(ctx context.Context, u *uses) error {
	if !slices.ContainsFunc(slices.Collect(maps.Values(u.lines)), lineUses.anyStranded) {
		return nil
	}
	var refs findings[*refdb.Record]
	_, err := scanAllShards(ctx, t.Refs, t.Catalog.State(), func(r *refdb.Record) error {
		lines, scanned := u.lines[r.Key.Repo] // The first scan leaves out a repository that is being restored.
		stranded := func(b line.Base) bool { return b.Position > max(b.Covered, lines.reached[b.ID]) }
		if scanned && r.Exists() && slices.ContainsFunc(r.Line.Bases, stranded) {
			refs.add(r)
		}
		return nil
	})
	// Lenders go before their borrowers. Private is rank 0, so it wraps round to come last.
	slices.SortFunc(refs.items, func(a, b *refdb.Record) int { return cmp.Compare(a.Line.Rank-1, b.Line.Rank-1) })
	for _, r := range refs.items {
		t.rebuilding.add(lineKey{r.Key.Repo, r.Line.Name})
	}
	return err
}

// rebuild gives a ref a new line, unless it has left this one. It reports whether a push got in its way.
// That could go on for ever, so the pushes are then asked to do the same work, and whoever wins has done it.
func (w *Worker) rebuild(ctx context.Context, key lineKey) (again bool) {
	brief, cancel := context.WithTimeout(ctx, callTimeout)
	r, err := w.ObjectDB.RefDB.Line(brief, key.repo, key.Name)
	cancel()
	if repo := w.repo(key.repo); err == nil && repo != nil && r.Exists() {
		ctx, spending := budget.StartTask(ctx, "rebuild", budget.Operator) // Dropped history must go on time.
		err = panics.Guard(func() error { return w.pusher.Rebuild(ctx, repo, r) })
		spending.End()
	}
	if again = errors.Is(err, refdb.ErrMoved); again {
		brief, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		err = w.ObjectDB.RefDB.AskToLeave(brief, key.repo, key.Name)
	}
	note(ctx, "rebuild", err)
	return again
}

// keeps returns how much of an expired line should be visible, and whether it takes a mark to make it
// so. A mark is eased if a slow writer got its base in before the fence; a cut is final.
func (u lineUses) keeps(r *refdb.Record) (upTo line.Position, due bool) {
	l := r.Line
	if r.Retiring {
		return min(u.kept[l.ID], l.Len()), true
	}
	unkept := func(m line.Mark) bool { return m.Position > u.kept[m.Line] }
	// A mend of a line that has been cut leaves the hidden rest of its lost pack, which no trim can read.
	endsInHiddenPack := len(l.Packs) > 0 && l.Packs[len(l.Packs)-1].After >= l.Visible()
	return min(u.kept[l.ID], l.Visible()), u.kept[l.ID] == 0 || endsInHiddenPack || slices.ContainsFunc(l.Needs(), unkept)
}

// hide marks a line as retiring, with all hidden that nothing keeps.
func (w *Worker) hide(ctx context.Context, r *refdb.Record, u lineUses) (*refdb.Record, error) {
	after, _ := u.keeps(r)
	if r.Retiring && r.Line.Visible() == after {
		return r, nil
	}
	var needs line.Frontier
	if after > 0 {
		open, err := w.open(r)
		if err != nil {
			return nil, err
		}
		// To hide more is due by a certain time, so it must not wait for a pack. To ease a mark may.
		narrows, patience := after <= r.Line.Visible(), callTimeout
		if narrows {
			patience = min(max(u.grace/4, time.Second), callTimeout/2)
		}
		brief, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		root, err := open.Root(brief, after)
		if err != nil && narrows {
			return w.hideUnread(ctx, r, after, u)
		} else if err != nil {
			return nil, err
		}
		if needs = root.Needs; !narrows {
			return w.ObjectDB.RefDB.Ease(ctx, r, needs, u.grace, u.purges)
		}
	}
	return w.ObjectDB.RefDB.Hide(ctx, r, needs, u.grace)
}

// hideUnread is hide for a position whose needs cannot be read. Whoever borrows it has all of those too.
func (w *Worker) hideUnread(ctx context.Context, r *refdb.Record, after line.Position, u lineUses) (*refdb.Record, error) {
	var needs line.Frontier
	for _, base := range r.Line.Bases {
		needs = needs.With(base.ID, min(base.Position, u.kept[base.ID]))
	}
	return w.ObjectDB.RefDB.Hide(ctx, r, needs.With(r.Line.ID, after), u.grace)
}

func (w *Worker) open(r *refdb.Record) (*objectdb.Line, error) {
	repo := w.repo(r.Key.Repo)
	if repo == nil {
		return nil, refdb.ErrOutdated
	}
	return w.ObjectDB.NewReader(repo).Open(r.Line), nil
}

// cut drops what a mark hid, which the fence has shown that no one borrows.
func (w *Worker) cut(ctx context.Context, r *refdb.Record) error {
	brief, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	dropped, err := w.ObjectDB.RefDB.Cut(brief, r)
	if err != nil {
		return err
	}
	w.large.add(lineKey{r.Key.Repo, r.Line.Name})
	packs := make([]packstore.Location, len(dropped))
	for i, k := range dropped {
		packs[i] = k.Location
	}
	return w.deletePacks(ctx, packs)
}

// trim replaces the last pack of a line that has been cut with one that holds nothing hidden.
func (w *Worker) trim(ctx context.Context, r *refdb.Record, task rewriteTask) (*refdb.Record, error) {
	rewrite := refdb.Rewrite{Line: r.Line.Name, Run: task.run, TrimAfter: r.Line.Visible()}
	trimmed, err := w.ObjectDB.Rewrite(ctx, rewrite, task.to, func(out io.Writer) error {
		p, err := pack.Open(ctx, packstore.Uncached(w.ObjectDB.Packs), task.run[0].Location)
		if err != nil {
			return err
		}
		return p.WritePrefix(ctx, out, rewrite.TrimAfter)
	})
	if errors.Is(err, packstore.ErrFull) {
		return w.punch(ctx, r, task.run[0].Location, err)
	}
	return trimmed, err
}

// punch makes room for a trim that found none. It gives up the extents that hold only what is hidden, which takes no
// write of a pack. If there are none, it returns the trim's failure.
func (w *Worker) punch(ctx context.Context, r *refdb.Record, at packstore.Location, failure error) (*refdb.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	p, err := pack.Open(ctx, packstore.Uncached(w.ObjectDB.Packs), at)
	if err != nil {
		return nil, err
	}
	punched, err := p.PunchAfter(ctx, at, r.Line.Visible())
	if err != nil || punched.Equal(at) {
		return nil, cmp.Or(err, failure)
	}
	return w.ObjectDB.RefDB.Punch(ctx, r, punched)
}
