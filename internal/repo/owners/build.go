package owners

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

// The rows move to a new layout when the failure domains have changed, and after a recovery or an upgrade:
//
//	add      writers keep the new layout too, and the policy watermark stops those that have not heard
//	build    each owner's rows come from the owner tables, and its names from its other homes
//	switch   readers believe the new layout, and the watermark tells those that have not heard
//	drop     writers leave the old layout, and Sweep removes its keys
//
// test/model/rows_layout.pml checks this.

// Builder keeps the rows where the catalog's State wants them. Several may work at once, and any may stop at any step.
type Builder struct {
	DB      *refdb.DB
	Catalog cluster.Catalog
	// Edit changes the State, and returns once Catalog has the change.
	Edit func(context.Context, func(*cluster.State) error) error
}

// Step does the next thing that is due, and reports whether there was any.
func (b Builder) Step(ctx context.Context) (worked bool, _ error) {
	state := b.Catalog.State()
	rows, newest := state.Rows, state.Rows.Newest()
	if due, isDue := state.DueRowLayout(); isDue {
		return true, b.add(ctx, newest, due)
	}
	if rows.Read == newest.ID && len(rows.Layouts) <= 1 && len(rows.Unbuilt) == 0 {
		return false, nil
	}
	if err := b.DB.Enforce(ctx, state.Revision); err != nil {
		return true, err
	}
	switch {
	case rows.Read != newest.ID:
		isServed := func(id cluster.RepoID) bool { return !state.RepoByID(id).Is(cluster.Restoring) }
		if err := spreadAllNames(ctx, b.DB, state); err != nil {
			return true, err
		}
		return true, b.build(ctx, state, isServed, func(r *cluster.Rows) { r.Read = newest.ID })
	case len(rows.Layouts) > 1:
		return true, b.edit(ctx, newest, func(r *cluster.Rows) { r.Layouts = []cluster.RowLayout{newest} })
	}
	isUnbuilt := func(id cluster.RepoID) bool { return slices.Contains(rows.Unbuilt, id) }
	return true, b.build(ctx, state, isUnbuilt, func(r *cluster.Rows) { r.Unbuilt = slices.DeleteFunc(r.Unbuilt, isUnbuilt) })
}

// edit changes nothing if another layout, or a recovery, has come since newest.
func (b Builder) edit(ctx context.Context, newest cluster.RowLayout, change func(*cluster.Rows)) error {
	return b.Edit(ctx, func(s *cluster.State) error {
		if now := s.Rows.Newest(); now.ID == newest.ID && now.Void == newest.Void {
			change(&s.Rows)
		}
		return nil
	})
}

func (b Builder) add(ctx context.Context, newest, due cluster.RowLayout) (err error) {
	if due.ID, err = b.Catalog.AdvanceEpoch(ctx); err != nil {
		return err
	}
	return b.edit(ctx, newest, func(r *cluster.Rows) {
		// One that no reader has believed need not be kept. After a recovery, nothing says which those are.
		r.Layouts = slices.DeleteFunc(r.Layouts, func(l cluster.RowLayout) bool { return l.ID > r.Read && !l.Void })
		r.Layouts = append(r.Layouts, due)
	})
}

// build gives every owner in some repositories its rows in the newest layout, and then says so.
func (b Builder) build(ctx context.Context, state *cluster.State, in func(cluster.RepoID) bool, done func(*cluster.Rows)) error {
	layout := state.Rows.Newest()
	if layout.Count > 0 {
		all, err := scanOwners(ctx, b.DB, state, in)
		if err != nil {
			return err
		}
		p := newPass(b.DB)
		for owner := range all {
			for _, home := range homesIn(&layout, owner.repo, owner.name) {
				p.do(func() error { return p.rebuild(ctx, holding{home, owner.group}) })
			}
			if p.hasFailed.Load() {
				break
			}
		}
		if err := p.wait(); err != nil {
			return err
		}
	}
	return b.edit(ctx, layout, done)
}

// rebuild writes a wide notice anew, which voids any count that is under way, and settles it. If it cannot, a worker will.
func (p *pass) rebuild(ctx context.Context, h holding) error {
	wide, err := amend(ctx, p.db.Store(), notice{holding: h}, func(*notice) bool { return true })
	if err == nil {
		_, err = p.recount(ctx, wide, 0)
	}
	return err
}

// scanOwners finds the owners of the refs in some repositories. Their holdings have no layout or salt.
func scanOwners(ctx context.Context, db *refdb.DB, state *cluster.State, in func(cluster.RepoID) bool) (map[holding]bool, error) {
	var mu sync.Mutex
	all, wanted := map[holding]bool{}, map[cluster.RepoID]bool{}
	for repo := range state.Repos.All() {
		wanted[repo.ID] = in(repo.ID)
	}
	return all, ScanEveryShard(state, func(shard cluster.ShardID) (map[cluster.Slot]refstore.Fence, error) {
		return db.Store().ScanShard(ctx, shard, refstore.KindRef, func(e refstore.Entry) error {
			r, err := refdb.Decode(e)
			if err != nil || !wanted[e.Key.Repo] {
				return nil //nolint:nilerr // Whoever reads the ref is told.
			}
			labels := labelsOf(r)
			mu.Lock()
			defer mu.Unlock()
			for _, label := range labels {
				all[holding{place{repo: e.Key.Repo, name: label.Name}, label.Group}] = true
			}
			return nil
		})
	})
}

// ScanEveryShard fails unless the scans cover every slot.
func ScanEveryShard(state *cluster.State, scan func(cluster.ShardID) (map[cluster.Slot]refstore.Fence, error)) error {
	var mu sync.Mutex
	var scans panics.Group
	var covered cluster.SlotSet
	scans.SetLimit(sideBySide)
	for _, shard := range state.ShardsInUse() {
		scans.Go(func() error {
			slots, err := scan(shard)
			mu.Lock()
			defer mu.Unlock()
			for slot := range slots {
				covered.Add(slot)
			}
			return err
		})
	}
	if err := scans.Wait(); err != nil || covered.Len() == cluster.Slots {
		return err
	}
	return errors.New("some slots moved during the scan")
}

// Sweep removes a shard's rows and notices of the layouts before one, and sends home the names that those have left.
func Sweep(ctx context.Context, db *refdb.DB, shard cluster.ShardID, oldest cluster.Epoch) error {
	p := newPass(db)
	for _, kind := range []refstore.Kind{refstore.KindNotice, refstore.KindRows} {
		stale := map[cluster.Slot][]refstore.Step{}
		_, err := db.Store().ScanShard(ctx, shard, kind, func(e refstore.Entry) error {
			if h, _, err := parseKey(e.Key); err == nil && h.layout < oldest {
				e.Key.Name = strings.Clone(e.Key.Name) // It must not keep the page.
				stale[e.Key.Slot()] = append(stale[e.Key.Slot()], refstore.Step{Key: e.Key, Expect: e.Version, Delete: true})
			}
			return nil
		})
		if err != nil {
			return errors.Join(err, p.wait())
		}
		for _, steps := range stale {
			for some := range slices.Chunk(steps, refstore.MaxSteps) {
				p.tasks.Go(func() error { _, err := p.swap(ctx, 0, some...); return err })
			}
		}
	}
	return errors.Join(p.wait(), sendNamesHome(ctx, db, shard, refstore.KindNames), sendNamesHome(ctx, db, shard, refstore.KindSpareNames))
}
