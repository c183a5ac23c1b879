package api

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/auth"
	"coppice.dev/coppice/internal/catalog"
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/protocol"
)

// Repo is a repository.
type Repo struct {
	Name string `json:"name"`
	// Trunk is the full name of the branch that HEAD points to. It defaults to refs/heads/main.
	Trunk string `json:"trunk,omitempty"`
}

// Repos is the repositories that a token may read, by name.
type Repos struct {
	Repos []Repo `json:"repos"`
}

func (s *server) listRepos(_ context.Context, r request) (Repos, error) {
	repos := []Repo{}
	for _, repo := range s.Catalog.State().Repos {
		if r.Who.Allows(repo.ID, auth.Read) {
			repos = append(repos, Repo{repo.Name, repo.Trunk})
		}
	}
	slices.SortFunc(repos, func(a, b Repo) int { return cmp.Compare(a.Name, b.Name) })
	return Repos{repos}, nil
}

func (s *server) createRepo(ctx context.Context, r request) (Repo, error) {
	var asked Repo
	if err := r.decode(&asked); err != nil {
		return Repo{}, err
	}
	if err := cluster.CheckRepoName(asked.Name); err != nil {
		return Repo{}, invalid("%v", err)
	}
	repo := cluster.NewRepo(asked.Name)
	if asked.Trunk != "" {
		if err := protocol.CheckRefName(asked.Trunk); err != nil || !cluster.Pattern("refs/heads/*").Match(asked.Trunk) {
			return Repo{}, invalid("trunk must be the full name of a branch, such as refs/heads/main")
		}
		repo.Trunk, repo.Rules[0].Refs = asked.Trunk, cluster.Pattern(asked.Trunk)
	}
	_, err := s.Catalog.CreateRepo(ctx, repo)
	if errors.Is(err, catalog.ErrExists) {
		return Repo{}, conflict("the repository %s already exists", repo.Name)
	}
	return Repo{repo.Name, repo.Trunk}, err
}
