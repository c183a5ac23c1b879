package workload

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/test/faults/record"
)

const (
	callers = 4
	// keptBranches is so many that most are idle for several grace periods between changes.
	keptBranches = 8
)

// A caller is a user who outlasts every fault. No one else touches its branches unless it asks them to, so it knows all that
// each of its listings must have. It takes one step at a time.
type caller struct {
	name string
	// kept are the branches that it still changes. The others are deleted, or in doubt, and stay so.
	kept, left []*keptBranch
}

// A keptBranch is unlisted. Its caller owns it, or else a stranger made it.
type keptBranch struct {
	ref string
	// tips has where it may be. There are two after a write whose outcome is unknown, and nil means absent.
	tips         []*commit
	owned, named bool
}

func (b *keptBranch) mayBeAt(id object.ID) bool {
	return slices.ContainsFunc(b.tips, func(tip *commit) bool { return tip.ID() == id })
}

func (s Stories) runCaller(ctx context.Context, u *caller) {
	for steady := context.WithoutCancel(ctx); ctx.Err() == nil; time.Sleep(rand.N(2 * s.Grace)) {
		u.step(steady, s.elsewhere())
		u.check(steady, s.elsewhere())
	}
}

// step makes, moves or deletes a branch, as the caller or as a stranger, or fetches a stranger's by name.
func (u *caller) step(ctx context.Context, c client) {
	trunk := c.trunk.Load()
	if len(u.kept) < keptBranches {
		u.kept = append(u.kept, &keptBranch{ref: c.storyRef(), tips: []*commit{nil}, owned: chance(0.7)})
	}
	i := len(u.kept) - 1
	if u.kept[i].tips[0] != nil {
		i = rand.N(len(u.kept))
	}
	b := u.kept[i]
	w := write{ref: b.ref, old: b.tips[0], base: b.tips[0]}
	if w.old == nil {
		w.base = trunk
	}
	if w.old == nil || chance(0.8) {
		w.new = c.change(w.base, topicFile(), 0)
	}
	if c.user = "stranger-" + c.uniqueName(); b.owned && (w.old == nil || chance(0.7)) {
		c.user = u.name
	}
	switch c.send(ctx, w).Outcome {
	case record.OK:
		b.tips[0] = w.new
	case record.Unknown:
		b.tips = append(b.tips, w.new)
	default:
	}
	if b.tips[0] == nil || len(b.tips) > 1 {
		u.kept, u.left = slices.Delete(u.kept, i, i+1), append(u.left, b)
	} else if !b.owned && !b.named {
		c.node, c.user = c.elsewhere().node, u.name
		_, b.named = c.resolve(ctx, b.ref)
	}
}

// check reads the caller's listings, and one tip by its id. It reports whether all were answered.
func (u *caller) check(ctx context.Context, c client) bool {
	c.user = u.name
	listed, fetchErr := c.lsRefs(ctx, "HEAD", branchPrefix, tagPrefix)
	if fetchErr == nil {
		u.judge(c, "a fetch", listed, func(b *keptBranch) bool { return b.owned || b.named })
	}
	shown, pushErr := c.shownToPush(ctx)
	if pushErr == nil {
		u.judge(c, "a push", shown, func(b *keptBranch) bool { return b.owned })
	}
	return (len(u.kept) == 0 || c.findByID(ctx, oneOf(u.kept))) && fetchErr == nil && pushErr == nil
}

// judge requires a listing to have the branches that are due, and no wrong tip. A push may be told that a ref was not read.
func (u *caller) judge(c client, reader string, refs map[string]object.ID, isDue func(*keptBranch) bool) {
	for _, b := range slices.Concat(u.kept, u.left) {
		id, isShown := refs[b.ref]
		if !isShown && !isDue(b) || b.mayBeAt(id) || id == c.notRead() && reader == "a push" {
			continue
		}
		rule := "named"
		if b.owned {
			rule = "owned"
		}
		c.Log.Violation(rule, "at %v %s by %s through %s was shown %s at %v, which is at %v", c.Log.Now(), reader, u.name, c.node.name, b.ref, id, b.tips[0].ID())
	}
}

// findByID fetches a branch's tip as CI does, with no listing. It may fail, but not by saying that there is no such commit.
func (c client) findByID(ctx context.Context, b *keptBranch) bool {
	c.user = "ci-" + c.uniqueName()
	tip, trunk := b.tips[0], c.trunk.Load()
	pack, err := c.download(ctx, &protocol.FetchRequest{Wants: []object.ID{tip.id}, Haves: []object.ID{trunk.id}})
	if err != nil {
		if saysNoObject.MatchString(err.Error()) {
			c.Log.Violation("found", "%s is at %v, and at %v %s said: %v", b.ref, tip.id, c.Log.Now(), c.node.name, err)
		}
		return false
	}
	if _, err := c.graph.receive(delivery{pack: pack, tip: tip.id, haves: []*commit{trunk}}, c.Dir); err != nil {
		c.Log.Violation("closed", "%v was fetched by its id via %s, and %v", tip.id, c.node.name, err)
	}
	return true
}

// shownToPush begins a push, and returns the ids that it is shown.
func (c client) shownToPush(ctx context.Context) (map[string]object.ID, error) {
	reply, err := c.request(ctx, receivePack, nil)
	if err != nil {
		return nil, err
	}
	advertisement, err := protocol.ReadAdvertisement(reply)
	if err != nil {
		return nil, err
	}
	refs := make(map[string]object.ID, len(advertisement.Refs))
	for _, ref := range advertisement.Refs {
		refs[ref.Name] = ref.ID
	}
	return refs, nil
}
