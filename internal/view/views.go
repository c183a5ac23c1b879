// Package view decides what a caller is shown. A small repository lists every ref. A large one lists
// its shared refs, its recent tags, and the caller's view: the refs that they lately pushed or fetched
// by name. So no listing costs more with more branches, unless it asked for them all (I7).
//
// Which refs to show is a hint, and may be a moment old. A branch's tip never is: it is read for the
// request that shows it (I4), or left out.
package view

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/auth"
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/hint"
	"coppice.dev/coppice/internal/history"
	"coppice.dev/coppice/internal/ledger"
)

const (
	branches = "refs/heads/"
	tags     = "refs/tags/"
	allRefs  = "refs/"

	maxCachedRepos = 4096

	// readTimeout bounds a read that a request cannot do without.
	readTimeout = 10 * time.Second
)

// Caller is who asks, and through which URL.
type Caller struct {
	Repo *cluster.Repo
	Who  auth.Identity
	// Scope, if set, is a prefix below which the URL asks for every ref.
	Scope string
}

// Views answers for every repository. It is safe for concurrent use.
type Views struct {
	history *history.Store
	ledger  *ledger.Ledger
	hints   hint.Store
	catalog cluster.Catalog

	repos  *otter.Cache[cluster.RepoID, *repoState]
	copies copies
	// slow holds the id of each shard that did not answer the last time it was asked.
	slow sync.Map
}

// New returns Views over a cluster's stores.
func New(store *history.Store, catalog cluster.Catalog) *Views {
	return &Views{
		history: store, ledger: store.Ledger, hints: store.Hints, catalog: catalog,
		repos: otter.Must(&otter.Options[cluster.RepoID, *repoState]{MaximumSize: maxCachedRepos}),
	}
}

// repoState is what a gateway remembers about a repository, for as long as its settings stay the same.
type repoState struct {
	*cluster.Repo

	large     memo[bool]
	lastCount atomic.Int64
	smallTags memo[[]ledger.Tip]

	recentTags, shared roster
	ladder             memo[ladder]
}

func (v *Views) stateOf(repo *cluster.Repo) *repoState {
	current := func(s *repoState) bool {
		return s.Trunk == repo.Trunk && s.LargeAfter == repo.LargeAfter && slices.Equal(s.Shared, repo.Shared)
	}
	if s, ok := v.repos.GetIfPresent(repo.ID); ok && current(s) {
		return s
	}
	s, _ := v.repos.Compute(repo.ID, func(old *repoState, found bool) (*repoState, otter.ComputeOp) {
		if found && current(old) {
			return old, otter.CancelOp
		}
		return &repoState{
			Repo:       repo,
			recentTags: roster{name: "tags", patterns: []cluster.Pattern{tags + "*"}, limit: maxListedTags},
			shared:     roster{name: "shared", patterns: repo.Shared, limit: maxSharedRefs},
		}, otter.WriteOp
	})
	return s
}

// detached is the context of work that several requests share, or that outlives its request.
func detached(timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), timeout)
}
