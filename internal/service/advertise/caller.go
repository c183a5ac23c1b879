package advertise

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
)

// Caller is who asks, and through which URL.
type Caller struct {
	Repo *cluster.Repo
	Who  auth.Identity
	// Scope, if set, is a prefix below which the URL asks for every ref.
	Scope string
	// Branch, if set, is the short name of the one branch that the URL is for.
	Branch string
	// Address is the client's host, if that is known. Like the user name, it selects notes and proves nothing.
	Address string
	// Quota, if not nil, pays for the caller's names.
	Quota *quota.Account
	// Offloaded says that the answer may be lost, and the request repeated, with no sign to the client. So it must not be the
	// only one that tells of names that are gone.
	Offloaded bool

	// isSearching says that the client will not see the listing.
	isSearching bool
}

// Selects reports whether the caller's URL asks for any ref.
func (c Caller) Selects() bool { return c.Scope != "" || c.Branch != "" }

// Lists reports whether the caller's URL asks for a ref.
func (c Caller) Lists(ref string) bool {
	if c.Branch != "" {
		return slices.Contains(c.branchRefs(), ref)
	}
	return c.Scope != "" && strings.HasPrefix(ref, c.Scope)
}

// Hides reports whether the caller's URL is for one branch, and so can neither show nor change a ref.
func (c Caller) Hides(ref string) bool { return c.Branch != "" && !c.Lists(ref) }

// key makes a user of each credential that gives no user name. No real one has a control character.
func (c Caller) key() owners.Namer {
	credential := auth.ShortID(c.Who.Root())
	return owners.Namer{Repo: c.Repo.ID, User: cmp.Or(c.Who.Person(), "\n"+credential), Credential: credential}
}

// holds reports whether a name or a note is of the caller's credential.
func (c Caller) holds(n owners.Name) bool {
	return refstore.HolderOf(n.Credential) == auth.ShortID(c.Who.Root())
}

// A whole fleet's names lie on one shard. So a node drops those of a shared credential that pass a rate. A name then soon leaves
// the latest few in any case, and only a push can follow its fetch in time to need it.
const sharedWritesPerSecond, sharedReadersWritesPerSecond, sharedWriteBurst = 20, 1, 200

// callerState is what a node keeps about a caller that it has something to tell, or whose credential is shared.
type callerState struct {
	// notice is for the next fetch that sends a pack. That is also to say so if names are lost, and to forget some if there are many.
	notice                     atomic.Pointer[string]
	hasLostNames, hasManyNames atomic.Bool

	sharedWrites *rate.Limiter
}

func (v *Lister) stateOfCaller(c Caller) *callerState {
	state, _ := v.callers.ComputeIfAbsent(c.key(), func() (*callerState, bool) {
		perSecond := rate.Limit(sharedWritesPerSecond)
		if !c.Who.Allows(c.Repo.ID, auth.Write) {
			perSecond = sharedReadersWritesPerSecond
		}
		return &callerState{sharedWrites: rate.NewLimiter(perSecond, sharedWriteBurst)}, false
	})
	return state
}

func (v *Lister) tell(c Caller, notice string) { v.stateOfCaller(c).notice.Store(&notice) }

const crowdedName = "Other tokens have made or named so many refs under your user name that some are not listed. " +
	"Those of your own token all are. Give each client its own user name.\n"

// ownRefs returns the refs that the caller owns, among some names, and the latest that it has named. It fills in who asks.
func (v *Lister) ownRefs(ctx context.Context, c Caller, req owners.Request) (owners.Listing, error) {
	req.Repo, req.Caller, req.Shared = c.Repo.ID, owners.Caller(c.Who), c.Who.IsShared()
	if isConfined := len(c.Who.Refs) > 0 || !c.Who.Allows(c.Repo.ID, auth.Write); isConfined && c.Who.Minted != "" {
		req.MayChange = &c.Who.Refs
	}
	own, err := v.readOwn(ctx, v.refDB, req)
	if err != nil {
		return own, err
	}
	if (own.Crowded || own.Named.OthersCut && !req.ForPush) && !c.Who.IsShared() {
		v.tell(c, crowdedName)
	}
	if own.Named, err = v.withFormerNames(ctx, c, req.Names, own.Named); err != nil {
		return own, err
	}
	return own, budget.CountListing(ctx, bytesOf(own))
}

// bytesOf is about the memory that a listing takes until it has been sent.
func bytesOf(own owners.Listing) (bytes int) {
	for _, tip := range own.Tips {
		bytes += 2 * (nameBytes + len(tip.Ref))
	}
	for _, name := range own.Named.Names {
		bytes += 2 * (nameBytes + len(name.Ref))
	}
	return bytes
}

// Visibility says what a caller's pushes are sure to have been shown.
type Visibility struct {
	lister *Lister
	caller *Caller
}

// VisibilityOf returns a caller's Visibility.
func (v *Lister) VisibilityOf(c *Caller) Visibility { return Visibility{v, c} }

// Shared reports whether the caller's credential is declared as a fleet's.
func (g Visibility) Shared() bool { return g.caller.Who.IsShared() }

// Lists reports whether a ref is listed to everyone, or by the caller's URL.
func (g Visibility) Lists(ref string) bool {
	return g.caller.Lists(ref) || !g.lister.stateOf(g.caller.Repo).unlisted.Contains(ref)
}

// Strict reports whether the caller was shown all of these refs that exist, so that a zero old id can only mean "create".
func (g Visibility) Strict(ctx context.Context, refs []string) bool {
	if !slices.ContainsFunc(refs, func(ref string) bool { return !g.caller.Lists(ref) }) {
		return true
	}
	return !slices.ContainsFunc(refs, g.lister.stateOf(g.caller.Repo).unlisted.Contains) && g.seesAllListed(ctx)
}

func (g Visibility) seesAllListed(ctx context.Context) bool {
	s := g.lister.stateOf(g.caller.Repo)
	return s.mayChangeListed(*g.caller) && !s.large.cached() && !g.lister.isLarge(ctx, s, strictTTL)
}

// ShowsWith reports whether every advertisement that has a ref has its twin too. That goes by no name, since those may have
// changed since the advertisement.
func (g Visibility) ShowsWith(ctx context.Context, ref, twin string) bool {
	switch c := *g.caller; {
	case g.Strict(ctx, []string{twin}):
		return true
	case ref == c.Repo.Trunk:
		return false // Every push reads it, and is not to read its twin as well.
	case g.Lists(ref) && !g.Lists(twin):
		return false
	case c.Lists(ref):
		return true
	}
	// It may be shown as the caller's own. In a small repository, that too brings any twin.
	return g.lister.bringsTwin(g.lister.stateOf(g.caller.Repo), ref) || g.seesAllListed(ctx)
}

// Shows reports whether an advertisement would now have a ref that exists. The small part of a large listing does not
// count, since whether that is shown depends on the node and the moment.
func (g Visibility) Shows(ctx context.Context, ref string) bool {
	if g.Strict(ctx, []string{ref}) {
		return true
	}
	p, _ := g.lister.readPusher(ctx, *g.caller, nil) // After a failure the push is refused, and can be run again.
	return contains(p.owned, ref) || slices.Contains(p.latestNamed(), ref)
}
