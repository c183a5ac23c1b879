package owners

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// ErrWrongRow means that a push could be shown a stale tip, or not be shown its caller's ref.
var ErrWrongRow = errors.New("an owner's rows disagree with the record")

// Check tests the invariant of a repository's rows, while pushes go on.
func Check(ctx context.Context, db *refdb.DB, repo cluster.RepoID) error {
	state := db.State()
	layout := state.Rows.Readable(repo)
	if layout == nil {
		return nil
	}
	all, err := ownersOf(ctx, db, repo, layout.ID)
	if err != nil {
		return err
	}
	p := newPass(db)
	for owner := range all {
		p.do(func() error { return checkOwner(ctx, db, state, placesOf(layout, repo, owner.name), owner) })
	}
	return p.wait()
}

// ownersOf finds those who have refs or rows.
func ownersOf(ctx context.Context, db *refdb.DB, repo cluster.RepoID, layout cluster.Epoch) (map[holding]bool, error) {
	all := map[holding]bool{}
	for r, err := range db.Records(ctx, refstore.Range{Repo: repo}) {
		if err != nil {
			return nil, err
		}
		for _, label := range labelsOf(r) {
			all[holding{place{repo: repo, name: label.Name}, label.Group}] = true
		}
	}
	for e, err := range db.Store().List(ctx, refstore.Range{Kind: refstore.KindRows, Repo: repo, HeadBytes: 1}) {
		var h holding
		if err == nil {
			h, _, err = parseKey(e.Key)
		}
		if err != nil {
			return nil, err
		}
		if h.layout == layout {
			all[holding{place{repo: repo, name: h.name}, h.group}] = true
		}
	}
	return all, nil
}

// checkOwner compares an owner's rows with the owner tables. A push may explain a difference, so each is then tested between two
// reads of its record.
func checkOwner(ctx context.Context, db *refdb.DB, state *cluster.State, at places, owner holding) error {
	differences := func(want []row) (refs []string, _ error) {
		homes, noticed, err := readSettled(ctx, db, state, at, owner.group)
		for _, rows := range homes {
			refs = slices.Concat(refs, missing(want, rows), missing(rows, want))
		}
		return slices.DeleteFunc(refs, func(ref string) bool { return noticed[ref] }), err
	}
	want, err := owner.listRows(ctx, db, MaxRows+1)
	if err != nil {
		return err
	}
	slices.SortFunc(want, byRef)
	suspects, err := differences(want)
	if err != nil || len(suspects) == 0 {
		return err
	}
	slices.Sort(suspects)
	suspects, want = slices.Compact(suspects), nil
	before := readRefs(ctx, db, owner.repo, suspects, refstore.Query{})
	for _, result := range before {
		r, err := recordOf(result)
		if err != nil {
			return err
		}
		want = owner.withRowOf(want, r)
	}
	wrong, err := differences(want)
	for i, after := range readRefs(ctx, db, owner.repo, suspects, refstore.Query{HeadBytes: 1}) {
		if err = cmp.Or(err, after.Err); err == nil && after.Version == before[i].Version && slices.Contains(wrong, suspects[i]) {
			return fmt.Errorf("%s: %w; the ref's next push mends that", suspects[i], ErrWrongRow)
		}
	}
	return err
}

// readSettled returns each home's rows, and the refs that some place has a notice for. It returns no rows if the owner has a wide
// notice, or if they have moved to another layout.
func readSettled(ctx context.Context, db *refdb.DB, state *cluster.State, at places, group uint32) (homes [][]row, noticed map[string]bool, _ error) {
	spares, spareErrs := readPlaces(ctx, db, state, group, at.spare)
	views, errs := readPlaces(ctx, db, state, group, at.homes[:]...)
	if err := cmp.Or(append(spareErrs, errs...)...); errors.Is(err, errNoRows) || errors.Is(err, errTooLong) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	noticed = map[string]bool{}
	for _, v := range append(spares, views...) {
		if v[group].wide {
			return nil, nil, nil
		}
		for _, ref := range v[group].noticed {
			noticed[ref] = true
		}
	}
	for _, v := range views {
		rows, err := decodeRows(v[group].rows)
		if err != nil {
			return nil, nil, err
		}
		homes = append(homes, rows)
	}
	return homes, noticed, nil
}
