package transfer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/panics"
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

// findLost reports of each record that an earlier try wrote whether a pack of it has gone since, and marks that pack.
// It reads one block of each extent, from storage itself. A record may be nil.
func (s *Service) findLost(ctx context.Context, records []*refdb.Record) ([]bool, error) {
	lost, packs := make([]bool, len(records)), packstore.Uncached(s.Store.Packs)
	var mu sync.Mutex
	probing, ctx := panics.WithContext(ctx)
	probing.SetLimit(heldAtOnce.Items)
	for i, r := range records {
		if r == nil || r.Line == nil {
			continue
		}
		for _, k := range r.Line.Packs {
			for part := range k.Parts {
				probing.Go(func() error {
					if part.Size == 0 {
						return nil
					}
					_, err := packs.ReadBlocks(ctx, part, 0, 1)
					gone := k.Lost
					if err != nil {
						gone, err = s.Store.NoteReadBack(ctx, r.Line.Name, k, err)
					}
					mu.Lock()
					defer mu.Unlock()
					lost[i] = lost[i] || gone
					return err
				})
			}
		}
	}
	return lost, probing.Wait()
}

// giveUp ends an unfinished restore that has lost some history of a ref, so that the next begins afresh.
func (s *Service) giveUp(ctx context.Context, id cluster.RepoID, ref string) error {
	if s.Catalog.State().RepoByID(id).Served() {
		return refusef("the cluster has lost some history of %s; see `coppice fsck` and `coppice mend`", ref)
	}
	err := s.Catalog.Update(ctx, func(state *cluster.State) error {
		if repo := state.RepoByID(id); repo.Is(cluster.Restoring) {
			repo.Hidden.Phase = cluster.Purging
		}
		return nil
	})
	return cmp.Or(err, refusef("the cluster has lost some of what was restored of %s; run the same command again, to begin afresh", ref))
}

// finish serves the repository, and stops any write of the restore that is still on its way.
func (s *Service) finish(ctx context.Context, restore Restore) (none struct{}, _ error) {
	if err := s.rebindChanges(ctx, restore.Repo); err != nil {
		return none, err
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
			state.Reveal(repo, repo.Hidden.Name, clock.Now())
		}
		return nil
	})
	if err != nil {
		return none, err
	}
	return none, s.Store.RefDB.Enforce(ctx, s.Catalog.State().Revision)
}
