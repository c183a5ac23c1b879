package mirror

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/client/lfscopy"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/api"
)

func (r *round) pushOut(ctx context.Context, updates []protocol.Update) error {
	updates, err := r.copyLFS(ctx, lfscopy.Relay.Out, updates, append(r.settledOn(r.there), r.there[r.target.Trunk]))
	if err != nil {
		return err
	}
	if r.isEmptyThere { // Once it has some of the refs, it would seem to have deleted the rest.
		if err := r.forget(ctx, updates); err != nil {
			return err
		}
	}
	for some := range slices.Chunk(updates, maxPushedRefs) {
		if err := r.pushOnce(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

// forget removes the agreements on the refs of some updates.
func (r *round) forget(ctx context.Context, updates []protocol.Update) error {
	var removals []api.Update
	for _, u := range updates {
		if !r.agreed[u.Ref].ID.IsZero() {
			removals = append(removals, api.Update{Ref: u.Ref})
		}
	}
	err := r.agree(ctx, removals)
	for _, u := range removals {
		delete(r.agreed, u.Ref)
	}
	return err
}

// pushOnce keeps the agreements in doubt until it knows the outcome. After a crash, a ref that the other server had put back would
// otherwise be forced or deleted a second time.
func (r *round) pushOnce(ctx context.Context, updates []protocol.Update) error {
	var sure []api.Update
	for _, u := range updates {
		if agreed := r.agreed[u.Ref]; !agreed.ID.IsZero() && !agreed.InDoubt {
			sure = append(sure, api.Update{Ref: u.Ref, New: agreed.ID})
		}
	}
	if len(sure) > 0 { // A server that takes no pushes at all should leave nothing in doubt.
		if _, err := r.remote.push(ctx, r.cache.Source, updates, "--dry-run"); err != nil {
			return err
		}
	}
	taken, err := r.swapAgreements(ctx, sure, true)
	if err != nil {
		return err
	}
	for _, ref := range taken {
		r.report.Held = append(r.report.Held, Held{ref, "another mirror is sending it, or this token may not change it"})
	}
	updates = slices.DeleteFunc(slices.Clone(updates), func(u protocol.Update) bool { return slices.Contains(taken, u.Ref) })
	if len(updates) == 0 {
		return nil
	}
	rejected, err := r.remote.push(ctx, r.cache.Source, updates)
	if err != nil {
		return err
	}
	made := r.note(nil, updates, rejected)
	r.report.Out = append(r.report.Out, made...)
	unchanged := slices.DeleteFunc(sure, func(u api.Update) bool { return rejected[u.Ref] == "" || rejected[u.Ref] == unreported })
	return r.agree(ctx, slices.Concat(made, unchanged))
}
