package mend

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"math"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
)

// maxDamaged bounds the private lines that one call of Damaged returns (I7).
var maxDamaged = limit.Of(10_000, 5)

// Damaged returns the refs that rest on a lost pack, in the order in which to salvage them: trunk, and then by rank. If it
// has had to leave out private lines, a call with next as after goes on with those.
//
// A ref is left out if its lost packs are all in its severed part.
//
// A salvage leaves the gap on the old line. So this also stops any slow push that has not seen the loss, which could otherwise
// borrow the gap after the mend's last check.
func (m *Mender) Damaged(ctx context.Context, repo *cluster.Repo, after string) (refs []*refdb.Record, next string, _ error) {
	lenders, private := soundPrefixes{}, 0
	for r, err := range m.store.RefDB.ScanAfter(ctx, repo.ID, after) {
		if err != nil {
			return nil, "", err
		}
		isFull := next != "" && after != ""
		if isFull || r.Key.Kind != refstore.KindRef { // The rest are pins.
			break
		}
		isDue := next == ""
		if r.Line.Shared() { // The first page has them all.
			isDue = after == ""
		}
		if !isDue {
			continue
		}
		if damaged, err := m.isDamaged(ctx, repo, r, lenders); err != nil {
			return nil, "", err
		} else if !damaged {
			continue
		}
		refs = append(refs, r)
		if !r.Line.Shared() {
			private++
		}
		if private == maxDamaged && next == "" {
			next = r.Ref()
		}
	}
	if len(refs) > 0 && after == "" {
		if err := m.store.RefDB.FenceBorrowers(ctx); err != nil {
			return nil, "", err
		}
	}
	turn := func(r *refdb.Record) line.Rank {
		if r.Ref() == repo.Trunk {
			return 0
		}
		return lendersFirst(r)
	}
	slices.SortStableFunc(refs, func(a, b *refdb.Record) int { return cmp.Compare(turn(a), turn(b)) })
	return refs, next, nil
}

// DamagedPins is Damaged for the pins from which a ref may yet be restored. They are to be salvaged after every ref.
// A pin's key is not text, so after and next are in hexadecimal.
func (m *Mender) DamagedPins(ctx context.Context, repo *cluster.Repo, after string) (pins []*refdb.Record, next string, _ error) {
	key, err := hex.DecodeString(after)
	if err != nil {
		return nil, "", cannot("%q is not the next of an earlier page", after)
	}
	lenders := soundPrefixes{}
	for r, err := range m.store.RefDB.Page(ctx, repo.ID, refstore.KindPin, string(key), maxDamaged) {
		if err != nil {
			return nil, "", err
		}
		next = hex.EncodeToString([]byte(r.Key.Name))
		if m.store.RefDB.Restorable(r) {
			pins = append(pins, r)
		}
	}
	var failure error
	pins = slices.DeleteFunc(pins, func(r *refdb.Record) bool {
		var damaged bool
		if failure == nil {
			damaged, failure = m.isDamaged(ctx, repo, r, lenders)
		}
		return !damaged
	})
	slices.SortStableFunc(pins, func(a, b *refdb.Record) int { return cmp.Compare(lendersFirst(a), lendersFirst(b)) })
	return pins, next, failure
}

func lendersFirst(r *refdb.Record) line.Rank { return cmp.Or(r.Line.Rank, math.MaxUint32) }

// soundPrefixes has, for each line that has been read, the position after which its first gap begins.
type soundPrefixes map[line.ID]line.Position

func (m *Mender) isDamaged(ctx context.Context, repo *cluster.Repo, r *refdb.Record, lenders soundPrefixes) (bool, error) {
	if r.Line.FirstLost() != nil {
		if sound, err := m.store.NewReader(repo).Open(r.Line).Unsevered(ctx); err != nil || sound.Intact(sound.Visible()) != nil {
			return true, nil
		}
	}
	for _, base := range r.Line.Bases {
		if _, known := lenders[base.ID]; !known {
			lender, err := m.store.RefDB.Line(ctx, repo.ID, base.Name)
			if err != nil && !errors.Is(err, refdb.ErrNoLine) {
				return false, err
			}
			lenders[base.ID] = math.MaxUint32
			if err == nil && lender.Line.FirstLost() != nil {
				lenders[base.ID] = lender.Line.FirstLost()[0].After
			}
		}
		if base.Position > lenders[base.ID] {
			return true, nil
		}
	}
	return false, nil
}
