package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/test/faults/record"
)

// StoryPrefix starts the names of the stories' branches. The repository's policy must unlist it, and forbid forcing tags.
const StoryPrefix = branchPrefix + "stories/"

// Stories are clients that each take a few steps in a fixed order, which random requests seldom do. A story has
// branches of its own, so it knows what each answer must be and checks that on the spot. It gives up at a step that fails.
//
// They need a repository of their own. Their requests are not recorded, and count towards no other rule.
type Stories struct {
	*Load
	callers []*caller
}

// A story reports whether it got to its end.
type story func(client, context.Context) bool

var (
	usualStories = map[string]story{"promotion": client.promote, "toggle": client.toggle, "claim": client.claim, "prune": client.prune}
	extraStories = map[string]story{"glob": client.glob, "swap": client.swap, "retag": client.retag}
)

func (s Stories) stories() map[string]story {
	stories := maps.Clone(usualStories)
	if s.AllStories {
		maps.Copy(stories, extraStories)
	}
	return stories
}

// NewStories makes the clients. Rate is in usual stories a second, and each extra one is told as often as each of those.
func NewStories(config Config) Stories {
	l := New(config)
	l.unrecorded = true
	s := Stories{Load: l}
	for i := range callers {
		s.callers = append(s.callers, &caller{name: fmt.Sprint("caller-", i)})
	}
	return s
}

// Run tells stories until ctx ends, and then waits for those that have begun.
func (s Stories) Run(ctx context.Context) {
	var running sync.WaitGroup
	for _, story := range s.stories() {
		running.Go(func() {
			s.pace(ctx, &running, s.Rate/float64(len(usualStories)), func(c client, ctx context.Context) { story(c, ctx) })
		})
	}
	for _, u := range s.callers {
		running.Go(func() { s.runCaller(ctx, u) })
	}
	running.Wait()
}

// Churn pushes a branch of so many bytes each second, and deletes it, until ctx ends.
func (s Stories) Churn(ctx context.Context, bytes int) {
	var running sync.WaitGroup
	s.pace(ctx, &running, 1, func(c client, ctx context.Context) {
		ref, trunk := c.storyRef(), c.trunk.Load()
		tip := c.change(trunk, topicFile(), bytes)
		c.move(ctx, ref, nil, trunk, tip)
		s.insist(ctx, func(c client) bool {
			c.send(ctx, write{ref: ref, old: tip})
			left, ok := c.read(ctx, ref)
			return ok && left.IsZero()
		})
	})
	running.Wait()
}

// Finish proves that each story can get to its end in a cluster that is whole, so that none passes by always giving up.
func (s Stories) Finish(ctx context.Context) {
	for name, story := range s.stories() {
		if !s.insist(ctx, func(c client) bool { return story(c, ctx) }) {
			s.Log.Violation("progress", "no %s got to its end in %v", name, s.Timeout)
		}
	}
	for _, u := range s.callers {
		if !s.insist(ctx, func(c client) bool { return u.check(ctx, c) }) {
			s.Log.Violation("progress", "%s could not list and fetch its branches in %v", u.name, s.Timeout)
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

// glob asks for what a refspec such as release* matches, beside all branches, while a branch is named release.
func (c client) glob(ctx context.Context) bool {
	ref, trunk := c.storyRef(), c.trunk.Load()
	sibling := ref + "-next"
	defer c.tidy(ctx, ref)
	defer c.tidy(ctx, sibling)
	if !c.move(ctx, ref, nil, trunk, trunk) || !c.elsewhere().move(ctx, sibling, nil, trunk, trunk) {
		return false
	}
	c.user = "reader-" + c.uniqueName() // who owns nothing
	refs, err := c.lsRefs(ctx, ref, branchPrefix, tagPrefix, "HEAD")
	if err == nil && (refs[ref].IsZero() || refs[sibling].IsZero()) {
		c.Log.Violation("globbed", "%s did not match both %s and %s to %s*", c.node.name, ref, sibling, ref)
	}
	return err == nil
}

// swap creates a branch twice through the API. Only one of those can have made it, and one that is refused has not.
// The second must be refused.
func (c client) swap(ctx context.Context) bool {
	ref, trunk := c.storyRef(), c.trunk.Load()
	defer c.tidy(ctx, ref)
	made, err := c.put(ctx, ref, trunk)
	if refusal, ok := errors.AsType[*statusError](err); ok && refusal.status != http.StatusGatewayTimeout {
		time.Sleep(c.Grace) // It must not be made late either.
		if tip, ok := c.elsewhere().read(ctx, ref); ok && !tip.IsZero() {
			c.Log.Violation("reported", "%s exists, though %s answered its creation with %v", ref, c.node.name, err)
		}
	}
	if err != nil {
		return false
	}
	madeAgain, err := c.elsewhere().put(ctx, ref, trunk)
	if madeAgain {
		c.Log.Violation("reported", "%s existed, and was said to be created; the first caller was told so too: %t", ref, made)
	}
	refusal, refused := errors.AsType[*statusError](err)
	return made && refused && refusal.status == http.StatusConflict
}

// put asks the API to create a ref, and returns whether the answer is that this request has made it.
func (c client) put(ctx context.Context, ref string, tip *commit) (bool, error) {
	path, body := fmt.Sprintf("/api/v1/repos/%s/%s", c.Repo, ref), fmt.Sprintf(`{"new": "%s"}`, tip.id)
	reply, err := c.call(ctx, http.MethodPut, path, http.Header{"Content-Type": {"application/json"}}, strings.NewReader(body))
	if err != nil {
		return false, err
	}
	var update struct{ Old, New object.ID }
	err = json.Unmarshal(reply, &update)
	return update.Old != update.New, err
}

// retag moves a tag that may not be forced to a child of its commit, which for a branch would be a fast-forward.
func (c client) retag(ctx context.Context) bool {
	ref, trunk := tagPrefix+c.uniqueName(), c.trunk.Load()
	defer c.tidy(ctx, ref)
	if !c.move(ctx, ref, nil, trunk, trunk) {
		return false
	}
	c.elsewhere().send(ctx, write{ref: ref, old: trunk, base: trunk, new: c.change(trunk, topicFile(), 0), forbidden: true})
	return true
}
