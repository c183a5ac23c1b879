// Package advertise makes ref advertisements: the list of refs that Git asks for before it fetches or pushes.
//
// The rule: a caller is shown every ref that it owns (package owners). A fetch also lists the listed refs, which are all but those under
// the prefixes that a repository's policy unlists, and all that the caller has named (fetch.go, names.go). A push is also shown trunk, the
// last few of those names, and the listed refs if they are few (push.go, small.go).
//
// Each node keeps the listed refs, encoded, and brings them up to date by their changes (listing.go, refresh.go, seal.go). When they
// outgrow their limit, the crowd is found (tally.go), reported (crowd.go), and in the end stopped (limit.go).
//
// A push is shown commits that the caller may have, so that it uploads little (haves.go, notes.go). Where it is not shown every ref,
// a canary gives away a push that would prune (canary.go). One does so for a glob that looks like a pull, too (upstream.go).
//
// The package guarantees that:
//
//   - No listing costs more with more of others' unlisted refs, unless it asked for them (I7).
//   - A tip is read for the request that shows it (I4).
//   - A fetch lists the listed refs, the URL's, the caller's own and those that they have named, or fails.
//   - A push is shown every ref that its caller owns, or fails.
package advertise

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/timeouts"
)

const (
	branches = "refs/heads/"
	tags     = "refs/tags/"
	allRefs  = "refs/"

	// A node keeps listings of so many refs in all, counting repoWeightRefs more for each repository (I7).
	maxCachedRefs  = 2 << 20
	repoWeightRefs = 512
	maxCallers     = 1 << 15

	// readTimeout is the deadline of a push's advertisement, and of work that requests share.
	readTimeout = 10 * time.Second
)

// Catalog is where policies are kept. *catalog.Catalog is one.
type Catalog interface {
	cluster.Source
	UpdateRepo(ctx context.Context, name string, edit func(*cluster.Repo) error) error
}

// Lister answers for every repository. It is safe for concurrent use.
type Lister struct {
	objectDB *objectdb.Store
	refDB    *refdb.DB
	names    owners.Names
	cache    cache.Cache
	catalog  Catalog
	isDown   func(cluster.ShardID) bool
	// minCeiling is minCeilingRefs and readOwn is owners.Shown, except in tests.
	minCeiling int
	readOwn    func(context.Context, *refdb.DB, owners.Request) (owners.Listing, error)

	repos   *otter.Cache[cluster.RepoID, *repoState]
	callers *otter.Cache[owners.Namer, *callerState]
	// unnamed has those who have no former names.
	unnamed *otter.Cache[owners.Namer, struct{}]
	paid    *otter.Cache[cache.Key, struct{}]
	places  *otter.Cache[placeKey, place]
}

// New returns a Lister over a cluster's stores. IsDown is the ref store's judgement of a shard.
func New(store *objectdb.Store, catalog Catalog, isDown func(cluster.ShardID) bool) *Lister {
	return &Lister{
		objectDB: store, refDB: store.RefDB, names: owners.Names{DB: store.RefDB}, cache: store.RefDB.Cache(), catalog: catalog,
		isDown: isDown, minCeiling: minCeilingRefs, readOwn: owners.Shown,
		callers: otter.Must(&otter.Options[owners.Namer, *callerState]{MaximumSize: maxCallers}),
		unnamed: otter.Must(&otter.Options[owners.Namer, struct{}]{MaximumSize: maxCallers}),
		paid:    otter.Must(&otter.Options[cache.Key, struct{}]{MaximumSize: 4 * maxCallers}),
		places:  otter.Must(&otter.Options[placeKey, place]{MaximumSize: maxPlaces}),
		repos: otter.Must(&otter.Options[cluster.RepoID, *repoState]{
			MaximumWeight: maxCachedRefs,
			Weigher:       func(_ cluster.RepoID, s *repoState) uint32 { return uint32(repoWeightRefs + s.listedRefs.Load()) },
		}),
	}
}

// repoState is what a gateway remembers about a repository, for as long as it lists the same refs.
type repoState struct {
	*cluster.Repo
	*policy
	// ceiling is the most refs that the listing may have.
	ceiling int
	// same is the catalog's latest copy of the repository that is known to have this policy.
	same atomic.Pointer[cluster.Repo]

	refresher refresher
	sealed    sealedTags
	// listedRefs is the length of the last whole listing, and listedAt when its refresh began, in milliseconds.
	listedRefs, listedAt atomic.Int64
	// The last refresh found the listing past its ceiling, or with no part that a push could be shown. recheck paces those that pushes then ask for.
	tooLong, lacksSmallPart atomic.Bool
	recheck                 rate.Sometimes

	// uncounted is how many listed refs this node has made since it last asked for a count, and unchecked how many it has been asked
	// to make since it last saw that there was room. creating has those that are under way.
	uncounted, unchecked atomic.Int64
	creating             counts
	// tally is never nil, and gained is nil unless a shard has been down since the last whole listing.
	tally, gained atomic.Pointer[tally]
	counting      singleflight.Group

	large memo[bool]
	// namespaces are the unusual ones of a large repository.
	namespaces memo[[]string]
	// small is every ref, if the repository has been small. It gives the names of refs that cannot be read, and never a tip.
	small atomic.Pointer[[]refdb.Tip]
	// denseSamples are built only for callers who share a user name.
	samples, denseSamples memo[haveSamples]
}

func newRepoState(repo *cluster.Repo, minCeiling int) *repoState {
	s := &repoState{Repo: repo, policy: policyOf(repo), ceiling: max(ceilingFactor*repo.Listing.Limit, minCeiling)}
	s.sealed.refreshes.Pipelined, s.recheck.Interval = true, sizeTTL
	s.tally.Store(&tally{counts: new(counts)})
	return s
}

// governs reports whether the state was made for a repository's present name and policy.
func (s *repoState) governs(repo *cluster.Repo) bool {
	isSameRepo := s.ID == repo.ID && s.Name == repo.Name && s.ObjectFormat == repo.ObjectFormat
	return isSameRepo && s.Trunk == repo.Trunk && s.Listing.Equal(&repo.Listing)
}

// stateOf goes by the latest policy, so that a request which began under an earlier one cannot bring that back.
func (v *Lister) stateOf(repo *cluster.Repo) *repoState {
	repo = v.latest(repo)
	if s, ok := v.repos.GetIfPresent(repo.ID); ok && s.same.Load() == repo {
		return s
	}
	s, _ := v.repos.Compute(repo.ID, func(old *repoState, found bool) (*repoState, otter.ComputeOp) {
		if found && old.governs(repo) {
			return old, otter.CancelOp
		}
		return newRepoState(repo, v.minCeiling), otter.WriteOp
	})
	s.same.Store(repo)
	return s
}

func (v *Lister) latest(repo *cluster.Repo) *cluster.Repo {
	if latest := v.catalog.State().Repos.Get(repo.Name); latest != nil && latest.ID == repo.ID {
		return latest
	}
	return repo
}

// reweigh has the cache of repositories weigh one again.
func (v *Lister) reweigh(s *repoState) {
	v.repos.ComputeIfPresent(s.ID, func(kept *repoState) (*repoState, otter.ComputeOp) { return kept, otter.WriteOp })
}

// detached is the context of work that several requests share, or that outlives its request.
func detached(timeout time.Duration) (context.Context, context.CancelFunc) {
	return timeouts.WithStretched(context.Background(), timeout)
}

// inBackground does work that no request fails for.
func inBackground(work func(context.Context) error) *batch.Call[any] {
	return batch.Go(func() (any, error) {
		ctx, cancel := detached(readTimeout)
		defer cancel()
		if err := work(ctx); err != nil {
			slog.Debug("some of a listing's work in the background has failed", "err", err)
		}
		return nil, ctx.Err()
	})
}
