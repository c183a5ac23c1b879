package advertise

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// A caller is shown every ref that it owns. The shards' owner tables say which those are. A fetch needs them all. A push must
// go on while a shard is down, and then takes the names of that shard's refs from the caller's hints (hints.go).

// MaxOwnRefs bounds the own refs in one listing (I7). The name's other credentials can fill it only up to maxNameRefs.
var MaxOwnRefs, maxNameRefs = 50_000, 10_000

// sharedOwnRefs is how many of the latest a shared credential is shown.
const sharedOwnRefs = 256

var (
	// ErrTooManyOwn means that a caller owns more refs than a listing may have.
	ErrTooManyOwn = fmt.Errorf("your token and user name own over %d refs, which are too many to list", MaxOwnRefs)
	// ErrOwnUnknown means that a push's advertisement failed rather than leave out some of its caller's refs.
	ErrOwnUnknown = fmt.Errorf("%w: neither every shard nor the index can say which refs are the caller's", refstore.ErrUnavailable)
)

const crowdedName = "Other tokens have made so many refs under your user name that some are not listed. " +
	"Those of your own token all are. Give each client its own user name.\n"

// ownRefs asks the owner tables for the caller's refs among some names. Partial is as in an owners.Query.
func (v *Lister) ownRefs(ctx context.Context, c Caller, within refstore.Intervals, partial bool) (owners.Owned, error) {
	q := owners.Query{
		Repo: c.Repo.ID, Caller: owners.Caller(c.Who), Within: within, Limit: maxNameRefs + 1, OwnLimit: MaxOwnRefs + 1, Partial: partial,
	}
	if c.Who.IsShared() {
		q.Limit, q.OwnLimit = sharedOwnRefs, 0
	}
	own, err := owners.List(ctx, v.refDB, q)
	if own.Own > MaxOwnRefs {
		return owners.Owned{}, ErrTooManyOwn
	}
	if own.Full && !c.Who.IsShared() {
		v.notebookOf(c).tell(crowdedName)
	}
	return own, err
}

// ownRefsInReach is ownRefs for a push, which does without a shard that is down or slow. It reports whether every shard answered.
func (v *Lister) ownRefsInReach(ctx context.Context, c Caller) (_ owners.Owned, whole bool, _ error) {
	within := refstore.Intervals{refstore.Below(allRefs)}
	within = within.Without(refstore.Interval{Start: c.Repo.Trunk, End: c.Repo.Trunk + "\x00"}) // Trunk has its own rule.
	if c.Scope != "" {
		within = within.Without(refstore.Below(c.Scope))
	}
	if len(v.catalog.State().Shards) <= 1 {
		own, err := v.ownRefs(ctx, c, within, false)
		return own, err == nil, err
	}
	if !v.lacksAShard() { // Only such a query shares its trip with other gateways'.
		brief, cancel := timeouts.WithStretched(ctx, timeouts.Listing)
		defer cancel()
		if own, err := v.ownRefs(brief, c, within, false); err == nil || errors.Is(err, ErrTooManyOwn) {
			return own, err == nil, err
		}
	}
	own, err := v.ownRefs(ctx, c, within, true)
	if errors.Is(err, refstore.ErrPartial) {
		return own, false, nil
	}
	return own, err == nil, err
}

// ownRefsForPush names every ref that the caller owns outside the URL's scope, and perhaps some others, or fails. If neither the
// owner tables nor the hints have them all, it waits for either as long as a read would for its shard.
func (v *Lister) ownRefsForPush(ctx context.Context, seen *pushNotes) ([]string, error) {
	seen.begin(ctx)
	c, deadline := seen.caller, time.Now().Add(timeouts.ShardCall)
	for {
		own, whole, err := v.ownRefsInReach(ctx, c)
		if err != nil {
			return nil, err
		}
		if whole {
			v.repairHints(ctx, c, seen.read(ctx), own)
			return refsOf(own.Tips), nil
		}
		if known := v.read(ctx, c, index.FromAll); v.hintsVouch(c, known) {
			return slices.Concat(refsOf(own.Tips), known.hinted(ownPushed), known.hinted(namedPushed)), nil
		}
		if time.Now().After(deadline) || !wait.For(ctx, timeouts.IndexDown) {
			return nil, cmp.Or(ctx.Err(), ErrOwnUnknown)
		}
	}
}
