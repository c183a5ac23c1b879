package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/test/faults/record"
)

// StoryPrefix starts the names of the stories' branches. The repository's policy must unlist it.
const StoryPrefix = branchPrefix + "stories/"

// Stories are clients that each take a few steps in a fixed order, which random requests seldom do. A story has
// branches of its own, so it knows what each answer must be and checks that on the spot. It gives up at a step that fails.
//
// They need a repository of their own. Their requests are not recorded, and count towards no other rule.
type Stories struct{ *Load }

// Each story reports whether it got to its end.
var stories = map[string]func(client, context.Context) bool{
	"promotion": client.promote, "toggle": client.toggle, "claim": client.claim,
}

// NewStories makes the clients. Rate is in stories a second.
func NewStories(config Config) Stories {
	l := New(config)
	l.unrecorded = true
	return Stories{l}
}

// Run tells stories until ctx ends, and then waits for those that have begun.
func (s Stories) Run(ctx context.Context) {
	var running sync.WaitGroup
	for _, story := range stories {
		running.Go(func() {
			s.pace(ctx, &running, s.Rate/float64(len(stories)), func(c client, ctx context.Context) { story(c, ctx) })
		})
	}
	running.Wait()
}

// Finish proves that each story can get to its end in a cluster that is whole, so that none passes by always giving up.
func (s Stories) Finish(ctx context.Context) {
	for name, story := range stories {
		if !s.insist(ctx, func(c client) bool { return story(c, ctx) }) {
			s.Log.Violation("progress", "no %s got to its end in %v", name, s.Timeout)
		}
	}
}

func (l *Load) storyRef() string { return StoryPrefix + l.uniqueName() }

// move makes one attempt to move a ref to a commit that is built on base, and reports whether that was acknowledged.
func (c client) move(ctx context.Context, ref string, old, base, tip *commit) bool {
	return c.send(ctx, write{ref: ref, old: old, base: base, new: tip}).Outcome == record.OK
}

// tidy deletes a story's branch, if it can.
func (l *Load) tidy(ctx context.Context, ref string) {
	c := l.elsewhere()
	if tip, ok := c.fetch(ctx, ref, object.ID{}, delivery{haves: []*commit{c.trunk.Load()}}); ok {
		c.send(ctx, write{ref: ref, old: tip})
	}
}

// promote fast-forwards one branch to the tip of another, which is too large to copy. One node lists the branch just
// before, and just after is asked for both its old tip and its new one.
func (c client) promote(ctx context.Context) bool {
	staging, develop, trunk := c.storyRef(), c.storyRef(), c.trunk.Load()
	defer c.tidy(ctx, staging)
	defer c.tidy(ctx, develop)
	size := usualFileBytes // which is too large only where limits are tiny
	if c.LargeShare > 0 && chance(0.1) {
		size = largeFileBytes
	}
	tip := c.change(trunk, topicFile(), size)
	if !c.move(ctx, staging, nil, trunk, trunk) || !c.elsewhere().move(ctx, develop, nil, trunk, tip) {
		return false
	}
	if _, ok := c.resolve(ctx, staging); !ok || !c.elsewhere().move(ctx, staging, trunk, tip, tip) {
		return false
	}
	if _, ok := c.resolve(ctx, staging); !ok {
		return false
	}
	pack, err := c.download(ctx, &protocol.FetchRequest{Wants: []object.ID{trunk.id, tip.id}})
	if err != nil {
		return false
	}
	if _, err := c.graph.receive(delivery{pack: pack, tip: tip.id}, c.Dir); err != nil {
		c.Log.Violation("closed", "%s was fetched via %s just after a fast-forward to %s, and %v", staging, c.node.name, develop, err)
	}
	return true
}

// toggle lands an edit, its undoing and the edit again, with no pull between. The branch has moved on, so each is rebased.
func (c client) toggle(ctx context.Context) bool {
	const flag = "flag"
	ref, trunk := c.storyRef(), c.trunk.Load()
	defer c.tidy(ctx, ref)
	if !c.move(ctx, ref, nil, trunk, c.change(trunk, topicFile(), 0)) {
		return false
	}
	on := c.change(trunk, flag, 0)
	off := c.commit(trunk.tree, on)
	flagIn := func(tip *commit) object.ID { return find(c.graph.item(tip.tree).entries(), flag) }
	for _, change := range []*commit{on, off, c.commit(on.tree, off)} {
		if !c.elsewhere().move(ctx, "refs/for/"+ref[len(branchPrefix):], nil, trunk, change) {
			return false
		}
		tip, _ := c.elsewhere().fetch(ctx, ref, object.ID{}, delivery{haves: []*commit{trunk}})
		if tip == nil {
			return false
		}
		if flagIn(tip) != flagIn(change) {
			c.Log.Violation("landed", "%s has landed on %s, whose tip %s lacks its edit", change.id, ref, tip.id)
		}
	}
	return true
}

// claim creates an unlisted branch. Another user then sends what a lease that says "only if it does not exist" does, which
// must fail though it is a fast-forward. For about a grace period, each plain listing must show the branch to its maker.
func (c client) claim(ctx context.Context) bool {
	const listings = 4
	ref, trunk := c.storyRef(), c.trunk.Load()
	defer c.tidy(ctx, ref)
	c.user = "maker-" + c.uniqueName() // who is never the rival, and has nothing else in their view
	tip := c.change(trunk, topicFile(), 0)
	if !c.move(ctx, ref, nil, trunk, tip) {
		return false
	}
	if rival := c.elsewhere(); rival.move(ctx, ref, nil, trunk, c.change(tip, topicFile(), 0)) {
		c.Log.Violation("claimed", "%s existed, and yet %s was told via %s that it had created it", ref, rival.user, rival.node.name)
	}
	var answered bool
	for range listings {
		c.node = c.elsewhere().node
		refs, err := c.lsRefs(ctx, "HEAD", branchPrefix, tagPrefix)
		if err == nil && refs[ref].IsZero() {
			c.Log.Violation("view", "%s has pushed %s, and at %v was not shown it by %s", c.user, ref, c.Log.Now(), c.node.name)
		}
		answered = answered || err == nil
		time.Sleep(time.Duration(rand.Float64() * float64(2*c.Grace/listings)))
	}
	return answered
}
