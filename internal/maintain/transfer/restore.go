package transfer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/migrate"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

func errTaken(name string) error {
	return refusef("the repository %s already exists; restore under another name, or first rename or delete that one", name)
}

// begin makes a hidden repository, or finds the one that an interrupted restore of the same backup left. It gives up
// an interrupted restore of another.
func (s *Service) begin(ctx context.Context, plan Plan) (Restore, error) {
	plan.Name = cluster.StoredRepoName(plan.Name)
	var settings cluster.Repo
	if err := errors.Join(cluster.CheckRepoName(plan.Name), json.Unmarshal(plan.Settings, &settings)); err != nil {
		return Restore{}, Refusal(err.Error())
	}
	var resumed bool
	err := s.Catalog.Update(ctx, func(state *cluster.State) error {
		if state.RepoNamed(plan.Name) != nil {
			return errTaken(plan.Name)
		}
		earlier := state.LastHidden(plan.Name, cluster.Restoring)
		resumed = earlier != nil && earlier.RestoredFrom == plan.Backup
		if earlier != nil && !resumed {
			earlier.Hidden.Phase = cluster.Purging
		}
		return nil
	})
	if err == nil && !resumed {
		settings.Name, settings.RestoredFrom, settings.Checkpoints = plan.Name, plan.Backup, nil
		settings.Hidden = &cluster.Hidden{Phase: cluster.Restoring, Name: plan.Name, Since: clock.Now()}
		for i := range settings.Webhooks {
			settings.Webhooks[i].Off = true
		}
		_, err = s.Catalog.CreateRepo(ctx, settings)
	}
	if refusal, refused := errors.AsType[catalog.Refusal](err); refused {
		return Restore{}, Refusal(refusal.Error())
	} else if err != nil {
		return Restore{}, err
	}
	state := s.Catalog.State()
	repo := state.LastHidden(plan.Name, cluster.Restoring)
	if repo == nil || repo.RestoredFrom != plan.Backup {
		return Restore{}, errOvertaken
	}
	return Restore{Repo: repo.ID, Resumed: resumed, Recovered: state.Recovered}, nil
}

// minFleetRefsInAPage spares a query for each small owner. A fleet that is past the bound has so many in some page.
const minFleetRefsInAPage = 4

// mendOwners does for the next refs what an upgrade may have done since their backup.
// It returns the last one's name, or none at the end.
func (s *Service) mendOwners(ctx context.Context, asked Listing) (last string, _ error) {
	if err := s.Catalog.Sync(ctx); err != nil { // Another node may have restored the credentials.
		return "", err
	}
	if !s.Catalog.State().RepoByID(asked.Repo).Is(cluster.Restoring) {
		return "", nil
	}
	credentials := s.Catalog.Credentials()
	names := migrate.NamesWithColons(credentials)
	counts := map[refdb.Owner]int{}
	for r, err := range s.Store.RefDB.Records(ctx, refstore.Range{Repo: asked.Repo, After: asked.After, Limit: min(recordsPerPage, heldAtOnce.Items)}) {
		if err == nil {
			last, err = r.Ref(), migrate.Uncut(ctx, s.Store.RefDB, r, names)
		}
		if err != nil {
			return "", err
		}
		mended, _ := owners.Uncut(r, names)
		for _, owner := range mended {
			counts[owner]++
		}
	}
	for owner, refs := range counts {
		if refs < minFleetRefsInAPage {
			continue
		}
		if err := migrate.DeclareIfPast(ctx, s.Catalog, s.Store.RefDB, asked.Repo, owner, owners.MaxOwn); err != nil {
			return "", err
		}
	}
	return last, nil
}

// giveUp ends an unfinished restore that has lost some history of a ref, or of the ref log, so that the next begins afresh.
func (s *Service) giveUp(ctx context.Context, id cluster.RepoID, what string) error {
	if s.Catalog.State().RepoByID(id).Served() {
		return refusef("the cluster has lost some history of %s; see `coppice fsck` and `coppice mend`", what)
	}
	err := s.Catalog.Update(ctx, func(state *cluster.State) error {
		if repo := state.RepoByID(id); repo.Is(cluster.Restoring) {
			repo.Hidden.Phase = cluster.Purging
		}
		return nil
	})
	return cmp.Or(err, refusef("the cluster has lost some of what was restored of %s; run the same command again, to begin afresh", what))
}

// finish serves the repository, and stops any write of the restore that is still on its way.
func (s *Service) finish(ctx context.Context, restore Restore) (none struct{}, _ error) {
	if err := s.rebindChanges(ctx, restore.Repo); err != nil {
		return none, err
	}
	var tip object.ID
	if repo := s.Catalog.State().RepoByID(restore.Repo); repo.Is(cluster.Restoring) {
		if repo.FormatUnsettled { // Its first push may have come after the backup had read the settings.
			var err error
			if tip, err = s.Store.RefDB.AnyTip(ctx, repo.ID); err != nil {
				return none, err
			}
		}
		if s.Lister != nil && len(repo.SavedStandIns) > 0 {
			s.Lister.RestoreStandIns(ctx, repo)
		}
		if err := checks.OpenAll(ctx, s.Store.RefDB, s.whileRestoring(restore.Repo), restore.Repo); err != nil {
			return none, err
		}
	}
	err := s.Catalog.Update(ctx, func(state *cluster.State) error {
		switch repo := state.RepoByID(restore.Repo); {
		case repo.Served(): // This is a repeat.
		case !repo.Is(cluster.Restoring):
			return errOvertaken
		case state.RepoNamed(repo.Hidden.Name) != nil:
			return errTaken(repo.Hidden.Name)
		case state.Recovered != restore.Recovered:
			return refusef("a shard was recovered meanwhile, and may have lost some refs; run the same command again")
		default:
			if !tip.IsZero() {
				repo.SettleFormat(tip.Format())
			}
			repo.SavedStandIns = nil
			state.Reveal(repo, repo.Hidden.Name, clock.Now())
			state.Rows.Unbuilt = append(state.Rows.Unbuilt, repo.ID)
		}
		return nil
	})
	if err != nil {
		return none, err
	}
	return none, s.Store.RefDB.Enforce(ctx, s.Catalog.State().Revision)
}
