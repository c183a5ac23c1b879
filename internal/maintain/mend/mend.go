// Package mend rebuilds lost packs from the objects of a clone.
//
// A run of lost packs is a gap in a line: some positions, of which only the number is still known. The gap is
// filled in place, so no tip moves and no line that borrows it changes, however many there are. The steps are:
//
//	claims.go  ask everything that rests on the gap what it expects to find there
//	loans.go   and which of its trees and blobs they use
//	roots.go   walk the clone's history from those commits, down to what has survived
//	end.go     guess the rest, if the line has been cut and has no tip
//	rules.go   turn the claims into rules about the commits that this finds
//	reach.go   which may mean following them through other lines' copies
//	order.go   put the commits in an order that keeps to the rules
//	write.go   write them as one pack, which replaces the run as a compaction would
//
// Some of this is guesswork, so every claim is checked against the new pack before that is published.
//
// The order matters because other roots name positions in the gap. One that covers position p tells a fetch
// that its client has everything up to p, and one that needs p is closed only if its parents are no later.
// Package refdb fences the writers who would name them by the old order.
//
// A lost pack of the ref log cannot be rebuilt, and is given up (log.go).
package mend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
)

const (
	// maxDamaged bounds the lines that Damaged returns (I7).
	maxDamaged       = 10_000
	objectCacheBytes = 64 << 20
)

// ErrCannot means that a gap cannot be filled from what was sent. Nothing was changed.
var ErrCannot = errors.New("cannot be mended")

func cannot(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCannot, fmt.Sprintf(format, args...))
}

// Mender mends any repository. It is safe for concurrent use.
type Mender struct {
	store      *objectdb.Store
	scratchDir string
}

// New returns a Mender, which keeps what it is sent in nameless files in scratchDir.
func New(store *objectdb.Store, scratchDir string) *Mender { return &Mender{store, scratchDir} }

// hasHistory reports whether a record has a line of Git's objects.
func hasHistory(r *refdb.Record) bool { return r.Kind == refdb.Live || r.Kind == refdb.FormerLine }

// Damage is a record whose line has lost packs.
type Damage struct {
	*refdb.Record
	// Borrowed lines are to be mended one at a time, and before the others. Any number of those may be mended at once.
	Borrowed bool
}

// Damaged returns the records whose lines have lost packs, each after its bases. A line that is kept only for
// its grace period, and that no one can borrow, is left out. So is one whose lost packs are all in its severed part.
func (m *Mender) Damaged(ctx context.Context, repo *cluster.Repo) ([]Damage, error) {
	var lines []Damage
	borrowed := map[line.ID]bool{}
	for r, err := range m.store.RefDB.Scan(ctx, repo.ID) {
		if err != nil {
			return nil, err
		} else if !hasHistory(r) {
			continue
		}
		for _, base := range r.Line.Bases {
			borrowed[base.ID] = true
		}
		if r.Line.Intact(r.Line.Visible()) != nil && (r.Line.Shared() || r.Exists() && len(lines) < maxDamaged) {
			if sound, err := m.store.NewReader(repo).Open(r.Line).Unsevered(ctx); err != nil || sound.Intact(sound.Visible()) != nil {
				lines = append(lines, Damage{Record: r})
			}
		}
	}
	for i, d := range lines {
		lines[i].Borrowed = borrowed[d.Line.ID]
	}
	rank := func(d Damage) line.Rank { return cmp.Or(d.Line.Rank, math.MaxUint32) }
	slices.SortStableFunc(lines, func(a, b Damage) int { return cmp.Compare(rank(a), rank(b)) })
	return lines, nil
}

// gap is the first run of lost packs of a line, and what is known of it.
type gap struct {
	store  *objectdb.Store
	record *refdb.Record
	line   *objectdb.Line
	run    []line.Pack
	// The gap is the positions after after, up to last.
	after, last line.Position
	// before is the root at after, if there is one. The gap needs at least what that does, and at most bound.
	before objectdb.Root
	bound  line.Frontier
	// bases is the line's bases, as far as bound.
	bases objectdb.Scope
	// followers is the parents of the root that follows the gap, or else the ref's tip.
	followers []object.ID
	claims    []*claim
	// hasBorrowers says that some line borrows part of the gap. Once they are fenced, no other can come to.
	hasBorrowers bool
	// sent is the clone's objects, once it has sent them.
	sent *packfile.Received
	// byID holds the gap's roots, once they have been found, and firstCopies where other lines begin to have them.
	byID        map[object.ID]*root
	firstCopies map[line.ID]line.Position
}

// open returns nil if the line has no gap.
func (m *Mender) open(ctx context.Context, repo *cluster.Repo, name line.Name, sent *packfile.Received) (*gap, error) {
	r, err := m.store.RefDB.Line(ctx, repo.ID, name)
	if err != nil || r.Line.Intact(r.Line.Visible()) == nil {
		return nil, err
	}
	g := &gap{store: m.store.Aside(objectCacheBytes), record: r, run: r.Line.FirstLost(), sent: sent}
	g.firstCopies = map[line.ID]line.Position{}
	g.line = g.reader(repo).Open(r.Line)
	g.after, g.last = g.run[0].After, g.run[len(g.run)-1].Last
	if g.last > r.Line.Visible() && r.Retiring {
		return nil, cannot("it is being cut short; try again in a grace period")
	}
	g.last = min(g.last, r.Line.Visible())
	if g.after > 0 {
		if g.before, err = g.line.Root(ctx, g.after); err != nil {
			return nil, err
		}
	}
	g.bound, g.followers = r.Line.Needs(), tipOf(r)
	if g.last < r.Line.Visible() {
		next, err := g.line.Root(ctx, g.last+1)
		if err != nil {
			return nil, err
		}
		g.bound, g.followers = next.Needs, next.Parents
	}
	within, err := g.line.Within(ctx, g.bound)
	if err != nil {
		return nil, err
	}
	g.bases = within[1:]
	if err := g.bases.Intact(); err != nil {
		return nil, cannot("what it rests on must be mended first (%v)", err)
	}
	if sent != nil && r.Line.Shared() {
		if err := m.store.RefDB.FenceBorrowers(ctx); err != nil {
			return nil, err
		}
	}
	return g, g.gatherClaims(ctx)
}

// mending is what must still be so when the new pack takes the place of the run.
func (g *gap) mending() *refdb.Mending {
	bases := g.bases.Dated(g.line.Bases)
	for i, base := range bases {
		bases[i].Position = g.bound.At(base.ID)
	}
	return &refdb.Mending{Mends: g.line.Mends, Bases: bases}
}

// tipOf returns none for a line that has been cut.
func tipOf(r *refdb.Record) []object.ID {
	if r.Tip.IsZero() {
		return nil
	}
	return []object.ID{r.Tip}
}

// survivors is all of the gap's line, even what is hidden.
func (g *gap) survivors() objectdb.Scope { return objectdb.Scope{{Line: g.line, Last: g.line.Len()}} }

func (g *gap) reader(repo *cluster.Repo) *objectdb.Reader {
	reader := g.store.NewReader(repo)
	reader.SkipLost = true
	return reader
}

// Wanted says what Mend must be sent: all that Wants reach, less what Haves do. Extras are more wants, which
// are lost from other packs, and help to put the gap in order. The clone may do without any of them.
type Wanted struct{ Wants, Extras, Haves []object.ID }

// Wanted returns what to send to mend a line, which is nothing if it has no gap.
func (m *Mender) Wanted(ctx context.Context, repo *cluster.Repo, name line.Name) (o Wanted, _ error) {
	g, err := m.open(ctx, repo, name, nil)
	if g == nil || err != nil {
		return o, err
	}
	o.Wants, o.Extras = g.wants(), g.orphans(func(c *claim) bool { return g.bearsOnOrder(c) || g.leadsToEnd(c) })
	if g.after > 0 {
		o.Haves = append(o.Haves, g.before.ID)
	}
	for _, base := range g.bases {
		root, err := base.Line.Root(ctx, base.Last)
		if err != nil {
			return o, err
		}
		o.Haves = append(o.Haves, root.ID)
	}
	return o, nil
}

// Mend fills the first gap of a line from a Git pack that is not thin, and reports whether it has another.
func (m *Mender) Mend(ctx context.Context, repo *cluster.Repo, name line.Name, upload io.Reader) (more bool, _ error) {
	sent, err := packfile.Receive(upload, packfile.DefaultLimits, m.scratchDir)
	if err != nil {
		return false, err
	}
	defer sent.Close()
	noBases := func(context.Context, object.ID) (object.Type, []byte, error) { return 0, nil, packfile.ErrNoBase }
	if err := sent.Resolve(ctx, noBases); err != nil {
		return false, err
	}
	g, err := m.open(ctx, repo, name, sent)
	if g == nil || err != nil {
		return false, err
	}
	attempt := &guess{random: rand.New(rand.NewPCG(0, 0)), indexed: map[object.ID]*bool{}}
	r, err := m.try(ctx, g, attempt)
	for errors.Is(err, ErrCannot) && attempt.blind && attempt.number+1 < maxGuesses {
		attempt.number++
		clear(g.firstCopies)
		r, err = m.try(ctx, g, attempt)
	}
	if err != nil {
		return false, err
	}
	if r.Line.Shared() {
		m.store.RefDB.AwaitCopies(ctx)
	}
	return r.Line.Intact(r.Line.Visible()) != nil, nil
}

// try fills the gap by one guess at what it held.
func (m *Mender) try(ctx context.Context, g *gap, attempt *guess) (*refdb.Record, error) {
	roots, err := g.findRoots(ctx, attempt)
	if err != nil {
		return nil, err
	}
	if roots, err = g.order(ctx, roots); err != nil {
		return nil, err
	}
	if err := g.recallLanded(ctx, roots); err != nil {
		return nil, err
	}
	return m.fill(ctx, g, roots)
}

// fill writes the gap's pack, and publishes it if all that rests on the gap is then true.
func (m *Mender) fill(ctx context.Context, g *gap, roots []*root) (*refdb.Record, error) {
	pending := m.store.RefDB.NewPendingPack(ctx, m.store.Packs, g.record.Key.Repo, g.line.Ref)
	defer pending.Close()
	if err := g.write(ctx, pending, roots, m.scratchDir); err != nil {
		return nil, err
	}
	at, err := pending.Commit()
	if err != nil {
		return nil, err
	}
	rewrite, trial := refdb.Rewrite{Line: g.line.Name, Run: g.run, Mending: g.mending()}, *g.record
	trial.Line, _ = trial.Line.Replace(g.run, at)
	trial.Line.Mended = max(trial.Line.Mended, g.last)
	if g.last < g.run[len(g.run)-1].Last {
		rewrite.TrimAfter, trial.Line = g.last, trial.Line.Trim()
	}
	if err := g.store.CheckOrder(ctx, &trial, g.after, g.hasBorrowers); errors.Is(err, objectdb.ErrReordered) {
		return nil, cannot("%v", err)
	} else if err != nil {
		return nil, err
	}
	return m.store.Publish(ctx, rewrite, pending)
}
