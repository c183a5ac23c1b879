package mend

import (
	"cmp"
	"context"
	"encoding/hex"
	"iter"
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
	isDue := func(r *refdb.Record) bool {
		if r.Line.Shared() { // The first page has them all.
			return after == ""
		}
		return next == ""
	}
	private := 0
	for r, err := range m.damaged(ctx, repo, refstore.KindRef, after, isDue) {
		if err != nil {
			return nil, "", err
		}
		refs = append(refs, r)
		if !r.Line.Shared() {
			private++
		}
		if private == maxDamaged && next == "" {
			next = r.Ref()
		}
		if next != "" && after != "" {
			break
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
	for r, err := range m.damaged(ctx, repo, refstore.KindPin, string(key), m.store.RefDB.Restorable) {
		if err != nil {
			return nil, "", err
		}
		if pins = append(pins, r); len(pins) == maxDamaged {
			next = hex.EncodeToString([]byte(r.Key.Name))
			break
		}
	}
	slices.SortStableFunc(pins, func(a, b *refdb.Record) int { return cmp.Compare(lendersFirst(a), lendersFirst(b)) })
	return pins, next, nil
}

func lendersFirst(r *refdb.Record) line.Rank { return cmp.Or(r.Line.Rank, math.MaxUint32) }

// damaged yields those records of a kind, after a name, that are due and rest on a lost pack.
func (m *Mender) damaged(
	ctx context.Context, repo *cluster.Repo, kind refstore.Kind, after string, isDue func(*refdb.Record) bool,
) iter.Seq2[*refdb.Record, error] {
	return func(yield func(*refdb.Record, error) bool) {
		lenders := soundPrefixes{}
		for page, err := range m.store.RefDB.Pages(ctx, repo.ID, kind, after) {
			page = slices.DeleteFunc(page, func(r *refdb.Record) bool { return !isDue(r) })
			if err == nil {
				err = m.readLenders(ctx, repo.ID, page, lenders)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for _, r := range page {
				if isDue(r) && m.isDamaged(ctx, repo, r, lenders) && !yield(r, nil) {
					return
				}
			}
		}
	}
}

// soundPrefixes has, for each line that has been read, the position after which its first gap begins.
type soundPrefixes map[line.ID]line.Position

// lendersPerRead bounds the records that one call brings.
const lendersPerRead = 256

// readLenders adds the lines that some records borrow.
func (m *Mender) readLenders(ctx context.Context, repo cluster.RepoID, borrowers []*refdb.Record, lenders soundPrefixes) error {
	var unread []line.Name
	for _, r := range borrowers {
		for _, base := range r.Line.Bases {
			if _, known := lenders[base.ID]; !known {
				lenders[base.ID], unread = math.MaxUint32, append(unread, base.Name)
			}
		}
	}
	for names := range slices.Chunk(unread, lendersPerRead) {
		records, err := m.store.RefDB.RemainingLines(ctx, repo, names)
		if err != nil {
			return err
		}
		for _, lender := range records {
			if gap := lender.Line.FirstLost(); gap != nil {
				lenders[lender.Line.ID] = gap[0].After
			}
		}
	}
	return nil
}

func (m *Mender) isDamaged(ctx context.Context, repo *cluster.Repo, r *refdb.Record, lenders soundPrefixes) bool {
	if r.Line.FirstLost() != nil {
		if sound, err := m.store.NewReader(repo).Open(r.Line).Unsevered(ctx); err != nil || sound.Intact(sound.Visible()) != nil {
			return true
		}
	}
	return slices.ContainsFunc(r.Line.Bases, func(base line.Base) bool { return base.Position > lenders[base.ID] })
}
