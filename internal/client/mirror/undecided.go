package mirror

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"coppice.dev/coppice/internal/client/lfscopy"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/api"
)

// Before format 4 nothing noted that a file in Git LFS was deleted, or that it was left out on its way in or out.
// So in a repository that old:
//
//   - Any file that it lacks is undecided, since to bring it may undo a deletion. It comes only with Config.BringUndecided.
//   - No agreement shows that both sides have a tip's files. So a mirror goes once through all the history that they share.

// PredatesFormat4 reports whether a repository is that old.
func PredatesFormat4(ctx context.Context, client *api.Client, repo string) (bool, error) {
	var page api.Agreements
	err := client.Do(ctx, http.MethodGet, api.RepoPath(repo, importLacked+"/refs?limit=1"), nil, &page)
	return page.PredatesFormat4, err
}

// oldFiles are those of the shared history that this side may yet lack, and that the other may.
type oldFiles struct {
	walked  bool
	in, out []lfs.Pointer
}

// oldFilesCopied names a made-up server, which has an agreement once no old file is left to copy for these refs to push.
// Backups leave that out.
func (r *round) oldFilesCopied() string {
	return r.agreements(fmt.Sprintf("old-lfs-%.8x", sha256.Sum256(fmt.Appendf(nil, "%q", r.Push))))
}

// copyOldFiles comes before a round copies any other. Refs move even if it fails, since their pointers are on both sides already.
func (r *round) copyOldFiles(ctx context.Context) error {
	if r.SkipLFS || !r.predatesNotes {
		return nil
	}
	notes, _, err := r.readAll(ctx, r.oldFilesCopied())
	if err != nil || firstSure(notes) != "" {
		return err
	}
	if !r.old.walked {
		if r.old, err = r.findOldFiles(ctx); err != nil {
			return err
		}
	}
	if r.old.in, err = r.carry(ctx, inward, r.old.in); err != nil {
		return err
	}
	if r.old.out, err = r.carry(ctx, outwardIfLacking, without(r.old.out, r.old.in)); err != nil {
		return err
	}
	if len(r.old.in)+len(r.old.out) > 0 {
		return nil
	}
	return r.noteOldFilesCopied(ctx, notes)
}

func (r *round) findOldFiles(ctx context.Context) (found oldFiles, err error) {
	trunk := r.target.Trunk
	shared := map[string]object.ID{trunk: r.here[trunk]}
	var pushed, stops []object.ID
	for ref, tip := range r.there {
		if shared[ref] = r.here[ref]; r.chooses(ref) {
			pushed = append(pushed, tip)
		}
	}
	if !r.chooses(trunk) {
		stops = append(stops, r.there[trunk])
	}
	if err := r.fetchHere(ctx, shared); err != nil {
		return found, err
	}
	if found.in, err = r.cache.Pointers(ctx, slices.Collect(maps.Values(r.here)), nil); err != nil { // Other tips count if the cache has them.
		return found, err
	}
	if len(pushed) > 0 {
		found.out, err = r.cache.Pointers(ctx, pushed, stops)
	}
	found.walked = err == nil
	return found, err
}

// noteOldFilesCopied spares later runs the walk, if the token allows.
func (r *round) noteOldFilesCopied(ctx context.Context, notes map[string]api.Agreement) error {
	trunk := r.target.Trunk
	if r.there[trunk].IsZero() {
		return nil
	}
	swap := api.AgreementSwap{Swap: api.Swap{Old: notes[trunk].ID, New: r.there[trunk]}, Recovered: r.recovered}
	err := r.Client.Do(ctx, http.MethodPut, api.RefPath(r.Repo, r.oldFilesCopied(), trunk), swap, &api.Update{})
	if isRefusal(err) {
		return nil
	}
	if err == nil {
		r.old = oldFiles{} // If the note goes, as by a restore, so does the walk's worth.
	}
	return err
}

// undecidedFailure names the undecided files that the round has met, if any.
func (r *round) undecidedFailure() error {
	if len(r.report.UndecidedLFS) == 0 {
		return nil
	}
	return fmt.Errorf("%w\nUntil then, keep the other server", lfscopy.Undecided(r.Repo, r.report.UndecidedLFS, "which --json lists"))
}
