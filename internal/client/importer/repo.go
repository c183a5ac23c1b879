package importer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/api"
)

// TargetOf returns a repository as the target of an import.
func TargetOf(client *api.Client, repo api.Repo) Target {
	url := strings.TrimSuffix(client.URL, "/") + "/" + repo.Name + ".git"
	return Target{URL: url, Token: client.Token, Trunk: repo.Trunk, User: User, client: client, repo: repo.Name}
}

// CheckName refuses a URL in the place of a repository's name, and does not repeat it.
func CheckName(name string) error {
	if strings.ContainsAny(name, ":@") {
		return errors.New("the repository's name comes first, and cannot be a URL")
	}
	return nil
}

// FindRepo looks for a repository among those that the client may read.
func FindRepo(ctx context.Context, client *api.Client, name string) (_ api.Repo, found bool, _ error) {
	var list api.Repos
	err := client.Do(ctx, http.MethodGet, api.ReposEvenIfStale, nil, &list)
	for _, repo := range list.Repos {
		if repo.Name == cluster.StoredRepoName(name) {
			return repo, true, nil
		}
	}
	if list.Unconfirmed {
		err = errors.New("the node cannot reach the catalog group, and so cannot tell whether the repository exists; try again")
	}
	return api.Repo{}, false, err
}

// CheckFormat fails if a repository has another object format than the source that is named.
func CheckFormat(repo api.Repo, source string, f object.Format) error {
	if repo.ObjectFormat != "" && repo.ObjectFormat != f.String() {
		return fmt.Errorf("the object format of %s is %v, and that of %s is %s; a repository keeps its format, so use a new one",
			source, f, repo.Name, repo.ObjectFormat)
	}
	return nil
}

// ReadyRepo creates a repository if need be. The source's Head becomes its trunk, unless trunk has commits here or in the source.
// A source that is only a Head leaves the object format to the first push.
func ReadyRepo(ctx context.Context, client *api.Client, name string, source *Source) (api.Repo, error) {
	repo, found, err := FindRepo(ctx, client, name)
	if err != nil {
		return repo, err
	}
	asked := api.Repo{Name: name, Trunk: source.Head}
	if source.path != "" {
		if err := CheckFormat(repo, source.path, source.Format); err != nil {
			return repo, err
		} else if !found {
			asked.ObjectFormat = source.Format.String()
		}
	}
	if !found {
		err := client.Do(ctx, http.MethodPost, "/repos", asked, &repo)
		return repo, err
	}
	// A trunk that is right already is set again, since an earlier run may have saved it and failed to enforce it.
	hasTrunk := slices.ContainsFunc(source.Refs, func(ref Ref) bool { return ref.Name == repo.Trunk })
	hasOtherHead := hasTrunk && source.Head != repo.Trunk
	if source.Head == "" || hasOtherHead {
		return repo, nil
	}
	if source.Head != repo.Trunk {
		if err := client.Do(ctx, http.MethodGet, api.RefPath(name, "", repo.Trunk), nil, &api.Ref{}); !api.IsNotFound(err) {
			return repo, err // A trunk that has commits stays.
		}
	}
	err = client.Do(ctx, http.MethodPut, api.RepoPath(name, ""), asked, &repo)
	refusal, refused := errors.AsType[*api.Error](err)
	isClientError := refused && refusal.Status < http.StatusInternalServerError
	if isClientError && refusal.Status != http.StatusUnprocessableEntity {
		return repo, nil // the token is not an administrator's
	}
	return repo, err
}
