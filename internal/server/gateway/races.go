package gateway

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
)

// A crowd that races for a ref goes round as fast as it is served, and most of it never sends a push:
// Git sees from the advertisement that it has lost, and fetches again. So a gateway paces a ref's
// racers at whichever step it knows them by: one per raceInterval after the first raceBurst, and none
// by more than maxRaceDelay. They wait outside every lane, where they cost nothing (promise 5).
const (
	raceInterval = 10 * time.Millisecond
	raceBurst    = 32
	maxRaceDelay = 2 * time.Second
	// A caller is a racer if they fetch after racerTries advertisements that came to nothing, or ask
	// for another after blindTries. Anyone may have one, if only because there was nothing to push.
	racerTries = 2
	blindTries = 4
)

type races struct {
	retries admit.Retries
	pacer   *admit.Pacer
}

// pace goes by the ref's slot, which all the ways of writing its name share.
func (r *races) pace(ctx context.Context, c *Call, ref string) {
	r.pacer.Wait(ctx, int(refstore.Key{Repo: c.Repo.ID, Name: ref}.Slot()))
}

// beforeListing holds back a caller whose last pushes came to nothing. That is the best place for the
// wait, as they then start from a fresh tip. If they name no ref, it is taken to be trunk.
func (r *races) beforeListing(ctx context.Context, c *Call, ref string) {
	if r.retries.Fruitless(c.caller()) < racerTries {
		return
	}
	if ref == "" {
		ref = c.Repo.Trunk
	}
	r.pace(ctx, c, ref)
	r.retries.Forgive(c.caller())
}

func (r *races) beforeAdvertising(ctx context.Context, c *Call) {
	if r.retries.Fruitless(c.caller()) >= blindTries {
		r.pace(ctx, c, c.Repo.Trunk)
	}
}

func (r *races) afterAdvertising(c *Call) { r.retries.Begin(c.caller()) }

// afterPush holds back a loser's answer. A winner on trunk stays a racer, or it would win for ever.
func (r *races) afterPush(ctx context.Context, c *Call, result push.Result) {
	if reasonOf(result.Err) == push.Stale {
		r.pace(ctx, c, result.Ref)
		r.retries.Forgive(c.caller())
	} else if result.Ref != c.Repo.Trunk {
		r.retries.Achieved(c.caller())
	}
}
