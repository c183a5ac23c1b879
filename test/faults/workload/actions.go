package workload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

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

// actRarely does one of the things that users do less often.
func (c client) actRarely(ctx context.Context) {
	switch draw := rand.Float64(); {
	case draw < 0.5:
		c.pushSeveral(ctx)
	case draw < 0.8:
		c.push(ctx, c.tags.pick())
	case draw < 0.9:
		c.fetchBranch(ctx, oneOf(c.tags.any().branches))
	default:
		c.poll(ctx)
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
	c.pushAndLook(ctx, []*branch{b}, []write{c.plan(b)})
}

// pushSeveral moves a few refs in one POST. Some are stacked on the one before, or are put at its tip.
func (c client) pushSeveral(ctx context.Context) {
	var branches []*branch
	var writes []write
	var below write // the last that moves a branch to a commit
	for range 2 + rand.N(3) {
		b := oneOf([]func() *branch{c.branches.pick, c.branches.pick, c.branches.fresh, c.tags.pick})()
		if slices.Contains(branches, b) {
			continue
		}
		w := c.plan(b)
		if below.new != nil && !b.steady && chance(0.6) {
			w.base, w.merged, w.new = below.base, below.merged, below.new
			if chance(0.8) {
				w.new = c.work(w.new)
			}
		}
		if w.new == w.old {
			continue
		}
		w.option = ""
		if w.new != nil && !w.new.tag {
			below = w
		}
		branches, writes = append(branches, b), append(writes, w)
	}
	if len(writes) > 0 {
		c.pushAndLook(ctx, branches, writes)
	}
}

func (c client) pushAndLook(ctx context.Context, branches []*branch, writes []write) {
	writes[0].mishap = drawMishap()
	writes[0].byAPI = writes[0].fitsAPI() && chance(apiShare)
	ops := c.deliver(ctx, writes...)
	for i, op := range ops {
		if op.Outcome == record.OK {
			branches[i].tip.Store(writes[i].new)
		}
	}
	for i, op := range ops {
		if op.Outcome != record.OK || chance(0.3) {
			c.elsewhere().fetchBranch(ctx, branches[i])
		}
	}
}

// plan chooses between creating, extending, merging into, forcing and deleting a branch.
func (l *Load) plan(b *branch) write {
	if strings.HasPrefix(b.ref, tagPrefix) {
		return l.planTag(b)
	}
	tip := b.tip.Load()
	w := write{ref: b.ref, old: tip, base: tip}
	switch draw := rand.Float64(); {
	case tip == nil:
		w.base = l.start()
		if chance(0.3) {
			w.option = createOnly
		}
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
	if chance(0.08) {
		w.merged = oneOf([]func() *commit{l.start, l.otherTip})()
		w.new = l.mergeInAnyOrder(w.new, w.merged)
	}
	return w
}

// planTag deletes a tag, or points it at an old commit or a new one, through up to two tag objects.
func (l *Load) planTag(b *branch) write {
	w := write{ref: b.ref, old: b.tip.Load()}
	if w.old != nil && chance(0.3) {
		return w
	}
	w.base = oneOf([]func() *commit{l.start, l.otherTip})()
	w.new = w.base
	if chance(0.3) {
		w.new = l.work(w.base)
	}
	for depth := 0; depth < 2 && (chance(0.5) || w.new == w.old); depth++ {
		w.new = l.annotate(w.new)
	}
	return w
}

// otherTip picks the tip of a branch, which may be deleted at any moment, or else that of trunk.
func (l *Load) otherTip() *commit { return cmp.Or(l.branches.pick().tip.Load(), l.trunk.Load()) }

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

// deliver sends a POST. Like Git, it repeats one whose reply was lost, and returns the last attempt.
func (c client) deliver(ctx context.Context, writes ...write) []*record.Op {
	ops := c.sendAll(ctx, writes)
	if first := ops[0].Outcome; first == record.Unknown && chance(0.6) || first == record.OK && chance(0.02) {
		writes[0].mishap, writes[0].repeat = none, true
		return c.elsewhere().sendAll(ctx, writes)
	}
	for i, w := range writes {
		if outcome := ops[i].Outcome; outcome != record.OK && outcome != record.Unknown && w.new != nil && w.new != w.base {
			c.noteRefused(w.new.id)
			if chance(0.2) {
				c.elsewhere().pry(ctx, w.new.id)
			}
		}
	}
	return ops
}

// trunkChange edits one of a thousand files, so that a few changes truly conflict.
func (l *Load) trunkChange(base *commit) *commit {
	return l.change(base, fmt.Sprintf("trunk/dir%d/file%d", rand.N(32), rand.N(32)), 0)
}

// advanceTrunk lands a change from a stale clone, or pushes to trunk directly. Then it fetches trunk.
func (c client) advanceTrunk(ctx context.Context) {
	if !c.landing.TryRLock() {
		return
	}
	defer c.landing.RUnlock()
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
	if w.ref == queue && chance(0.15) {
		w.option = byMerge
	} else if w.ref != queue && chance(0.3) {
		w.merged = c.otherTip()
		w.new = c.merge(w.new, w.merged)
	}
	w.byAPI = w.fitsAPI() && chance(apiShare)
	c.deliver(ctx, w)
	c.elsewhere().fetchTrunk(ctx, c.trunk.Load().back(rand.N(3)))
}

// rewriteTrunk extends trunk, merges a branch into it or it into a branch, or forces it: back, or to a
// side branch that it had merged. Then it fetches trunk, now and then as a fresh clone does.
func (c client) rewriteTrunk(ctx context.Context) {
	tip := c.trunk.Load()
	w := write{ref: c.trunkRef, old: tip, base: tip, mishap: drawMishap()}
	switch draw := rand.Float64(); {
	case draw < 0.1:
		w.base = tip.back(1 + rand.N(6))
		w.new = c.trunkChange(w.base)
	case draw < 0.15 && tip.parent != nil:
		w.base = tip.back(1 + rand.N(6))
		w.new = w.base
	case draw < 0.25 && tip.lastMerge != nil:
		w.base = oneOf(tip.lastMerge.merged)
		w.new = w.base
	case draw < 0.6:
		w.merged = c.otherTip()
		w.new = c.mergeInAnyOrder(c.trunkChange(tip), w.merged)
	default:
		w.new = c.trunkChange(tip)
	}
	c.deliver(ctx, w)
	if chance(0.1) {
		c.elsewhere().fetchTrunk(ctx)
	} else {
		c.elsewhere().fetchTrunk(ctx, tip.back(rand.N(3)))
	}
}
