package mend

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/panics"
)

// linesAtOnce is how many borrowers are read at a time.
const linesAtOnce = 32

// claim is what a surviving root, or a ref's tip, says about the gap.
type claim struct {
	// orphaned is its parents that are in no surviving pack. They are within needs.
	orphaned []object.ID
	needs    line.Frontier
	// covers, unless it is zero, is a position up to which they reach everything.
	covers line.Position
	// certain means that they are in this gap, since needs includes no other.
	certain bool
	// ownLost, if not, is the last lost position that it needs of its own line.
	ownLost line.Position
	loans   []loan
}

// gatherClaims reads the gap's line, and every line that borrows some of the gap.
func (g *gap) gatherClaims(ctx context.Context) (err error) {
	if g.claims, err = g.claimsOf(ctx, g.record); err != nil || !g.line.Shared() {
		return err
	}
	var mu sync.Mutex
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(linesAtOnce)
	for r, err := range g.store.RefDB.Scan(ctx, g.record.Key.Repo) {
		if err != nil {
			return cmp.Or(readers.Wait(), err)
		}
		if !hasHistory(r) {
			continue
		}
		if base, _ := r.Line.Base(g.line.ID); base.Position <= g.after {
			continue
		}
		readers.Go(func() (err error) {
			defer panics.Catch(&err)
			claims, err := g.claimsOf(ctx, r)
			mu.Lock()
			defer mu.Unlock()
			g.claims = append(g.claims, claims...)
			return err
		})
	}
	return readers.Wait()
}

// claimsOf returns those of one record. It may be the first to find that some other pack is lost, or was
// compacted away after the record was read.
func (g *gap) claimsOf(ctx context.Context, r *refdb.Record) ([]*claim, error) {
	for tries := 1; ; tries++ {
		reader := g.reader(g.line.Repo())
		l := reader.Open(r.Line)
		claims, err := g.readClaims(ctx, l, tipOf(r))
		failure, unreadable := errors.AsType[*packstore.NoCopyError](err)
		if !unreadable || tries == line.MaxPacks {
			return claims, err
		}
		closure, _ := l.Closure(ctx) // Any failure here or below comes up again.
		for _, span := range closure {
			for _, k := range span.Line.Packs {
				if k.Name == failure.Name {
					_, _ = g.store.NoteReadBack(ctx, span.Line.Name, k, failure)
				}
			}
		}
		reader.Restart()
		if r, err = g.store.RefDB.Line(ctx, r.Key.Repo, r.Line.Name); errors.Is(err, refdb.ErrNoLine) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
}

func (g *gap) readClaims(ctx context.Context, l *objectdb.Line, tip []object.ID) (claims []*claim, _ error) {
	examine := func(root objectdb.Root) error {
		c, err := g.claimOf(ctx, root)
		if c != nil {
			claims = append(claims, c)
		}
		return err
	}
	for _, k := range l.Packs {
		if k.Lost || l.ID == g.line.ID && k.Last <= g.after {
			continue
		}
		var previous object.ID
		for at := k.After + 1; at <= min(k.Last, l.Visible()); at++ {
			root, err := l.Root(ctx, at)
			// A root whose only parent is the one before it claims no more than that does.
			if err == nil && (g.mayHaveLoans(root) || !slices.Equal(root.Parents, []object.ID{previous})) {
				err = examine(root)
			}
			if err != nil {
				return nil, err
			}
			previous = root.ID
		}
	}
	err := examine(objectdb.Root{Root: pack.Root{Parents: tip, Needs: l.Needs(), Covers: l.Covers()}, Line: l})
	return claims, err
}

func (g *gap) mayHaveLoans(root objectdb.Root) bool {
	needs := root.Needs.At(g.line.ID)
	return g.sent != nil && root.Position > 0 && needs < g.last && root.Covers.At(g.line.ID) < needs
}

// claimOf returns nil for a root that uses nothing of a lost pack.
func (g *gap) claimOf(ctx context.Context, root objectdb.Root) (*claim, error) {
	if root.Needs.At(g.line.ID) <= g.after {
		return nil, nil
	}
	needed, err := root.Closure(ctx)
	if err != nil {
		return nil, err
	}
	c := &claim{needs: root.Needs, covers: root.Covers.At(g.line.ID), certain: g.isOnlyGap(needed)}
	for _, k := range root.Line.Packs {
		if k.Lost && k.After < root.Needs.At(root.Line.ID) {
			c.ownLost = k.Last
		}
	}
	for _, id := range root.Parents {
		switch parent, found, err := needed.FindRoot(ctx, id); {
		case err != nil:
			return nil, err
		case !found:
			c.orphaned = append(c.orphaned, id)
		case parent.Covers.At(g.line.ID) >= c.covers:
			c.covers = 0 // It is that parent's claim.
		}
	}
	if c.certain && g.mayHaveLoans(root) {
		c.loans, err = g.loansOf(ctx, root, needed)
	}
	if len(c.orphaned)+len(c.loans) == 0 {
		return nil, err
	}
	return c, err
}

func (g *gap) isOnlyGap(within objectdb.Scope) bool {
	for _, span := range within {
		for _, k := range span.Line.Packs {
			if k.Lost && k.After < span.Last && (span.Line.ID != g.line.ID || k.After >= g.last) {
				return false
			}
		}
	}
	return true
}

// wants returns roots that are in the gap, and that between them reach all of it.
func (g *gap) wants() []object.ID { return g.orphans(func(c *claim) bool { return c.certain }) }

// bearsOnOrder reports whether a claim that comes by way of another gap names a position within this one.
func (g *gap) bearsOnOrder(c *claim) bool {
	return !c.certain && (c.needs.At(g.line.ID) < g.last || c.covers > g.after && c.covers < g.last)
}

func (g *gap) orphans(of func(*claim) bool) (ids []object.ID) {
	seen := map[object.ID]bool{}
	for _, c := range g.claims {
		for _, id := range c.orphaned {
			if of(c) && !seen[id] {
				ids, seen[id] = append(ids, id), true
			}
		}
	}
	return ids
}
