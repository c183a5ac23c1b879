package catalog

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
)

// RestoreCredential lets a credential from a backup open one repository. If the cluster has that very credential, it
// keeps the others that it opens. Otherwise this is AddCredential.
func (c *Catalog) RestoreCredential(ctx context.Context, saved auth.Credential, repo cluster.RepoID) error {
	saved.Repos = []cluster.RepoID{repo}
	if err := saved.Validate(); err != nil { // Whoever can edit a backup must not become an administrator.
		return refusef("%v", err)
	}
	var present bool
	err := c.serially(ctx, func(*cluster.State) ([]row, error) {
		stored := c.Credential(saved.ID)
		present = stored != nil && stored.SameTerms(&saved)
		if !present || slices.Contains(stored.Repos, repo) {
			return nil, nil
		}
		wider := *stored
		wider.Repos = append(slices.Clone(stored.Repos), repo)
		return []row{credentialRow(wider)}, nil
	})
	if present || err != nil {
		return err
	}
	// It is a new issue, so the tokens that it minted stay dead. Their revocations were not saved.
	saved.Created = clock.Now().UTC()
	return c.AddCredential(ctx, saved)
}

// ForgetRepo removes a repository that has been purged, and the credentials that open no other. Those of a repository
// that has a restored copy stay as long as the copy does.
func (c *Catalog) ForgetRepo(ctx context.Context, id cluster.RepoID) error {
	if err := c.Sync(ctx); err != nil {
		return err
	}
	var purged, kept []cluster.RepoID
	for repo := range c.State().Repos.All() {
		if repo.ID == id {
			purged = repo.Lineage()
		} else {
			kept = append(kept, repo.Lineage()...)
		}
	}
	remains := func(other cluster.RepoID) bool {
		return slices.Contains(kept, other) || other != id && c.State().RepoByID(other) != nil
	}
	for _, credential := range c.Credentials() {
		if !slices.ContainsFunc(purged, func(gone cluster.RepoID) bool { return slices.Contains(credential.Repos, gone) }) {
			continue
		}
		err := c.serially(ctx, func(*cluster.State) ([]row, error) {
			if latest := c.Credential(credential.ID); latest != credential || slices.ContainsFunc(latest.Repos, remains) {
				return nil, nil // A restore may just have given it another.
			}
			return []row{{Key: credentialPrefix + credential.ID}}, nil
		})
		if err != nil {
			return err
		}
	}
	return c.Update(ctx, func(state *cluster.State) error {
		if repo := state.RepoByID(id); repo.Is(cluster.Purging) {
			state.Repos.Delete(repo.Name)
		}
		return nil
	})
}
