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
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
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
	repo.TrunkUnsettled = true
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

// editRepo changes the request's repository, unless that has been deleted meanwhile.
func (s *server) editRepo(ctx context.Context, r request, edit func(*cluster.State, *cluster.Repo) error) error {
	return s.Catalog.Update(ctx, func(state *cluster.State) error {
		repo := state.RepoByID(r.Repo.ID)
		if !repo.Served() {
			return notFound("the repository has just been deleted")
		}
		return edit(state, repo)
	})
}

// changeRepo gives a repository another name, another trunk, or both.
func (s *server) changeRepo(ctx context.Context, r request) (changed Repo, _ error) {
	var asked Repo
	if err := r.decode(&asked); err != nil {
		return Repo{}, err
	}
	asked.Name = cluster.StoredRepoName(asked.Name)
	// A trial comes first, so that a request which is refused creates no branch.
	if err := asked.applyTo(s.Catalog.State(), new(*r.Repo)); err != nil {
		return Repo{}, err
	}
	copied, err := s.readyTrunk(ctx, r, asked.Trunk)
	if err == nil {
		err = s.checkNewTrunk(ctx, r, asked.Trunk, copied)
	}
	if err != nil {
		return Repo{}, err
	}
	err = s.editRepo(ctx, r, func(state *cluster.State, repo *cluster.Repo) error {
		if repo.Trunk != r.Repo.Trunk && repo.Trunk != asked.Trunk {
			return conflict("%s has become trunk meanwhile; try again", repo.Trunk)
		}
		if err := asked.applyTo(state, repo); err != nil {
			return err
		}
		state.Serve(repo, cmp.Or(asked.Name, repo.Name))
		changed = Repo{repo.Name, repo.Trunk}
		return nil
	})
	if err == nil {
		err = s.enforce(ctx)
	}
	if err != nil || copied == nil {
		return changed, err
	}
	return changed, s.followTrunk(ctx, r, copied)
}

// applyTo changes a repository's trunk, and checks that it may have the name.
func (asked Repo) applyTo(state *cluster.State, repo *cluster.Repo) error {
	if asked == (Repo{}) {
		return invalid("give a name or a trunk")
	}
	if asked.Name != "" && asked.Name != repo.Name {
		if err := cluster.CheckRepoName(asked.Name); err != nil {
			return invalid("%v", err)
		}
		if state.RepoNamed(asked.Name) != nil {
			return conflict("the repository %s already exists", asked.Name)
		}
	}
	if asked.Trunk == "" {
		return nil
	}
	if asked.Trunk != repo.Trunk {
		if err := repo.RetireTrunk(); err != nil {
			return conflict("%v", err)
		}
	}
	return renameTrunk(repo, asked.Trunk)
}

// readyTrunk readies a branch to become trunk. If it had to create the branch, it returns trunk's record as it copied it.
func (s *server) readyTrunk(ctx context.Context, r request, branch string) (copied *refdb.Record, err error) {
	if branch == "" || branch == r.Repo.Trunk {
		return nil, nil
	}
	records, errs := s.ObjectDB.RefDB.ReadAll(ctx, r.Repo.ID, []string{r.Repo.Trunk, branch})
	switch err = cmp.Or(errs...); {
	case err != nil:
	case records[1].Exists():
		_, err = s.ObjectDB.RefDB.Share(ctx, r.Repo.ID, records[1].Line.Name)
	case records[0].Exists():
		copied = records[0]
		_, err = s.swap(ctx, r, Update{Ref: branch, New: copied.Tip})
	}
	return copied, err
}

// checkNewTrunk keeps a change of name from moving a trunk that requires checks to a commit that has not passed them. The
// branch gets trunk's rule before the last look at it, so that no push can slip in between.
func (s *server) checkNewTrunk(ctx context.Context, r request, branch string, copied *refdb.Record) error {
	rule := r.Repo.RuleFor(r.Repo.Trunk)
	stays := branch == "" || branch == r.Repo.Trunk
	if stays || len(rule.Checks) == 0 {
		return nil
	}
	look := func() error {
		tips := s.ObjectDB.RefDB.Tips(ctx, r.Repo.ID, []string{r.Repo.Trunk, branch})
		wasTrunks := tips[1].ID == tips[0].ID || copied != nil && tips[1].ID == copied.Tip
		if err := cmp.Or(tips[0].Err, tips[1].Err); err != nil || wasTrunks {
			return err
		}
		verdict, err := checks.VerdictOn(ctx, s.ObjectDB.RefDB, r.Repo.ID, tips[1].ID, rule.Checks)
		passed := verdict.State == checks.Success && len(rule.Approvals()) == 0
		if passed || err != nil {
			return err
		}
		return conflict("%s cannot become trunk, since it is at a commit that has not been through trunk's checks", branch)
	}
	if err := look(); err != nil {
		return err
	}
	err := s.editRepo(ctx, r, func(_ *cluster.State, repo *cluster.Repo) error {
		renamed := *repo
		err := renameTrunk(&renamed, branch)
		repo.Rules = renamed.Rules
		return err
	})
	if err == nil {
		err = s.enforce(ctx)
	}
	if err != nil {
		return err
	}
	return look()
}

// followTrunk gives the new trunk whatever landed on the old one since it was copied.
func (s *server) followTrunk(ctx context.Context, r request, copied *refdb.Record) error {
	r.Repo = cmp.Or(s.Catalog.State().RepoByID(r.Repo.ID), r.Repo)
	former, err := s.ObjectDB.RefDB.Read(ctx, r.Repo.ID, copied.Ref())
	moved := err == nil && former.Tip != copied.Tip
	if moved && former.Exists() {
		_, err = s.swap(ctx, r, Update{r.Repo.Trunk, copied.Tip, former.Tip})
	}
	if err != nil {
		return unfinished("%s is now trunk, but may lack the last commits of %s; merge that into it: %v", r.Repo.Trunk, copied.Ref(), err)
	}
	return nil
}

// renameTrunk adds what trunk's rule forbids to the rule that governs the new trunk. The old rule goes, unless it
// governs other refs too, or says who may push or how.
func renameTrunk(repo *cluster.Repo, trunk string) error {
	if err := protocol.CheckRefName(trunk); err != nil || !cluster.Pattern("refs/heads/*").Match(trunk) {
		return invalid("trunk must be the full name of a branch, such as refs/heads/main")
	}
	if repo.HasStandIn() {
		repo.Trunk = cluster.DefaultTrunk // A branch that only stood in has left trunk's rule there.
	}
	repo.TrunkUnsettled = false
	old := repo.RuleFor(repo.Trunk)
	isOwn := old.Refs == cluster.Pattern(repo.Trunk)
	if (isOwn || old.Protects()) && trunk != repo.Trunk {
		policy := policyOf(repo)
		if isOwn && !old.Gates() {
			policy.Rules = slices.DeleteFunc(policy.Rules, func(rule Rule) bool { return rule.Refs == old.Refs })
		}
		rule := policy.RuleFor(cluster.Pattern(trunk))
		rule.NoForce = rule.NoForce || old.NoForce
		rule.NoDelete = rule.NoDelete || old.NoDelete
		rule.QueueOnly = rule.QueueOnly || old.QueueOnly
		rule.CheckTimeout = cmp.Or(Duration(old.CheckTimeout), rule.CheckTimeout)
		for _, check := range old.Checks {
			check.Reporters = append([]cluster.Pattern{}, check.Reporters...) // Trunk's hold, even if it has none.
			rule.Require(check)
		}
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
		inBoth := covers(a, pushers) && covers(b, pushers)
		if inBoth && !slices.Contains(common, pushers) {
			common = append(common, pushers)
		}
	}
	return common, len(common) > 0 || len(both) == 0
}
