package gateway

import (
	"context"
	"io"
	"reflect"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push"
)

// updateByCurrentRules is updateAllowed, but lets no refusal rest on a rule that had been lifted. A swap shows that a node is behind,
// and a refusal makes none. So the node catches up, and if the repository has changed, it judges those refs once more.
func (g *Gateway) updateByCurrentRules(ctx context.Context, p *permits, ch change, results []push.Result) error {
	c, upload := p.call, &watchedReader{Reader: ch.upload}
	if ch.upload != nil {
		ch.upload = upload
	}
	if ch.received != nil {
		ch.received = sync.OnceFunc(ch.received)
	}
	open := unrefused(results)
	err := g.updateAllowed(ctx, p, ch, results)
	refused := slices.DeleteFunc(open, func(i int) bool {
		reason := push.ReasonOf(results[i].Err)
		return reason != push.Policy && reason != push.Rule
	})
	if err != nil || len(refused) == 0 {
		return err
	}

	p.end()
	g.TryCatchUp(ctx) // If the catalog group is out of reach, a shard may still have told of the change.
	state, err := g.enforcedState(ctx)
	if err != nil {
		for _, i := range refused {
			results[i].Err = errBehind
		}
		return nil
	}
	before, now := c.Repo, state.Repos.Get(c.Repo.Name)
	if now == before || c.KeepsName(state) != nil {
		return nil
	}
	if upload.hasBegun { // Its pack cannot be read again.
		for _, i := range refused {
			if mayAllowMore(now, before, results[i].Ref) {
				results[i].Err = errBehind
			}
		}
		return nil
	}

	all, again := ch.updates, make([]push.Result, len(refused))
	c.Repo, ch.updates = now, make([]protocol.Update, len(refused))
	for k, i := range refused {
		ch.updates[k], again[k].Ref = all[i], all[i].Ref
	}
	err = g.updateAllowed(ctx, p, ch, again)
	for k, i := range refused {
		if results[i] = again[k]; err != nil { // The other refs have their answers.
			results[i].Err = err
		}
	}
	return nil
}

// mayAllowMore reports whether any rule has gone that refuses an update only once its pack has been read.
func mayAllowMore(now, before *cluster.Repo, ref string) bool {
	isGone := func(old cluster.ContentRule) bool {
		return !slices.ContainsFunc(now.ContentRules, func(r cluster.ContentRule) bool { return reflect.DeepEqual(r, old) })
	}
	allowsForce := before.RuleFor(ref).NoForce && !now.RuleFor(ref).NoForce
	return allowsForce || slices.ContainsFunc(before.ContentRules, isGone)
}

type watchedReader struct {
	io.Reader
	hasBegun bool
}

func (r *watchedReader) Read(p []byte) (int, error) {
	r.hasBegun = true
	return r.Reader.Read(p)
}
