package workload

import (
	"context"
	"fmt"
	"math/rand/v2"

	"coppice.dev/coppice/test/faults/record"
)

// act does one thing that a user might. Most of what it does is push.
func (c client) act(ctx context.Context) {
	switch draw := rand.Float64(); {
	case draw < 0.72:
		c.push(ctx, c.branches.pick())
	case draw < 0.80:
		c.push(ctx, c.branches.fresh())
	case draw < 0.90:
		c.fetchBranch(ctx, c.branches.pick())
	case draw < 0.99:
		c.fetchBranch(ctx, oneOf(c.branches.any().branches))
	default:
		c.list(ctx, c.branches.any().group)
	}
}

// push moves a branch in some way, and often looks at once through another node.
func (c client) push(ctx context.Context, b *branch) {
	shown, err := c.advertised(ctx, b.ref)
	if err != nil {
		c.end(c.begin(record.Push, b.ref), err)
		return
	}
	if !shown.IsZero() {
		b.tip.Store(c.graph.commit(shown))
	}
	w := c.plan(b)
	w.mishap = drawMishap()
	op := c.deliver(ctx, w)
	if op.Outcome == record.OK {
		b.tip.Store(w.new)
	}
	if op.Outcome != record.OK || chance(0.3) {
		c.elsewhere().fetchBranch(ctx, b)
	}
}

// plan chooses between creating, extending, forcing and deleting a branch.
func (l *Load) plan(b *branch) write {
	tip := b.tip.Load()
	w := write{ref: b.ref, old: tip, base: tip}
	switch draw := rand.Float64(); {
	case tip == nil:
		w.base, w.createOnly = l.start(), chance(0.3)
		if chance(0.1) {
			w.new = w.base // with an empty pack
			return w
		}
	case draw < 0.02:
		w.old = nil // as a client does that was not shown the branch
	case draw < 0.04:
		w.old = tip.back(1)
		w.base = w.old
	case b.steady:
	case draw < 0.16:
		return w
	case draw < 0.22:
		w.base = l.start()
	case draw < 0.28:
		w.base = tip.back(1 + rand.N(3))
	}
	w.new = l.work(w.base)
	return w
}

// start picks a commit to branch from: a recent one of trunk, or the tip of another branch, which may
// be deleted at any moment.
func (l *Load) start() *commit {
	if chance(0.15) {
		if tip := l.branches.pick().tip.Load(); tip != nil {
			return tip
		}
	}
	return l.trunk.Load().back(rand.N(5))
}

// deliver sends a write. Like Git, it repeats one whose reply was lost, and returns the last attempt.
func (c client) deliver(ctx context.Context, w write) *record.Op {
	op := c.send(ctx, w)
	if op.Outcome == record.Unknown && chance(0.6) || op.Outcome == record.OK && chance(0.02) {
		w.mishap, w.repeat = none, true
		return c.elsewhere().send(ctx, w)
	}
	if op.Outcome != record.OK && op.Outcome != record.Unknown && w.new != nil && w.new != w.base {
		c.noteRefused(w.new.id)
		if chance(0.2) {
			c.elsewhere().pry(ctx, w.new.id)
		}
	}
	return op
}

// trunkChange edits one of a thousand files, so that a few changes truly conflict.
func (l *Load) trunkChange(base *commit) *commit {
	return l.change(base, fmt.Sprintf("trunk/dir%d/file%d", rand.N(32), rand.N(32)), 0)
}

// advanceTrunk lands a change from a stale clone, or pushes to trunk directly. Then it fetches trunk.
func (c client) advanceTrunk(ctx context.Context) {
	w := write{ref: queue, base: c.trunk.Load().back(rand.N(20)), mishap: drawMishap()}
	if _, err := c.advertised(ctx, record.Trunk); err != nil {
		c.end(c.begin(record.Land, record.Trunk), err)
		return
	}
	if chance(0.2) {
		w.ref, w.base = record.Trunk, c.trunk.Load()
		w.old = w.base
	} else if chance(0.1) {
		w.mishap = loseReply
	}
	w.new = c.trunkChange(w.base)
	c.deliver(ctx, w)
	c.elsewhere().fetchTrunk(ctx, c.trunk.Load().back(rand.N(3)))
}
