package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/client/lfscopy"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/api"
)

// A tip is settled once a mirror or an import has copied or named every file in Git LFS that its history points to. Walks stop at such tips,
// since to walk all history again would undo `coppice lfs delete`. That a side has a commit shows nothing: git-lfs sends no file
// that it takes the server to have. The evidence is an agreement, or a push by either. A round with SkipLFS voids it all,
// by a note that it leaves beforehand among the agreements of the made-up server skippedLFS.

const skippedLFS = "skipped-lfs"

// settledOn returns the settled tips of a side that has some refs.
func (r *round) settledOn(refs map[string]object.ID) []object.ID {
	tips := slices.Collect(maps.Values(r.settled))
	for ref, tip := range refs {
		if agreed := r.settledByAgreement(ref, tip); !agreed.IsZero() {
			tips = append(tips, agreed)
		}
	}
	return tips
}

func (r *round) settledByAgreement(ref string, tip object.ID) object.ID {
	agreed := r.agreed[ref]
	if counts := agreed.ID == tip || !agreed.InDoubt; counts && len(r.skipped) == 0 {
		return agreed.ID
	}
	return object.ID{}
}

// agreeOnEqual records the refs that someone else has made equal, once their tips are settled.
func (r *round) agreeOnEqual(ctx context.Context, found []*difference) error {
	equal := r.foundEqual()
	if r.SkipLFS {
		return r.agree(ctx, equal)
	}
	// These are the other side's tips that are here already, and so will be in no update.
	unsettled := maps.Clone(r.there)
	for _, d := range found {
		if !d.hereDescends {
			delete(unsettled, d.ref)
		}
	}
	isSettled := func(ref string, tip object.ID) bool {
		return r.settled[ref] == tip || r.settledByAgreement(ref, tip) == tip
	}
	maps.DeleteFunc(unsettled, isSettled)
	if err := r.findOwnPushes(ctx, slices.Collect(maps.Keys(unsettled))); err != nil {
		return err
	}
	maps.DeleteFunc(unsettled, isSettled)
	if err := r.settle(ctx, unsettled); err != nil {
		return err
	}
	maps.DeleteFunc(unsettled, isSettled)
	return r.agree(ctx, slices.DeleteFunc(equal, func(u api.Update) bool { return !unsettled[u.Ref].IsZero() }))
}

// settle brings the files of some tips that are here.
func (r *round) settle(ctx context.Context, tips map[string]object.ID) error {
	if len(tips) == 0 {
		return nil
	}
	var due []protocol.Update
	reaching := map[string]object.ID{r.target.Trunk: r.here[r.target.Trunk]}
	for ref, tip := range tips {
		due, reaching[ref] = append(due, protocol.Update{Ref: ref, New: tip}), r.here[ref]
	}
	if err := r.fetchHere(ctx, reaching); err != nil {
		return err
	}
	done, err := r.copyLFS(ctx, lfscopy.Relay.In, due, r.settledOn(r.here))
	for _, u := range done {
		r.settled[u.Ref] = u.New
	}
	return err
}

// findOwnPushes settles those of some refs that a mirror or an import pushed and made no agreement on, and the last such tip of trunk.
func (r *round) findOwnPushes(ctx context.Context, refs []string) error {
	if len(r.skipped) > 0 {
		return nil
	}
	records := make([]api.Ref, len(refs))
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(ReadsAtOnce)
	for i, ref := range refs {
		reads.Go(func() (err error) {
			records[i], err = r.readRecord(reading, ref)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	for i, record := range records {
		if r.isOwn(record.Pusher) {
			r.settled[refs[i]] = record.ID
		}
	}
	trunk := r.target.Trunk
	hasStop := !r.settled[trunk].IsZero() || !r.settledByAgreement(trunk, r.here[trunk]).IsZero()
	if hasStop || r.here[trunk].IsZero() || r.there[trunk].IsZero() {
		return nil
	}
	log, err := r.target.Log(ctx, trunk)
	if i := slices.IndexFunc(log.Entries, func(e api.LogEntry) bool { return r.isOwn(e.Pusher) }); i >= 0 {
		r.settled[trunk] = log.Entries[i].New
	}
	return err
}

// noteSkipped comes before any change by a round with SkipLFS. The note is on the first of some refs that the token may change.
func (r *round) noteSkipped(ctx context.Context, updates []protocol.Update) error {
	if !r.SkipLFS || len(r.skipped) > 0 {
		return nil
	}
	for _, u := range r.foundEqual() {
		updates = append(updates, protocol.Update{Ref: u.Ref})
	}
	var swap api.AgreementSwap
	rand.Read(swap.New[:])
	for _, u := range updates {
		switch err := r.Client.Do(ctx, http.MethodPut, api.RefPath(r.Repo, r.agreements(skippedLFS), u.Ref), swap, &api.Update{}); statusOf(err) {
		case http.StatusForbidden:
		case http.StatusConflict, http.StatusPreconditionFailed: // A rival has left one, or the cluster keeps none yet.
			return nil
		default:
			return err
		}
	}
	return nil
}

// clearSkipped ends a round that has walked all history.
func (r *round) clearSkipped(ctx context.Context) (failure error) {
	if r.SkipLFS || r.lfsFailure != nil {
		return nil
	}
	for ref, note := range r.skipped {
		swap := api.AgreementSwap{Swap: api.Swap{Old: note.ID}}
		err := r.Client.Do(ctx, http.MethodPut, api.RefPath(r.Repo, r.agreements(skippedLFS), ref), swap, &api.Update{})
		if !isRefusal(err) {
			failure = errors.Join(failure, err)
		}
	}
	return failure
}
