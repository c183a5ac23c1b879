// Package mend rebuilds lost packs from the objects of a clone.
//
// A run of lost packs is a gap in a line: some positions, of which only the number is still known. The gap is
// filled in place, so no tip moves and no line that borrows it changes, however many there are. The steps are:
//
//	claims.go  ask everything that rests on the gap what it expects to find there
//	loans.go   and which of its trees and blobs they use
//	roots.go   walk the clone's history from those commits, down to what has survived
//	rules.go   turn the claims into rules about the commits that this finds
//	reach.go   which may mean following them through other lines' copies
//	order.go   put the commits in an order that keeps to the rules
//	write.go   write them as one pack, which replaces the run as a compaction would
//
// The order need not be the old one, so every claim is checked against the new pack before that is published.
//
// The order matters because other roots name positions in the gap. One that covers position p tells a fetch
// that its client has everything up to p, and one that needs p is closed only if its parents are no later.
// Package refdb fences the writers who would name them by the old order.
//
// If a gap cannot be filled, or that would take too long, each ref that rests on it gets a new line instead (salvage.go).
// damage.go finds the lines, and chooses between the two. writeoff.go hides the gaps that are left.
//
// A lost pack of the ref log cannot be rebuilt, and is given up (log.go).
package mend

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push"
)

const objectCacheBytes = 64 << 20

// ErrCannot means that a gap cannot be filled from what was sent. Nothing was changed.
var ErrCannot = errors.New("cannot be mended")

func cannot(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrCannot, fmt.Sprintf(format, args...))
}

// Mender mends any repository. It is safe for concurrent use.
type Mender struct {
	store      *objectdb.Store
	pusher     *push.Pusher
	limits     packfile.Limits
	scratchDir string
	// underWay counts the calls of Mend.
	underWay atomic.Int64
}

// New returns a Mender, which keeps what it is sent in nameless files in scratchDir.
func New(store *objectdb.Store, scratchDir string) *Mender {
	limits := packfile.DefaultLimits
	limits.Stored = true
	pusher := push.New(store, push.Config{Limits: limits, ScratchDir: scratchDir})
	return &Mender{store: store, pusher: pusher, limits: limits, scratchDir: scratchDir}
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
	// restsOn is all that the line borrows, unless it is severed. otherBases is the other lines that its borrowers do.
	restsOn    []line.Base
	otherBases map[line.Name]bool
	// followers is the parents of the root that follows the gap, or else the ref's tip.
	followers []object.ID
	claims    []*claim
	// borrowers is the lines that borrow part of the gap. Once they are fenced, no other can come to.
	borrowers []line.Name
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
	g.firstCopies, g.otherBases = map[line.ID]line.Position{}, map[line.Name]bool{}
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
	if err := g.openBases(ctx); err != nil {
		return nil, err
	}
	if sent != nil && r.Line.Shared() {
		if err := m.store.RefDB.FenceBorrowers(ctx, m.underWay.Load() > 1); err != nil {
			return nil, err
		}
	}
	return g, g.gatherClaims(ctx)
}

// openBases fails if the line rests on a lost pack, even after the gap.
func (g *gap) openBases(ctx context.Context) error {
	if _, err := g.store.RefDB.RemainingLines(ctx, g.record.Key.Repo, baseNames(g.line.Line)); err != nil {
		return err
	}
	within, err := g.line.Within(ctx, g.bound)
	if err != nil {
		return err
	}
	sound, err := g.line.Unsevered(ctx)
	if err != nil {
		return err
	}
	needs := sound.Needs().Join(g.bound)
	all, err := g.line.Within(ctx, needs)
	if err != nil {
		return err
	}
	if err := all[1:].Intact(); err != nil {
		return cannot("what it rests on must be mended first (%v)", err)
	}
	g.bases, g.restsOn = within[1:], all.Dated(g.line.Bases)
	for i, base := range g.restsOn {
		g.restsOn[i].Position = needs.At(base.ID)
	}
	return nil
}

func baseNames(l *line.Line) (names []line.Name) {
	for _, base := range l.Bases {
		names = append(names, base.Name)
	}
	return names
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

// Wanted says what a clone is to send. The extras for Mend are lost from other packs, and help to put the gap in order.
type Wanted = push.Wanted

// Wanted returns what to send to mend a line, which is nothing if it has no gap.
func (m *Mender) Wanted(ctx context.Context, repo *cluster.Repo, name line.Name) (o Wanted, _ error) {
	g, err := m.open(ctx, repo, name, nil)
	if g == nil || err != nil {
		return o, err
	}
	o.Wants, o.Extras = g.wants(), g.orphans(g.bearsOnOrder)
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
	m.underWay.Add(1)
	defer m.underWay.Add(-1)
	limits := m.limits
	limits.Overflow = func() packfile.Overflow { return m.store.RefDB.NewSpool(ctx, m.store.Packs, repo.ID, name.Ref) }
	sent, err := packfile.Receive(upload, limits, m.scratchDir)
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
	roots, err := g.findRoots(ctx)
	if err == nil {
		roots, err = g.order(ctx, roots)
	}
	if err != nil {
		return false, err
	}
	r, err := m.fill(ctx, g, roots)
	if err != nil {
		return false, err
	}
	if r.Ref() == repo.Trunk { // All other mends and pushes go by copies of it.
		m.store.RefDB.AwaitCopies(ctx)
	}
	return r.Line.Intact(r.Line.Visible()) != nil, nil
}

// fill writes the gap's pack, and publishes it if all that rests on the gap is then true.
func (m *Mender) fill(ctx context.Context, g *gap, roots []*root) (*refdb.Record, error) {
	var unsigned []*pack.Root
	for _, r := range roots {
		if r.unsigned {
			unsigned = append(unsigned, &r.Root)
		}
	}
	if err := g.store.RecallUnsigned(ctx, g.record.Key.Repo, unsigned); err != nil {
		return nil, err
	}
	pending := m.store.RefDB.NewPendingPack(ctx, m.store.Packs, g.record.Key.Repo, g.line.Ref).Spread(line.Size(g.line.Packs))
	defer pending.Close()
	if err := g.write(ctx, pending, roots, m.scratchDir); err != nil {
		return nil, err
	}
	at, err := pending.Commit()
	if err != nil {
		return nil, err
	}
	rewrite, trial := refdb.Rewrite{Line: g.line.Name, Run: g.run, Mending: &refdb.Mending{Mends: g.line.Mends, Bases: g.restsOn}}, *g.record
	trial.Line, _ = trial.Line.Replace(g.run, at)
	trial.Line.Mended = max(trial.Line.Mended, g.last)
	if g.last < g.run[len(g.run)-1].Last {
		rewrite.TrimAfter, trial.Line = g.last, trial.Line.Trim()
	}
	others, err := m.store.RefDB.RemainingLines(ctx, g.record.Key.Repo, slices.Collect(maps.Keys(g.otherBases)))
	if err != nil {
		return nil, err
	}
	if err := g.store.CheckOrder(ctx, &trial, g.after, g.borrowers); errors.Is(err, objectdb.ErrReordered) {
		return nil, cannot("%v", err)
	} else if err != nil {
		return nil, err
	}
	if rewrite.Mending.Fenced, err = m.store.RefDB.Overtake(ctx, others); err != nil {
		return nil, err
	}
	return m.store.Publish(ctx, rewrite, pending)
}
