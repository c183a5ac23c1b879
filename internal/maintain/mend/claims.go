package mend

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
)

// claim is what a surviving root, or a ref's tip, says about the gap.
type claim struct {
	// orphaned is its parents that are in no surviving pack. They are within needs.
	orphaned []object.ID
	needs    line.Frontier
	// covers, unless it is zero, is a position within the gap up to which its parents reach everything.
	covers line.Position
	// surviving, if so, is its other parents. They may reach some of the gap, or copies of it on other lines.
	surviving []objectdb.Root
	// certain means that they are in this gap, since needs includes no other.
	certain bool
	// ownLost, if not, is the last lost position that it needs of its own line.
	ownLost line.Position
	// ofTrunk says that the claim is trunk's, which would be costly to salvage if it proved untrue.
	ofTrunk bool
	loans   []loan
}

// gatherClaims reads the gap's line, and every line that borrows some of the gap.
//
// Before the clone has sent anything, the claims serve only to say what it should. That is worth a scan only if the line has
// no tip. Of its borrowers, trunk alone then has a say, since any other that the order does not suit can be salvaged.
func (g *gap) gatherClaims(ctx context.Context) (err error) {
	if g.claims, err = g.claimsOf(ctx, g.record); err != nil {
		return err
	}
	var mu sync.Mutex
	byRef := map[string][]*claim{}
	ask := func(ctx context.Context, r *refdb.Record) error {
		claims, err := g.claimsOf(ctx, r)
		mu.Lock()
		defer mu.Unlock()
		byRef[r.Key.Name], g.borrowers = append(byRef[r.Key.Name], claims...), append(g.borrowers, r.Line.Name)
		for _, base := range r.Line.Bases {
			if base.ID != g.line.ID {
				g.otherBases[base.Name] = true
			}
		}
		return err
	}
	if g.sent != nil || g.record.Tip.IsZero() {
		err = g.store.EachBorrower(ctx, g.record, g.after, ask)
	} else if g.line.Shared() {
		var trunk *refdb.Record
		trunk, err = g.store.RefDB.Read(ctx, g.record.Key.Repo, g.line.Repo().Trunk)
		if err == nil && trunk.Exists() && trunk.Line.ID != g.line.ID && trunk.Line.Needs().At(g.line.ID) > g.after {
			err = ask(ctx, trunk)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byRef)) { // so that the same clone gives the same order
		g.claims = append(g.claims, byRef[name]...)
	}
	return err
}

// claimsOf returns those of one record. It may be the first to find that some other pack is lost, or was
// compacted away after the record was read.
func (g *gap) claimsOf(ctx context.Context, r *refdb.Record) ([]*claim, error) {
	for tries := 1; ; tries++ {
		reader := g.reader(g.line.Repo())
		l := reader.Open(r.Line)
		claims, err := g.readClaims(ctx, l, r)
		l.Release()
		if tries == line.MaxPacks || !reader.NoteUnreadable(ctx, err) {
			return claims, err
		}
		if r, err = g.store.RefDB.Line(ctx, r.Key.Repo, r.Line.Name); errors.Is(err, refdb.ErrNoLine) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
}

func (g *gap) readClaims(ctx context.Context, l *objectdb.Line, r *refdb.Record) (claims []*claim, _ error) {
	tip := r.Tip
	if sound, err := l.Unsevered(ctx); err != nil {
		return nil, err
	} else if sound != l {
		l, tip = sound, object.ID{}
	}
	examine := func(root objectdb.Root) error {
		c, err := g.claimOf(ctx, root)
		if c != nil {
			c.ofTrunk = isTrunk(l.Repo(), r)
			claims = append(claims, c)
		}
		return err
	}
	last := l.Visible()
	if l.ID == g.line.ID && r.Retiring && last == g.last { // What is hidden may be all that reaches some of the gap.
		last = l.Len()
	}
	for _, k := range l.Packs {
		if k.Lost || l.ID == g.line.ID && k.Last <= g.after {
			continue
		}
		var previous objectdb.Root
		for at := k.After + 1; at <= min(k.Last, last); at++ {
			root, err := l.Root(ctx, at)
			if err == nil && (g.mayHaveLoans(root) || !g.merelyFollows(root, previous)) {
				err = examine(root)
			}
			if err != nil {
				return nil, err
			}
			previous = root
		}
	}
	err := examine(l.AsRoot(tip))
	return claims, err
}

// merelyFollows reports whether a root claims no more than the one before it does.
func (g *gap) merelyFollows(root, previous objectdb.Root) bool {
	covers := root.Covers.At(g.line.ID)
	return slices.Equal(root.Parents, []object.ID{previous.ID}) && (covers >= g.last || covers == previous.Covers.At(g.line.ID))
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
	c := &claim{needs: root.Needs, certain: g.isOnlyGap(needed)}
	if covers := root.Covers.At(g.line.ID); covers > g.after && covers < g.last {
		c.covers = covers
	}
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
			c.covers, c.surviving = 0, nil // It is that parent's claim.
		default:
			c.surviving = append(c.surviving, parent)
		}
	}
	if c.certain && g.mayHaveLoans(root) {
		c.loans, err = g.loansOf(ctx, root, needed)
	}
	if len(c.orphaned)+len(c.loans) == 0 && c.covers == 0 {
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
	return !c.certain && (c.needs.At(g.line.ID) < g.last || c.covers > 0)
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
