package transfer

import (
	"context"
	"encoding/json"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/maintain/migrate"
)

// migrateChanges does to the merge queues what an upgrade has done since the backup. It returns a warning for each change that is held.
func (s *Service) migrateChanges(ctx context.Context, asked For[Source]) (warnings []string, _ error) {
	var saved cluster.Repo
	if err := json.Unmarshal(asked.Body.Settings, &saved); err != nil {
		return nil, Refusal(err.Error())
	}
	if err := s.Catalog.Sync(ctx); err != nil { // Another node may have restored the credentials.
		return nil, err
	}
	state := s.Catalog.State()
	repo := state.RepoByID(asked.Repo)
	if !repo.Is(cluster.Restoring) {
		return nil, nil
	}
	changes := migrate.Changes{Store: s.Store, Catalog: s.Catalog, Repo: repo, Permit: s.whileRestoring(repo.ID)}
	if err := changes.Examine(ctx); err != nil {
		return nil, err
	}
	if len(saved.LandingKey.Signers) > 0 { // From format 5 every repository has a signer, and from format 4 every new one.
		return nil, nil
	}
	return changes.Hold(ctx, strings.HasPrefix(asked.Body.Origin, state.ID+"/"))
}
