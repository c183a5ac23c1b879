package gateway

import (
	"cmp"
	"context"
	"time"

	"coppice.dev/coppice/internal/admit"
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/push"
	"coppice.dev/coppice/internal/refstore"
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
	// Every racer downloads every change that lands, which is most of what a race costs. So only
	// racerFetchSlots of their fetches run at once, unless one has waited maxRaceDelay.
	racerFetchSlots = 1
)

type races struct {
	retries admit.Retries
	pacer   *admit.Pacer
	fetches *admit.Lanes[int]
}

func newRaces() *races {
	return &races{
		pacer:   admit.NewPacer(cluster.Slots, raceInterval, raceBurst, maxRaceDelay),
		fetches: admit.NewLanes[int]("racer_fetch", racerFetchSlots, maxWaiting),
	}
}

// raceFor names a race by its ref's slot, which all the ways of writing the ref's name share. A client
// that names no ref is taken to mean trunk.
func raceFor(c *Call, ref string) int {
	return int(refstore.Key{Repo: c.Repo.ID, Name: cmp.Or(ref, c.Repo.Trunk)}.Slot())
}

func (r *races) pace(ctx context.Context, c *Call, ref string) { r.pacer.Wait(ctx, raceFor(c, ref)) }

// beforeListing holds back a caller whose last pushes came to nothing. That is the best place for the
// wait, as they then start from a fresh tip.
func (r *races) beforeListing(ctx context.Context, c *Call, ref string) {
	if r.retries.Fruitless(c.caller()) < racerTries {
		return
	}
	r.pace(ctx, c, ref)
	r.retries.Forgive(c.caller())
}

// duringFetch makes a racer's fetch take its turn, and returns the function that ends the turn.
func (r *races) duringFetch(ctx context.Context, c *Call, refs []string) (end func()) {
	race := raceFor(c, "")
	if len(refs) == 1 {
		race = raceFor(c, refs[0])
	}
	if !r.pacer.Busy(race) || r.retries.Fruitless(c.caller()) == 0 {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, maxRaceDelay)
	defer cancel()
	if r.fetches.Enter(ctx, race, c.caller(), admit.Begun) != nil {
		return func() {}
	}
	return func() { r.fetches.Leave(race) }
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
