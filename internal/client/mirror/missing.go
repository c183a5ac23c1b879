package mirror

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"slices"
	"time"

	"coppice.dev/coppice/internal/client/lfscopy"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/api"
)

// A file in Git LFS may reach a server after its pointer. No walk goes back to a settled tip, so each file that its sender lacked
// has a note among the agreements of a made-up server, from before its ref moves until it has come.

const (
	missingLFS = "missing-lfs"
	// missingInterval spaces a running mirror's requests for those files, since most never come.
	missingInterval = time.Minute
	// missingNote is the name of a note in a direction's folder. It has the file's id and size.
	missingNote = "%64s-%d"
)

func (d direction) noteOn(file lfs.Pointer) string {
	return path.Join(d.notes, fmt.Sprintf(missingNote, file.OID, file.Size))
}

func (d direction) filesIn(notes map[string]api.Agreement) (files []lfs.Pointer) {
	for name := range notes {
		var file lfs.Pointer
		if _, err := fmt.Sscanf(path.Base(name), missingNote, &file.OID, &file.Size); err == nil && file.Valid() && d.noteOn(file) == name {
			files = append(files, file)
		}
	}
	return files
}

// noteMissing passes over the refusal of a token that is only for some refs. The files have been named all the same.
func (r *round) noteMissing(ctx context.Context, way direction, files []lfs.Pointer) error {
	var notes []protocol.Update
	for _, file := range files {
		notes = append(notes, protocol.Update{Ref: way.noteOn(file), New: r.format.Fill("1")}) // Any tip will do.
	}
	return r.swapNotes(ctx, missingLFS, nil, notes, http.StatusForbidden, http.StatusConflict)
}

// retryMissing asks again for the files that have notes, and names those that are still missing. Coppice lacked each of them,
// whichever way it was to go.
func (r *round) retryMissing(ctx context.Context) error {
	if r.SkipLFS || time.Since(r.retriedMissing) < missingInterval {
		return nil
	}
	notes, _, err := r.readAll(ctx, r.agreements(missingLFS))
	if err != nil {
		return err
	}
	in, out := inward.filesIn(notes), outwardIfLacking.filesIn(notes)
	if len(r.Push) == 0 {
		out = nil
	}
	missing, failed, err := r.relay(ctx, inward, append(without(slices.Clone(in), out), out...))
	if err != nil {
		return err
	}
	if r.report.StillMissingLFS = missing; len(missing) > 0 {
		r.progress.Tell("neither side has yet got " + lfscopy.Describe(missing, "which --json lists"))
	}
	unsettled := slices.Concat(missing, failed)
	in, out = without(in, unsettled), without(out, unsettled)
	_, unsent, err := r.relay(ctx, outwardIfLacking, out) // Any that Coppice still lacks was deleted here.
	if err != nil {
		return err
	}
	var removals []protocol.Update
	for _, file := range in {
		removals = append(removals, protocol.Update{Ref: inward.noteOn(file)})
	}
	for _, file := range without(out, unsent) {
		removals = append(removals, protocol.Update{Ref: outwardIfLacking.noteOn(file)})
	}
	if len(failed)+len(unsent) == 0 {
		r.retriedMissing = time.Now()
	}
	return r.swapNotes(ctx, missingLFS, notes, removals, http.StatusForbidden, http.StatusConflict)
}
