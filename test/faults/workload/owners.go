package workload

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/test/faults/record"
)

// Prepare makes trunk, and a second token.
func (s Stories) Prepare(ctx context.Context) error {
	var made struct{ Token string }
	ok := s.insist(ctx, func(c client) bool {
		reply, err := c.createToken(ctx, strings.NewReader(adminBody))
		return err == nil && json.Unmarshal(reply, &made) == nil
	})
	if !ok {
		return errors.New("no second token could be made")
	}
	s.otherToken = made.Token
	return s.Load.Prepare(ctx)
}

// claim creates an unlisted branch. Another user then sends what a lease that says "only if it does not exist" does, and so
// does its maker. Both must fail, though they are fast-forwards. A helper then extends the branch. For about a grace period,
// each plain listing must show it to each who has pushed it, under either token, and at its latest tip. So must each
// push be shown it.
func (c client) claim(ctx context.Context) bool {
	const listings = 4
	ref, trunk := c.storyRef(), c.trunk.Load()
	defer c.tidy(ctx, ref)
	c.user = "maker-" + c.uniqueName() // who is never the rival, and owns nothing else
	tip := c.change(trunk, topicFile(), 0)
	if !c.move(ctx, ref, nil, trunk, tip) {
		return false
	}
	for _, rival := range []client{c.elsewhere(), c} {
		if rival.move(ctx, ref, nil, trunk, c.change(tip, topicFile(), 0)) {
			c.Log.Violation("claimed", "%s existed, and yet %s was told via %s that it had created it", ref, rival.user, rival.node.name)
		}
	}
	owners, tips := []string{c.user}, []*commit{tip, c.change(tip, topicFile(), 0)}
	helper := c.elsewhere()
	helper.user = "helper-" + c.uniqueName()
	if helper.move(ctx, ref, tip, tip, tips[1]) {
		owners, tips = append(owners, helper.user), tips[1:]
	}
	var answered bool
	for i := range listings {
		c.node, c.token = c.elsewhere().node, []string{c.Token, c.otherToken}[i%2]
		for _, c.user = range owners {
			refs, err := c.lsRefs(ctx, "HEAD", branchPrefix, tagPrefix)
			if err == nil && !slices.Contains(tips, c.graph.commit(refs[ref])) {
				c.Log.Violation("owned", "%s has pushed %s, and at %v %s listed it at %v", c.user, ref, c.Log.Now(), c.node.name, refs[ref])
			}
			answered = answered || err == nil
			c.checkPushIsShown(ctx, ref)
		}
		time.Sleep(time.Duration(rand.Float64() * float64(2*c.Grace/listings)))
	}
	return answered && len(owners) == 2
}

// checkPushIsShown requires an advertisement to have a ref of its user's, though its shard may be down, or else to fail.
// It reports whether the ref was shown with a tip, without which Git would not push to it.
func (c client) checkPushIsShown(ctx context.Context, ref string) bool {
	shown, err := c.shownToPush(ctx)
	id, ok := shown[ref]
	if err == nil && !ok {
		c.Log.Violation("owned", "%s has pushed %s, and at %v a push through %s was not shown it", c.user, ref, c.Log.Now(), c.node.name)
	}
	return ok && id != c.notRead()
}

// prune has a stranger begin a push that is to prune the stories' folder. Git must be shown the branch there, or else a ref
// that does not exist, whose deletion will fail the push. Otherwise it would report success, and leave the branch.
//
// The stranger then fetches the branch and sends its deletion, and so does the maker's user name under another token. Neither
// may delete it, whatever they are told. Its maker may.
func (c client) prune(ctx context.Context) bool {
	ref, trunk := c.storyRef(), c.trunk.Load()
	defer c.tidy(ctx, ref)
	c.user = "maker-" + c.uniqueName()
	if !c.move(ctx, ref, nil, trunk, trunk) {
		return false
	}
	stranger, namesake := c.elsewhere(), c.elsewhere()
	stranger.user, namesake.user, namesake.token = "pruner-"+c.uniqueName(), c.user, c.otherToken
	advertised := stranger.checkPruneIsHeard(ctx, ref)
	deletion := write{ref: ref, old: trunk, asOwner: true}
	for _, other := range []client{stranger, namesake} {
		other.resolve(ctx, ref)
		if other.send(ctx, deletion).Outcome == record.OK {
			c.Log.Violation("pruned", "%s does not own %s, and was told by %s that it had deleted it", other.user, ref, other.node.name)
		}
	}
	tip, read := c.elsewhere().resolve(ctx, ref)
	if read && tip.IsZero() {
		c.Log.Violation("pruned", "%s is gone, though no owner has deleted it", ref)
	}
	op := c.send(ctx, deletion)
	if op.Outcome == record.Refused || op.Outcome == record.Stale || strings.Contains(op.Text, "owners") {
		c.Log.Violation("pruned", "%s owns %s, and %s refused its deletion: %s", c.user, ref, c.node.name, op.Text)
	}
	return advertised && read && op.Outcome == record.OK
}

// checkPruneIsHeard reports whether a push got an advertisement.
func (c client) checkPruneIsHeard(ctx context.Context, ref string) bool {
	reply, err := c.request(ctx, receivePack, nil)
	if err != nil {
		return false
	}
	advertisement, err := protocol.ReadAdvertisement(reply)
	if err != nil {
		return false
	}
	if !slices.ContainsFunc(advertisement.Refs, func(shown protocol.Ref) bool {
		return shown.Name == ref || strings.HasPrefix(shown.Name, StoryPrefix) && shown.ID.IsZero()
	}) {
		c.Log.Violation("pruned", "a push through %s would have pruned %s* and left %s", c.node.name, StoryPrefix, ref)
	}
	return true
}
