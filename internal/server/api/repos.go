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
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/gateway"
)

// Repo is a repository.
type Repo struct {
	Name string `json:"name"`
	// Trunk is the full name of the branch that HEAD points to. It defaults to refs/heads/main.
	Trunk string `json:"trunk,omitempty"`
	// ObjectFormat is "sha1" or "sha256". It is empty while the first push may choose.
	ObjectFormat string `json:"object_format,omitempty"`
}

func describeRepo(repo *cluster.Repo) Repo {
	shown := Repo{Name: repo.Name, Trunk: repo.Trunk}
	if !repo.FormatUnsettled {
		shown.ObjectFormat = repo.ObjectFormat.String()
	}
	return shown
}

// NewRepo asks for a repository.
type NewRepo struct {
	Repo
	// Unlist are the prefixes, in full, that its policy unlists from the start.
	Unlist []string `json:"unlist,omitempty"`
}

// Repos is the repositories that a token may read, by name.
type Repos struct {
	Repos []Repo `json:"repos"`
	// Unconfirmed says that the catalog group did not answer, so that the list may be out of date. Only
	// ReposEvenIfStale gives such a list.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// ReposEvenIfStale is the path for a caller who prefers an Unconfirmed list to none.
const ReposEvenIfStale = "/repos?stale=true"

func (s *server) listRepos(ctx context.Context, r request) (Repos, error) {
	isCurrent := s.Gateway.TryCatchUp(ctx)
	if !isCurrent && r.query("stale") != "true" {
		return Repos{}, gateway.Problemf(http.StatusServiceUnavailable,
			"%v; ask with stale=true for this node's copy of the list, which may be out of date", catalog.ErrUnavailable)
	}
	repos := []Repo{}
	for repo := range s.Catalog.State().Repos.All() {
		if repo.Served() && r.Who.Allows(repo.ID, auth.Read) {
			repos = append(repos, describeRepo(repo))
		}
	}
	return Repos{Repos: repos, Unconfirmed: !isCurrent}, nil
}

func (s *server) createRepo(ctx context.Context, r request) (Repo, error) {
	var asked NewRepo
	if err := r.decode(&asked); err != nil {
		return Repo{}, err
	}
	asked.Name = cluster.StoredRepoName(asked.Name)
	if err := cluster.CheckRepoName(asked.Name); err != nil {
		return Repo{}, invalid("%v", err)
	}
	repo := cluster.NewRepo(asked.Name)
	repo.TrunkUnsettled, repo.FormatUnsettled = true, asked.ObjectFormat == ""
	if err := repo.ObjectFormat.UnmarshalText([]byte(cmp.Or(asked.ObjectFormat, object.SHA1.String()))); err != nil {
		return Repo{}, invalid("%v", err)
	}
	for _, prefix := range asked.Unlist {
		repo.Listing.Unlist(cluster.Unlisted{Prefix: prefix})
	}
	if err := checkListing(&repo.Listing); err != nil {
		return Repo{}, err
	}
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
	return describeRepo(&repo), err
}

// editRepo changes the request's repository, unless that has been deleted or renamed meanwhile.
func (s *server) editRepo(ctx context.Context, r request, edit func(*cluster.State, *cluster.Repo) error) error {
	return s.Catalog.Update(ctx, func(state *cluster.State) error {
		repo := state.RepoByID(r.Repo.ID)
		if !repo.Served() {
			return notFound("the repository has just been deleted")
		}
		if err := r.KeepsName(state); err != nil {
			return err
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
	if _, err := s.Gateway.Renew(ctx, r.Call); err != nil {
		return Repo{}, err
	}
	// A trial comes first, so that a request which is refused creates no branch.
	if err := asked.applyTo(s.Catalog.State(), new(*r.Repo)); err != nil {
		return Repo{}, err
	}
	if err := s.refuseToStrand(ctx, r, asked.Trunk); err != nil {
		return Repo{}, err
	}
	if err := s.refuseUncheckedTrunk(ctx, r, asked.Trunk); err != nil {
		return Repo{}, err
	}
	if err := s.refuseUnjudgedTrunk(ctx, r, asked.Trunk); err != nil {
		return Repo{}, err
	}
	if slices.ContainsFunc(r.Repo.Webhooks, func(h cluster.Webhook) bool { return len(lackedPrefixes(h, r.Repo.Trunk, asked.Trunk)) > 0 }) {
		if err := s.passEarlierEvents(ctx); err != nil {
			return Repo{}, err
		}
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
		if asked.Trunk != "" {
			repo.TrunkCopy = copied // An earlier rename's note ends here.
		}
		state.Serve(repo, cmp.Or(asked.Name, repo.Name))
		changed = describeRepo(repo)
		return nil
	})
	if err == nil {
		err = s.enforce(ctx)
	}
	if err == nil && copied != nil {
		err = s.followTrunk(ctx, r, copied)
	}
	if err != nil {
		return changed, err
	}
	return changed, s.tellOfStranded(ctx, r, asked.Trunk)
}

// applyTo changes a repository's trunk, and checks that it may have the name.
func (asked Repo) applyTo(state *cluster.State, repo *cluster.Repo) error {
	if asked == (Repo{}) {
		return invalid("give a name or a trunk")
	}
	if asked.ObjectFormat != "" && asked.ObjectFormat != describeRepo(repo).ObjectFormat {
		return invalid("a repository's object format is chosen when it is created, or else by its first push")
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
		repo.EndTrunkTerm(clock.Now())
	}
	if err := bringWebhooks(repo, asked.Trunk); err != nil {
		return err
	}
	return renameTrunk(repo, asked.Trunk)
}
