package mirror

import (
	"context"
	"errors"
	"net/http"
	"net/url"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/api"
)

// A ref's agreement is the last tip that it had on both sides, like the base of a merge: a side has moved only if it has left
// that tip. The cluster keeps it until both sides lack the ref.

func (r *round) agreements() string { return "/agreements/" + r.remote.user(defaultUser) }

// readAgreements must come before the listings. Beside a newer agreement, which a rival mirror may make, an old tip would pass for a move.
func (r *round) readAgreements(ctx context.Context) error {
	r.agreed = map[string]object.ID{}
	for after := ""; ; {
		var page api.Refs
		path := api.RepoPath(r.Repo, r.agreements()+"/refs?limit=1000&after="+url.QueryEscape(after))
		if err := r.Client.Do(ctx, http.MethodGet, path, nil, &page); api.IsNotFound(err) {
			return errors.Join(errors.New("the node may run an earlier release than this command; if so, upgrade it first"), err)
		} else if err != nil {
			return err
		}
		for _, ref := range page.Refs {
			r.agreed[ref.Ref] = ref.ID
		}
		if after = page.Next; after == "" {
			return nil
		}
	}
}

// foundEqual returns the refs that were listed alike by both sides, and not at their agreement.
func (r *round) foundEqual() (equal []api.Update) {
	for ref, tip := range r.there {
		if r.here[ref] == tip && r.agreed[ref] != tip {
			equal = append(equal, api.Update{Ref: ref, New: tip})
		}
	}
	for ref := range r.agreed {
		if r.here[ref].IsZero() && r.there[ref].IsZero() {
			equal = append(equal, api.Update{Ref: ref})
		}
	}
	return equal
}

// agree records that both sides have had the new tips of some updates.
func (r *round) agree(ctx context.Context, updates []api.Update) error {
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(ReadsAtOnce)
	for _, u := range updates {
		writes.Go(func() error {
			swap := api.Swap{Old: r.agreed[u.Ref], New: u.New}
			err := r.Client.Do(ctx, http.MethodPut, api.RefPath(r.Repo, r.agreements(), u.Ref), swap, &api.Update{})
			if status := statusOf(err); status == http.StatusConflict || status == http.StatusForbidden {
				return nil // A rival mirror came first, or the ref is outside the token's grant.
			}
			return err
		})
	}
	if err := writes.Wait(); statusOf(err) != http.StatusPreconditionFailed {
		return err
	}
	return nil // The cluster's upgrade is unfinished. Without agreements, nothing is forced or deleted there.
}

func statusOf(err error) int {
	if refusal, refused := errors.AsType[*api.Error](err); refused {
		return refusal.Status
	}
	return 0
}
