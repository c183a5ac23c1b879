package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/gateway"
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

// listRepos answers from this node's copy if it must, since the console needs that to show an outage.
func (s *server) listRepos(ctx context.Context, r request) (Repos, error) {
	s.Gateway.TryCatchUp(ctx)
	repos := []Repo{}
	for _, repo := range s.Catalog.State().Repos {
		if repo.Served() && r.Who.Allows(repo.ID, auth.Read) {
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
	asked.Name = cluster.StoredRepoName(asked.Name)
	if err := cluster.CheckRepoName(asked.Name); err != nil {
		return Repo{}, invalid("%v", err)
	}
	repo := cluster.NewRepo(asked.Name)
	if asked.Trunk != "" {
		if err := renameTrunk(&repo, asked.Trunk); err != nil {
			return Repo{}, err
		}
	}
	_, err := s.Catalog.CreateRepo(ctx, repo)
	if errors.Is(err, catalog.ErrExists) {
		return Repo{}, conflict("the repository %s already exists", repo.Name)
	}
	if refusal, ok := errors.AsType[catalog.Refusal](err); ok {
		return Repo{}, conflict("%v", refusal)
	}
	return Repo{repo.Name, repo.Trunk}, err
}

// setTrunk refuses once trunk has commits, since those have no index entries and could not be found by id.
func (s *server) setTrunk(ctx context.Context, r request) (Repo, error) {
	var asked Repo
	if err := r.decode(&asked); err != nil {
		return Repo{}, err
	}
	if record, err := s.ObjectDB.RefDB.Read(ctx, r.Repo.ID, r.Repo.Trunk); err != nil {
		return Repo{}, err
	} else if record.Exists() && asked.Trunk != r.Repo.Trunk {
		return Repo{}, conflict("%s has commits, so it stays trunk", r.Repo.Trunk)
	}
	err := s.Catalog.UpdateRepo(ctx, r.Repo.Name, func(repo *cluster.Repo) error {
		switch repo.Trunk {
		case asked.Trunk:
			return nil
		case r.Repo.Trunk:
			repo.RetireTrunk()
			return renameTrunk(repo, asked.Trunk)
		}
		return conflict("%s has become trunk meanwhile; try again", repo.Trunk)
	})
	if err != nil {
		return Repo{}, err
	}
	return Repo{r.Repo.Name, asked.Trunk}, s.enforce(ctx)
}

// renameTrunk adds what trunk's own rule forbids to the rule that governs the new trunk. The old rule goes, unless it
// says who may push or how.
func renameTrunk(repo *cluster.Repo, trunk string) error {
	if err := protocol.CheckRefName(trunk); err != nil || !cluster.Pattern("refs/heads/*").Match(trunk) {
		return invalid("trunk must be the full name of a branch, such as refs/heads/main")
	}
	old := repo.RuleFor(repo.Trunk)
	if old.Refs == cluster.Pattern(repo.Trunk) && trunk != repo.Trunk {
		policy := policyOf(repo)
		if !old.QueueOnly && len(old.Pushers) == 0 {
			policy.Rules = slices.DeleteFunc(policy.Rules, func(rule Rule) bool { return rule.Refs == old.Refs })
		}
		rule := policy.RuleFor(cluster.Pattern(trunk))
		rule.NoForce = rule.NoForce || old.NoForce
		rule.NoDelete = rule.NoDelete || old.NoDelete
		rule.QueueOnly = rule.QueueOnly || old.QueueOnly
		pushers, some := commonPushers(rule.Pushers, old.Pushers)
		if !some {
			return gateway.Problemf(http.StatusUnprocessableEntity, "%s cannot become trunk, since only %v may push to it and only %v "+
				"to trunk; change one of those rules with `coppice policy set`", trunk, rule.Pushers, old.Pushers)
		}
		rule.Pushers = pushers
		if len(policy.Rules) > maxRules {
			return errTooManyRules
		}
		policy.applyTo(repo)
	}
	repo.Trunk = trunk
	return nil
}

// commonPushers returns the patterns of each list that the other covers. It reports whether those allow anyone, as an
// empty list would allow all.
func commonPushers(a, b []cluster.Pattern) (common []cluster.Pattern, some bool) {
	covers := func(list []cluster.Pattern, pushers cluster.Pattern) bool {
		return len(list) == 0 || slices.ContainsFunc(list, func(p cluster.Pattern) bool { return p.Match(string(pushers)) })
	}
	both := slices.Concat(a, b)
	for _, pushers := range both {
		if covers(a, pushers) && covers(b, pushers) && !slices.Contains(common, pushers) {
			common = append(common, pushers)
		}
	}
	return common, len(common) > 0 || len(both) == 0
}
