package maintain

import (
	"context"
	"errors"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// A deleted repository goes by the same steps as a shared line (I5):
//
//	mark     the catalog says that it is being purged, so it can no longer be brought back
//	fence    the policy watermark stops every push or restore that has not heard
//	remove   each record goes by a swap, and then its packs are deleted
//
// Workers may meanwhile change a record, or move its packs into a pin. So the catalog forgets the repository only once a
// pass finds no record. Nothing is marked or removed while a group may have forked (forks.go).

// purgeRepos gives back the space of the repositories that were deleted a grace period ago.
func (w *Worker) purgeRepos(ctx context.Context) (_ time.Duration, failure error) {
	state := w.Catalog.State()
	for repo := range state.Repos.Hidden() {
		if pastUndoing(state, repo) {
			if w.anyMayHaveForked(ctx) {
				return w.pace().tick(), failure
			}
			failure = errors.Join(failure, w.Edit(ctx, func(latest *cluster.State) error {
				if repo := latest.RepoByID(repo.ID); pastUndoing(latest, repo) {
					repo.Hidden.Phase = cluster.Purging
				}
				return nil
			}))
		}
	}
	state = w.Catalog.State()
	for repo := range state.Repos.Hidden() {
		if repo.Is(cluster.Purging) {
			if w.anyMayHaveForked(ctx) {
				break
			}
			failure = errors.Join(failure, w.purge(ctx, repo.ID, state.Revision))
		}
	}
	return w.pace().tick(), failure
}

func pastUndoing(state *cluster.State, repo *cluster.Repo) bool {
	return repo.Is(cluster.Deleted) && clock.Since(repo.Hidden.Since) >= state.Grace
}

// purge takes a revision of the catalog that has the mark.
func (w *Worker) purge(ctx context.Context, repo cluster.RepoID, revision int64) error {
	brief, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := w.ObjectDB.RefDB.Enforce(brief, revision); err != nil {
		return err
	}
	for {
		records, err := w.someRecords(ctx, repo)
		if err != nil {
			return err
		}
		if len(records) == 0 {
			return w.ForgetRepo(ctx, repo)
		}
		if w.anyMayHaveForked(ctx) { // A group may have been resumed since the last pass.
			return nil
		}
		if w.reclaim(ctx, w.pace().grace, groupBySlot(records)) == 0 {
			return refdb.ErrOutdated // Each failure has been noted.
		}
	}
}

// someRecords returns none only if the repository has none. Pins come last, since any other record may leave one.
func (w *Worker) someRecords(ctx context.Context, repo cluster.RepoID) (records []*refdb.Record, _ error) {
	const recordsPerPass = 8192
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, kind := range refstore.Kinds {
		for r, err := range w.ObjectDB.RefDB.Page(ctx, repo, kind, "", recordsPerPass) {
			if err != nil {
				return nil, err
			}
			records = append(records, r)
		}
		if len(records) > 0 {
			break
		}
	}
	return records, nil
}
