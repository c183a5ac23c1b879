package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/api"
)

// A ref's agreement is the last tip that it had on both sides, like the base of a merge: a side has moved only if it has left
// that tip. The cluster keeps it until both sides lack the ref. It does not show that anyone meant a move: a side may have
// lost data, or the mirror may have made the move itself.

const agreementsPath = "/agreements/"

// agreements goes by the rough place, which depends on the address alone. A mirror that lost them would undo rewinds.
func (r *round) agreements(kind string) string {
	return agreementsPath + remote{place: r.remote.rough}.user(kind)
}

// sightings are like agreements, but go by the exact place. Only they show that this server has had a tip, if like places share
// the agreements. They are kept for no other place.
func (r *round) sightings() string { return agreementsPath + r.remote.user("seen") }

// hasSeen reports whether this very server is known to have had the tip that a ref has here.
func (r *round) hasSeen(ref string) bool {
	seen := r.agreed[ref]
	if r.remote.sharesAgreements() {
		seen = r.sighted[ref]
	}
	return seen.ID == r.here[ref] && !seen.InDoubt
}

func (r *round) noteSightings(ctx context.Context) error {
	if !r.remote.sharesAgreements() {
		return nil
	}
	_, err := r.swapAll(ctx, r.sightings(), r.sighted, r.foundEqual(r.sighted), false)
	return err
}

// readAgreements must come before the listings. Beside a newer agreement, which a rival mirror may make, an old tip would pass for a move.
func (r *round) readAgreements(ctx context.Context) error {
	agreed, page, err := r.readAll(ctx, r.agreements(defaultUser))
	if err != nil {
		return err
	}
	r.agreed, r.recovered = agreed, page.Recovered
	r.predatesNotes = page.PredatesFormat4
	if r.remote.sharesAgreements() {
		if r.sighted, _, err = r.readAll(ctx, r.sightings()); err != nil {
			return err
		}
	}
	r.skipped, err = r.readSkipped(ctx)
	return err
}

// readAll also returns the last page, for what that says of the cluster.
func (r *round) readAll(ctx context.Context, agreements string) (map[string]api.Agreement, api.Agreements, error) {
	all := map[string]api.Agreement{}
	for after := ""; ; {
		var page api.Agreements
		path := api.RepoPath(r.Repo, agreements+"/refs?limit=1000&after="+url.QueryEscape(after))
		if err := r.Client.Do(ctx, http.MethodGet, path, nil, &page); errors.Is(err, api.ErrNotTheAPI) {
			return nil, page, fmt.Errorf("%s lists no agreements for a mirror; if it runs an earlier release than this command, upgrade it first", r.Client.URL)
		} else if err != nil {
			return nil, page, err
		}
		for _, agreement := range page.Agreements {
			all[agreement.Ref] = agreement
		}
		if after = page.Next; after == "" {
			return all, page, nil
		}
	}
}

// foundEqual returns the refs that were listed alike by both sides, and that have no sure agreement on that tip.
func (r *round) foundEqual(agreed map[string]api.Agreement) (equal []api.Update) {
	for ref, tip := range r.there {
		isAgreed := agreed[ref].ID == tip && !agreed[ref].InDoubt
		if r.here[ref] == tip && !isAgreed {
			equal = append(equal, api.Update{Ref: ref, New: tip})
		}
	}
	for ref := range agreed {
		if r.here[ref].IsZero() && r.there[ref].IsZero() {
			equal = append(equal, api.Update{Ref: ref})
		}
	}
	return equal
}

// agree records that both sides have had the new tips of some updates.
func (r *round) agree(ctx context.Context, updates []api.Update) error {
	_, err := r.swapAgreements(ctx, updates, false)
	return err
}

// swapAgreements returns the refs whose agreements it did not change: a rival mirror came first, or they are outside the token's grant.
func (r *round) swapAgreements(ctx context.Context, updates []api.Update, sending bool) (refused []string, _ error) {
	return r.swapAll(ctx, r.agreements(defaultUser), r.agreed, updates, sending)
}

func (r *round) swapAll(
	ctx context.Context, path string, listed map[string]api.Agreement, updates []api.Update, sending bool,
) (refused []string, _ error) {
	var mu sync.Mutex
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(ReadsAtOnce)
	for _, u := range updates {
		writes.Go(func() error {
			swap := api.AgreementSwap{Swap: api.Swap{Old: listed[u.Ref].ID, New: u.New}, Recovered: r.recovered, Sending: sending}
			err := r.Client.Do(ctx, http.MethodPut, api.RefPath(r.Repo, path, u.Ref), swap, &api.Update{})
			if !isRefusal(err) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			refused = append(refused, u.Ref)
			return nil
		})
	}
	err := writes.Wait()
	return refused, err
}

// noteName lets imports know the mirror's updates, if it was given a name. One note tells an import that takes this credential's
// word. Any other needs one for each branch that is forced, which stays until the branch is deleted.
func (r *round) noteName(ctx context.Context, updates []protocol.Update, found []*difference) error {
	if len(updates) == 0 || importer.IsAMove(":"+r.User) {
		return nil
	}
	path := importer.NamedMirror(r.User)
	notes, _, err := r.readAll(ctx, path)
	if err != nil {
		return err
	}
	isForced := map[string]bool{}
	for _, d := range found {
		isForced[d.ref] = d.isForced
	}
	var writes []api.Update
	kept := firstSure(notes)
	for _, u := range updates {
		isSure := !notes[u.Ref].ID.IsZero() && !notes[u.Ref].InDoubt
		switch {
		case kept == "", isForced[u.Ref] && !isSure:
			writes, kept = append(writes, api.Update{Ref: u.Ref, New: cmp.Or(u.Old, u.New)}), cmp.Or(kept, u.Ref)
		case isSure && u.New.IsZero() && u.Ref != kept:
			writes = append(writes, api.Update{Ref: u.Ref})
		}
	}
	_, err = r.swapAll(ctx, path, notes, writes, false)
	return err
}

func (m *Mirror) notesForces() bool { return !m.isAdmin && !importer.IsAMove(":"+m.User) }

// firstSure returns the ref of a note that is not in doubt, or "".
func firstSure(notes map[string]api.Agreement) string {
	for _, ref := range slices.Sorted(maps.Keys(notes)) {
		if !notes[ref].InDoubt {
			return ref
		}
	}
	return ""
}

func isRefusal(err error) bool {
	return statusOf(err) == http.StatusConflict || statusOf(err) == http.StatusForbidden
}

func statusOf(err error) int {
	if refusal, refused := errors.AsType[*api.Error](err); refused {
		return refusal.Status
	}
	return 0
}
