package importer

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/service/advertise"
)

// Unlist adds some prefixes to those that the target's policy unlists.
func (t Target) Unlist(ctx context.Context, prefixes []string) error {
	if len(prefixes) == 0 {
		return nil
	}
	policy, err := t.policy(ctx)
	if err != nil {
		return err
	}
	for _, prefix := range prefixes {
		policy.Listing.Unlist(cluster.Unlisted{Prefix: prefix})
	}
	if err := t.client.Do(ctx, http.MethodPut, api.RepoPath(t.repo, "/policy"), policy, &policy); err != nil {
		return fmt.Errorf("--unlist: %w", err)
	}
	return nil
}

func (t Target) policy(ctx context.Context) (policy api.Policy, _ error) {
	err := t.client.Do(ctx, http.MethodGet, api.RepoPath(t.repo, "/policy"), nil, &policy)
	return policy, err
}

// CheckListing is CheckRoom for all the refs of a source.
func (t Target) CheckListing(ctx context.Context, source *Source) (warning string, _ error) {
	there, err := t.List(ctx, source)
	if err != nil {
		return "", err
	}
	names := make([]string, len(source.Refs))
	for i, ref := range source.Refs {
		names[i] = ref.Name
	}
	return t.CheckRoom(ctx, there, names)
}

// CheckRoom is asked before some refs are pushed beside those that are there. It warns if they would take the listing past its
// limit, and fails if they would make it too long to serve.
func (t Target) CheckRoom(ctx context.Context, there map[string]object.ID, coming []string) (warning string, _ error) {
	added := slices.DeleteFunc(slices.Clone(coming), func(ref string) bool { return !there[ref].IsZero() })
	if len(added) == 0 {
		return "", nil
	}
	policy, err := t.policy(ctx)
	if err != nil {
		return "", err
	}
	repo := &cluster.Repo{Name: t.repo, Trunk: t.Trunk, Listing: policy.Listing}
	return advertise.Forecast(repo, slices.Collect(maps.Keys(there)), added)
}
