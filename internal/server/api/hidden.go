package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/refstore"
)

// HiddenRepo is a repository that has been deleted, or is not yet restored.
type HiddenRepo struct {
	Name  string        `json:"name"`
	Phase cluster.Phase `json:"phase"`
	Since time.Time     `json:"since"`
	// Until is how long a deleted one can be brought back.
	Until time.Time `json:"until,omitzero"`
}

// HiddenRepos is all of them, oldest first.
type HiddenRepos struct {
	Repos []HiddenRepo `json:"repos"`
}

func hiddenRepoOf(state *cluster.State, repo *cluster.Repo) HiddenRepo {
	shown := HiddenRepo{Name: repo.Hidden.Name, Phase: repo.Hidden.Phase, Since: repo.Hidden.Since.UTC()}
	if repo.Is(cluster.Deleted) {
		shown.Until = shown.Since.Add(state.Grace)
	}
	return shown
}

func (s *server) listHiddenRepos(ctx context.Context, _ request) (HiddenRepos, error) {
	err := s.catchUp(ctx)
	state, repos := s.Catalog.State(), []HiddenRepo{}
	for repo := range state.Repos.Hidden() {
		repos = append(repos, hiddenRepoOf(state, repo))
	}
	slices.SortFunc(repos, func(a, b HiddenRepo) int { return a.Since.Compare(b.Since) })
	return HiddenRepos{repos}, err
}

func (s *server) deleteRepo(ctx context.Context, r request) (deleted HiddenRepo, _ error) {
	now, _, err := clock.Stamp(ctx, s.Catalog.State().Epoch) // Its grace period must not rest on this node's clock alone.
	if err != nil {
		return deleted, fmt.Errorf("%w: %w", refstore.ErrUnavailable, err)
	}
	err = s.editRepo(ctx, r, func(state *cluster.State, repo *cluster.Repo) error {
		state.Hide(repo, cluster.Hidden{Phase: cluster.Deleted, Name: repo.Name, Since: now})
		deleted = hiddenRepoOf(state, repo)
		return nil
	})
	if err != nil {
		return deleted, err
	}
	return deleted, s.enforce(ctx)
}

func (s *server) undeleteRepo(ctx context.Context, r request) (back Repo, _ error) {
	name := cluster.StoredRepoName(r.http.PathValue("name"))
	err := s.Catalog.Update(ctx, func(state *cluster.State) error {
		repo := state.LastHidden(name, cluster.Deleted)
		if repo == nil {
			return notFound("no deleted repository %.100q can be brought back; `coppice repo hidden` shows those that can", name)
		}
		if state.RepoNamed(name) != nil {
			return conflict("another repository is now named %s; rename that one first", name)
		}
		state.Reveal(repo, name, clock.Now())
		back = describeRepo(repo)
		back.Name = name
		return nil
	})
	if err != nil {
		return back, err
	}
	return back, s.enforce(ctx)
}

func (s *server) giveUpRestore(ctx context.Context, r request) (given HiddenRepo, _ error) {
	name := cluster.StoredRepoName(r.http.PathValue("name"))
	err := s.Catalog.Update(ctx, func(state *cluster.State) error {
		given = HiddenRepo{}
		if repo := state.LastHidden(name, cluster.Restoring); repo != nil {
			repo.Hidden.Phase = cluster.Purging
			given = hiddenRepoOf(state, repo)
		}
		return nil
	})
	if err == nil && given.Name == "" {
		// This may follow a second try at a deletion that was saved and not enforced.
		err = cmp.Or(s.enforce(ctx), notFound("there is no repository %.100q; see `coppice repo list` and `coppice repo hidden`", name))
	}
	return given, err
}
