package gateway

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
)

// Clients that contend for a ref retry as fast as they are served, and most of them never send a push: Git sees from
// the advertisement that it has lost, and fetches again. So a gateway paces a ref's contending clients at whichever
// step it knows them by: one per contentionInterval after the first contentionBurst, and none by more than
// maxContentionDelay. They wait outside every queue, where they cost nothing (promise 5).
const (
	contentionInterval = 30 * time.Millisecond
	contentionBurst    = 32
	maxContentionDelay = 2 * time.Second
	// A caller is contending if they fetch after contendingTries advertisements that came to nothing, or ask for
	// another after blindTries. Anyone may have one, if only because there was nothing to push.
	contendingTries = 2
	blindTries      = 4
)

// contention detects and paces the clients that contend for a ref. That is for a client's own gateway, which also sees its pushes.
type contention struct {
	retries admit.Retries
	pacer   *admit.Pacer
}

// pace goes by the ref's slot, which all the ways of writing its name share.
func (r *contention) pace(ctx context.Context, c *Call, ref string) {
	r.pacer.Wait(ctx, int(refstore.Key{Repo: c.Repo.ID, Name: ref}.Slot()))
}

// fruitless is how many of a caller's last tries are known to have come to nothing.
func (r *contention) fruitless(c *Call) int {
	if c.Offloaded {
		return 0
	}
	return r.retries.Fruitless(c.caller())
}

// beforeListing holds back a caller whose last pushes came to nothing. That is the best place for the
// wait, as they then start from a fresh tip. If they name no ref, it is taken to be trunk.
func (r *contention) beforeListing(ctx context.Context, c *Call, ref string) {
	if r.fruitless(c) < contendingTries {
		return
	}
	if ref == "" {
		ref = c.Repo.Trunk
	}
	r.pace(ctx, c, ref)
	r.retries.Forgive(c.caller())
}

func (r *contention) beforeAdvertising(ctx context.Context, c *Call) {
	if r.fruitless(c) >= blindTries {
		r.pace(ctx, c, c.Repo.Trunk)
	}
}

func (r *contention) afterAdvertising(c *Call) {
	if !c.Offloaded {
		r.retries.Begin(c.caller())
	}
}

// afterPush holds back a loser's answer. A winner on trunk still counts as contending, or it would win for ever.
func (r *contention) afterPush(ctx context.Context, c *Call, result push.Result) {
	if push.ReasonOf(result.Err) == push.Stale {
		r.pace(ctx, c, result.Ref)
		r.retries.Forgive(c.caller())
	} else if result.Ref != c.Repo.Trunk {
		r.retries.Achieved(c.caller())
	}
}
