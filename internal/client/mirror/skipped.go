package mirror

import (
	"context"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/store/refstore"
)

// Before a round with SkipLFS moves a ref or agrees on it, it notes the new tip among the agreements of the made-up server skippedLFS.
// The note stays until a full round has gone through that ref. Each new tip changes the note, so no round removes one that it has not seen.

const (
	skippedLFS = refstore.SkippedLFS
	// importLacked has a note, under any ref, once an import has lacked some files. No import's push then counts as settled.
	importLacked = agreementsPath + skippedLFS + "-import"
	// maxNotingTries is how often a round tries to leave its notes while rivals change them.
	maxNotingTries = 4
)

func (r *round) readSkipped(ctx context.Context) (map[string]api.Agreement, error) {
	notes, _, err := r.readAll(ctx, r.agreements(skippedLFS))
	return notes, err
}

// NoteLackingImport has later mirrors bring the files that an import lacks. It comes before that import's pushes.
func NoteLackingImport(ctx context.Context, client *api.Client, repo string, source *importer.Source) error {
	for _, ref := range source.Refs {
		swap := api.AgreementSwap{Swap: api.Swap{New: ref.ID}}
		switch err := client.Do(ctx, http.MethodPut, api.RefPath(repo, importLacked, ref.Name), swap, &api.Update{}); {
		case statusOf(err) == http.StatusForbidden: // The token may be for other refs.
		case statusOf(err) == http.StatusConflict: // There is a note already.
			return nil
		default:
			return err
		}
	}
	return nil
}

// noteSkipped comes before any change by a round with SkipLFS.
func (r *round) noteSkipped(ctx context.Context, updates []protocol.Update) error {
	if !r.SkipLFS {
		return nil
	}
	for _, u := range r.foundEqual(r.agreed) {
		updates = append(updates, protocol.Update{Ref: u.Ref, New: u.New})
	}
	updates = slices.DeleteFunc(updates, isDeletion)
	notes := r.skipped // Those stay as they were before the listings, for clearSkipped.
	for try := 1; ; try++ {
		// A ref that the token may not change gets no evidence either.
		err := r.swapNotes(ctx, skippedLFS, notes, updates, http.StatusForbidden)
		if statusOf(err) != http.StatusConflict || try == maxNotingTries {
			return err
		}
		if notes, err = r.readSkipped(ctx); err != nil {
			return err
		}
	}
}

// clearSkipped ends a round. It removes the notes of the refs that are gone, and of those whose files both sides now have.
func (r *round) clearSkipped(ctx context.Context) error {
	brought := map[string]bool{}
	for _, u := range r.report.In {
		brought[u.Ref] = true
	}
	var removals, owed []protocol.Update
	for ref, note := range r.skipped {
		tip := r.there[ref]
		isLatest := r.here[ref] == tip || brought[ref] || note.ID == tip
		isSettled := !r.SkipLFS && r.settled[ref] == tip
		switch {
		case !isLatest:
		case tip.IsZero(), isSettled && !r.chooses(ref):
			removals = append(removals, protocol.Update{Ref: ref})
		case isSettled:
			owed = append(owed, protocol.Update{Ref: ref, New: tip})
		}
	}
	var stops []object.ID
	if trunk := r.target.Trunk; !r.chooses(trunk) || r.skipped[trunk].ID.IsZero() {
		stops = append(stops, r.there[trunk])
	}
	sent, err := r.copyLFS(ctx, outward, owed, stops)
	if err != nil {
		return err
	}
	for _, u := range sent {
		removals = append(removals, protocol.Update{Ref: u.Ref})
	}
	return r.swapNotes(ctx, skippedLFS, r.skipped, removals, http.StatusForbidden, http.StatusConflict)
}

// swapNotes gives some notes of one kind a new tip, or none. It passes over the refusals that have some statuses.
func (r *round) swapNotes(
	ctx context.Context, kind string, notes map[string]api.Agreement, updates []protocol.Update, harmless ...int,
) error {
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(ReadsAtOnce)
	for _, u := range updates {
		swap := api.AgreementSwap{Swap: api.Swap{Old: notes[u.Ref].ID, New: u.New}}
		if swap.Old == swap.New {
			continue
		}
		writes.Go(func() error {
			err := r.Client.Do(ctx, http.MethodPut, api.RefPath(r.Repo, r.agreements(kind), u.Ref), swap, &api.Update{})
			if slices.Contains(harmless, statusOf(err)) {
				return nil
			}
			return err
		})
	}
	return writes.Wait()
}
