package push

import (
	"cmp"
	"context"
	"time"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/namesake"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/support/panics"
)

// commit swaps the ref's record, which is the commit point (I3).
func (p *push) commit(ctx context.Context, u *update, b *build) error {
	watch := startWatch(ctx)
	if !u.current.Exists() && !u.New.IsZero() {
		creating, created := context.WithCancel(ctx)
		defer created()
		if err := p.mayCreate(creating, u); err != nil {
			return err
		}
	}
	if b.outgrows(u.current) {
		if err := p.store.Shorten(ctx, u.current.Line); err != nil {
			return err
		}
	}
	if b.awaitIndex == nil {
		b.awaitIndex = p.startIndexing(ctx, u, b)
	}
	if u.awaitClaim != nil {
		u.awaitClaim()
	}

	change := p.describe(u, b)
	if err := p.tellQueue(ctx, &change, u); err != nil {
		return err
	}
	if leavesLine := u.current.Exists() && (b.Line == nil || b.Line.ID != u.current.Line.ID); leavesLine {
		p.incoming.leave(u.current.Line.Name)
	}
	record, err := p.store.RefDB.Update(ctx, change)
	if err != nil {
		return err
	}
	for _, id := range b.roots {
		p.incoming.place(id, record.Line)
	}
	if b.PendingPack != nil {
		watch.lap(stageSwap)
		p.cacheKept(b)
		p.store.Tidy(ctx, record)
	}
	return nil
}

// outgrows reports whether a build would take a ref's line past its bound (I7).
func (b *build) outgrows(r *refdb.Record) bool {
	lengthens := r.Exists() && b.PendingPack != nil && b.Line.ID == r.Line.ID
	return lengthens && len(r.Line.Packs) >= line.MaxPacks
}

// describe returns a built update as refdb takes it, with the checks that are to be made just before each try of the swap.
func (p *push) describe(u *update, b *build) refdb.Update {
	rules := p.Repo // Permit brings them up to date, since a client can hold a push open.
	change := b.Update
	change.From, change.Tip, change.Pusher = u.current, u.New, u.current.Pusher
	change.Owners, change.Restore, change.Also = u.current.Owners, p.Restore, p.Also
	if u.New != u.current.Tip { // A Rebuild is no update to log.
		change.Pusher, change.Options = p.author(), p.Options
		if p.trunkUnread.Load() {
			change.Options += "\n" + refdb.TrunkUnread
		}
		change.Owners = owners.After(cmp.Or(p.Deleted, p.Renamed, u.current), p.Owner, change.Pusher)
		var via []reflog.Entry
		for _, step := range p.earlierSteps(u.Ref) {
			via = append(via, reflog.Entry{New: step.Tip, Pusher: author(step.Pusher, step.User)})
		}
		change.Log = func(now time.Time) (carried, pinned []byte) { return reflog.Of(rules, change, via...)(now) }
	}
	if p.Recheck != nil {
		change.Permit = func(ctx context.Context, watermark int64) (revision int64, err error) {
			rules, revision, err = p.recheckRules(ctx, u, b.Forced, watermark)
			return revision, err
		}
	}
	if p.forwarded != nil {
		p.forwarded.bind(&change)
	}
	change.Notify = p.pusher.notifier.Notify
	change.Namesakes = func() namesake.Verdict { return p.decideCreation(rules, u.Ref) }
	p.guardTwin(&change, u)
	return change
}

// mayCreate must be given a context that ends after the swap.
func (p *push) mayCreate(ctx context.Context, u *update) error {
	if p.MayCreate == nil {
		return nil
	}
	if err := p.MayCreate(ctx, u.Ref); err != nil {
		return cmp.Or(ctx.Err(), refuse(Policy, "%v", err))
	}
	return nil
}

// startIndexing begins to write hints of where a build's new roots are, and returns the function that waits for them. They go
// beside the swap. If they are lost, a search by id asks every shard.
func (p *push) startIndexing(ctx context.Context, u *update, b *build) (wait func()) {
	if len(b.arrivals) == 0 || u.Ref == p.Repo.Trunk {
		return func() {}
	}
	entries := make([]cache.Entry, len(b.arrivals))
	for i, id := range b.arrivals {
		entries[i] = objectdb.RootHint(p.Repo.ID, id, b.Line.Name)
	}
	var saving panics.WaitGroup
	saving.Go(func() { p.store.Cache.Put(ctx, entries...) })
	return saving.Wait
}
