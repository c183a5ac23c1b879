// Package advertise makes ref advertisements: the list of refs that Git asks for before it fetches or pushes.
//
// A fetch is shown every ref, except under the prefixes that a repository's policy unlists (fetch.go). There it is
// shown the refs that the caller owns (own.go), and those that they have named (named.go). Each node keeps the listed
// refs, encoded, and brings them up to date by their changes (refresh.go). When they outgrow their limit, the
// crowd is found (tally.go), reported (crowd.go), and in the end stopped (brim.go). Only an administrator unlists it.
//
// A push is shown trunk if it may move that, the caller's own refs, the last few that they named, and the listed refs if those are few
// (push.go, small.go, large.go). The names, and the hints that stand in for a shard that is down (hints.go), are the caller's
// notes in the index (notes.go). A push is also shown
// some trunk commits that the caller may have, so that it uploads little (haves.go, served.go). Where it is not shown every ref,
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
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/singleflight"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/support/timeouts"
)

const (
	branches = "refs/heads/"
	tags     = "refs/tags/"
	allRefs  = "refs/"

	// A node keeps listings of so many refs in all, counting repoWeightRefs more for each repository (I7).
	maxCachedRefs  = 2 << 20
	repoWeightRefs = 512

	// readTimeout bounds a read that a request cannot do without.
	readTimeout = 10 * time.Second
)

// Caller is who asks, and through which URL.
type Caller struct {
	Repo *cluster.Repo
	Who  auth.Identity
	// Scope, if set, is a prefix below which the URL asks for every ref.
	Scope string
	// Branch, if set, is the short name of the one branch that the URL is for.
	Branch string
	// Address is the client's host, if that is known. Like the user name, it selects index entries and proves nothing.
	Address string
	// Quota, if not nil, pays for what the caller's fetches add to the index.
	Quota *quota.Account
}

// Catalog is where policies are kept. *catalog.Catalog is one.
type Catalog interface {
	cluster.Source
	UpdateRepo(ctx context.Context, name string, edit func(*cluster.Repo) error) error
}

// Lister answers for every repository. It is safe for concurrent use.
type Lister struct {
	objectDB *objectdb.Store
	refDB    *refdb.DB
	index    index.Store
	toll     *index.Toll
	catalog  Catalog
	isDown   func(cluster.ShardID) bool
	// minCeiling is minCeilingRefs, except in tests.
	minCeiling int

	repos  *otter.Cache[cluster.RepoID, *repoState]
	copies copies
	places *otter.Cache[placeKey, place]
	// skipped holds each cluster.ShardID, cluster.Slot or peersOf that failed the last read, so that one listing waits for it and not each.
	skipped sync.Map
	// cutOffSeen is when this node was last found to reach no shard.
	cutOffSeen atomic.Pointer[time.Time]
}

// New returns a Lister over a cluster's stores. IsDown is the ref store's judgement of a shard.
func New(store *objectdb.Store, catalog Catalog, isDown func(cluster.ShardID) bool) *Lister {
	return &Lister{
		objectDB: store, refDB: store.RefDB, index: store.Index, catalog: catalog, isDown: isDown, minCeiling: minCeilingRefs,
		toll:   index.NewToll(store.Index),
		places: otter.Must(&otter.Options[placeKey, place]{MaximumSize: maxPlaces}),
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
	tallies   tallies
	// listedRefs is the length of the last listing, and uncounted how many refs this node has added since.
	listedRefs, uncounted atomic.Int64
	// tooLong says that the listing has since been found past its ceiling.
	tooLong atomic.Bool
	// unchecked is how many listed refs this node has been asked to create since it last saw that there was room.
	unchecked atomic.Int64
	creations creations
	// listedAt is when the last refresh that succeeded began, in milliseconds. A headcount is of the refs pushed since.
	listedAt  atomic.Int64
	headcount atomic.Pointer[headcount]
	counting  singleflight.Group

	large memo[bool]
	// namespaces are the unusual ones of a large repository.
	namespaces memo[[]string]
	// small is every ref, if the repository has been small. It gives the names of refs that cannot be read, and never a tip.
	small atomic.Pointer[[]refdb.Tip]
	// noSmallPart is when the listing was last seen to have no part that a push could be shown.
	noSmallPart atomic.Pointer[time.Time]
	// denseSamples are built only for callers who share a user name.
	samples, denseSamples memo[haveSamples]
}

// governs reports whether the state was made for a repository's present name and policy.
func (s *repoState) governs(repo *cluster.Repo) bool {
	return s.ID == repo.ID && s.Name == repo.Name && s.Trunk == repo.Trunk && s.Listing.Equal(&repo.Listing)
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
		ceiling := max(ceilingFactor*repo.Listing.Limit, v.minCeiling)
		s := &repoState{Repo: repo, policy: policyOf(repo), ceiling: ceiling}
		s.sealed.refreshes.Pipelined = true
		return s, otter.WriteOp
	})
	s.same.Store(repo)
	return s
}

func (v *Lister) latest(repo *cluster.Repo) *cluster.Repo {
	if latest := v.catalog.State().Repos[repo.Name]; latest != nil && latest.ID == repo.ID {
		return latest
	}
	return repo
}

// setListedRefs notes the length of a listing, and has the cache weigh it again if that has changed much.
func (v *Lister) setListedRefs(s *repoState, refs int64) {
	if before := s.listedRefs.Swap(refs); before/repoWeightRefs != refs/repoWeightRefs {
		v.repos.ComputeIfPresent(s.ID, func(kept *repoState) (*repoState, otter.ComputeOp) { return kept, otter.WriteOp })
	}
}

// detached is the context of work that several requests share, or that outlives its request.
func detached(timeout time.Duration) (context.Context, context.CancelFunc) {
	return timeouts.WithStretched(context.Background(), timeout)
}
