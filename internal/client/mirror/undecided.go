package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"coppice.dev/coppice/internal/client/lfscopy"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/api"
)

// Before format 4 nothing noted that a file in Git LFS was deleted, or that it was left out. So if a repository is that old, and
// lacks a file that its history points to, the file is undecided: to bring it may undo a deletion, and to pass over it may lose it.
// Each round names such files and fails, until someone has sent them or deleted them again. Refs move meanwhile.

// decidedLFS is a made-up server, which has an agreement once no file is undecided. Backups leave that out.
const decidedLFS = "decided-lfs"

// undecided is what a mirror remembers of such files, so that it walks all history only once.
type undecided struct {
	walked bool
	files  []lfs.Pointer
	// offered is one that the other server was found to have.
	offered lfs.Pointer
}

// findUndecided comes before a round copies any file.
func (r *round) findUndecided(ctx context.Context) error {
	if r.SkipLFS || !r.predatesNotes {
		return nil
	}
	notes, _, err := r.readAll(ctx, r.agreements(decidedLFS))
	if err != nil || anyIsSure(notes) {
		return err
	}
	if !r.undecided.walked {
		files, err := r.pointersHere(ctx)
		if err != nil {
			return err
		}
		r.undecided = undecided{walked: true, files: files}
	}
	lacking, err := r.relay().Lacking(ctx, r.undecided.files)
	if err != nil {
		return err
	}
	r.undecided.files = lacking
	if !slices.Contains(lacking, r.undecided.offered) {
		r.undecided.offered, err = r.relay().AnyThere(ctx, lacking)
	}
	if err != nil || r.undecided.offered != (lfs.Pointer{}) {
		r.report.UndecidedLFS = lacking
		r.undecidedFailure = errors.Join(r.nameUndecided(), err)
		return nil
	}
	r.nameMissing(lacking)
	r.undecided.files = nil
	return r.noteDecided(ctx, notes)
}

// pointersHere returns the files of the history that both sides may share.
func (r *round) pointersHere(ctx context.Context) ([]lfs.Pointer, error) {
	shared := map[string]object.ID{r.target.Trunk: r.here[r.target.Trunk]}
	for ref := range r.there {
		shared[ref] = r.here[ref]
	}
	if err := r.fetchHere(ctx, shared); err != nil {
		return nil, err
	}
	return r.cache.Pointers(ctx, slices.Collect(maps.Values(r.here)), nil) // Other tips count if the cache has them.
}

func (r *round) nameUndecided() error {
	return fmt.Errorf("%s lacks %s\nBefore format 4 it kept no record of whether such a file was deleted or never came. Keep the other server, "+
		"and:\n"+
		"  1. For each file that is to stay away, run: coppice lfs delete %[1]s OID\n"+
		"  2. To bring the rest, run `git lfs fetch --all` in a `git clone --mirror` of the other server, and then: coppice import %[1]s FOLDER",
		r.Repo, lfscopy.Describe(r.report.UndecidedLFS, "which --json lists"))
}

// noteDecided spares later runs the walk, if the token allows.
func (r *round) noteDecided(ctx context.Context, notes map[string]api.Agreement) error {
	trunk := r.target.Trunk
	if r.there[trunk].IsZero() {
		return nil
	}
	swap := api.AgreementSwap{Swap: api.Swap{Old: notes[trunk].ID, New: r.there[trunk]}, Recovered: r.recovered}
	err := r.Client.Do(ctx, http.MethodPut, api.RefPath(r.Repo, r.agreements(decidedLFS), trunk), swap, &api.Update{})
	if isRefusal(err) {
		return nil
	}
	if err == nil {
		r.undecided = undecided{} // If the note goes, as by a restore, so does the walk's worth.
	}
	return err
}
