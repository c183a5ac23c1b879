package transfer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/repo/checks"
)

// readCredentials returns the records that name a repository. An administrator's names none: it is the cluster's.
func (s *Service) readCredentials(repo cluster.RepoID) (saved [][]byte) {
	all := s.Catalog.Credentials()
	slices.SortFunc(all, func(a, b *auth.Credential) int { return cmp.Compare(a.ID, b.ID) })
	for _, c := range all {
		if slices.Contains(c.Repos, repo) && !c.Expired() {
			text, _ := json.Marshal(c) // The catalog stores it so.
			saved = append(saved, text)
		}
	}
	return saved
}

// writeCredentials lets saved credentials open the repository, and says why any of them cannot.
func (s *Service) writeCredentials(ctx context.Context, asked For[[][]byte]) (warnings []string, _ error) {
	if _, err := s.restoring(ctx, asked.Repo); err != nil {
		return nil, err
	}
	for _, text := range asked.Body {
		var c auth.Credential
		if err := json.Unmarshal(text, &c); err != nil {
			return nil, refusef("a credential cannot be read: %v", err)
		}
		err := s.Catalog.RestoreCredential(ctx, c, asked.Repo)
		if _, refused := errors.AsType[catalog.Refusal](err); refused || errors.Is(err, catalog.ErrExists) {
			warnings = append(warnings, fmt.Sprintf("the %s %s was not restored: %v", c.Kind, c.Name, err))
		} else if err != nil {
			return nil, err
		}
	}
	return warnings, nil
}

// rebindChanges has a restore's waiting changes end with the credentials that the cluster now has for them. It comes before
// the repository is served, since a credential that is revoked before then would pass for one that the backup did not bring.
func (s *Service) rebindChanges(ctx context.Context, id cluster.RepoID) error {
	if err := s.Catalog.Sync(ctx); err != nil {
		return err
	}
	repo := s.Catalog.State().RepoByID(id)
	if !repo.Is(cluster.Restoring) {
		return nil
	}
	return checks.RebindAll(ctx, s.Store.RefDB, s.whileRestoring(id), repo, s.Catalog)
}
