package mend

import (
	"cmp"
	"context"
	"math"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

const (
	// maxDamaged bounds the private lines that Damaged returns (I7).
	maxDamaged = 10_000
	// To mend a shared line in place takes a scan of every record, and to salvage it takes a push for each borrower. So if
	// more than fewSharedLines are damaged, they are salvaged, but for those that trunk or manyBorrowers rest on.
	fewSharedLines = 4
	manyBorrowers  = 1000
)

// Damage is a record whose line has lost packs, or borrows some from a line that may keep its gap.
type Damage struct {
	*refdb.Record
	// Borrowed lines are mended in place one at a time, since each would overtake the others.
	Borrowed bool
	// ToSalvage says that the line is not to be mended in place.
	ToSalvage bool
}

// use is what a scan found of the borrowers of one line.
type use struct {
	borrowers int
	upTo      line.Position
	byTrunk   bool
}

// Damaged returns the records that need mending, in order of rank. A line that is kept only for its grace period,
// and that no one can borrow, is left out. So is one whose lost packs are all in its severed part.
func (m *Mender) Damaged(ctx context.Context, repo *cluster.Repo) ([]Damage, error) {
	lines, uses, err := m.scanForLoss(ctx, repo)
	if err != nil {
		return nil, err
	}
	isMinor := func(d Damage) bool {
		u := uses[d.Line.ID]
		return d.Line.Shared() && !d.ToSalvage && !isTrunk(repo, d.Record) && !u.byTrunk && u.borrowers < manyBorrowers
	}
	minor := 0
	for _, d := range lines {
		if isMinor(d) {
			minor++
		}
	}
	doubtful := map[line.ID]*line.Line{}
	for i, d := range lines {
		lines[i].ToSalvage = d.ToSalvage || isMinor(d) && minor > fewSharedLines
		if (lines[i].ToSalvage || !d.Exists()) && d.Line.Intact(uses[d.Line.ID].upTo) != nil {
			doubtful[d.Line.ID] = d.Line
		}
	}
	lines = slices.DeleteFunc(lines, func(d Damage) bool { return d.ToSalvage && !d.Exists() })
	if lines, err = m.addBorrowers(ctx, repo, lines, doubtful); err != nil {
		return nil, err
	}
	for i, d := range lines {
		lines[i].Borrowed = uses[d.Line.ID].borrowers > 0
	}
	rank := func(d Damage) line.Rank { return cmp.Or(d.Line.Rank, math.MaxUint32) }
	slices.SortStableFunc(lines, func(a, b Damage) int { return cmp.Compare(rank(a), rank(b)) })
	return lines, nil
}

func isTrunk(repo *cluster.Repo, r *refdb.Record) bool { return r.Exists() && r.Ref() == repo.Trunk }

// scanForLoss returns the lines that have lost packs of their own, and the use of every line that is borrowed.
func (m *Mender) scanForLoss(ctx context.Context, repo *cluster.Repo) (lines []Damage, _ map[line.ID]use, _ error) {
	uses := map[line.ID]use{}
	for r, err := range m.store.RefDB.Scan(ctx, repo.ID) {
		if err != nil {
			return nil, nil, err
		} else if r.Kind != refdb.Live && r.Kind != refdb.FormerLine {
			continue
		}
		for _, base := range r.Line.Bases {
			u := uses[base.ID]
			uses[base.ID] = use{u.borrowers + 1, max(u.upTo, base.Position), u.byTrunk || isTrunk(repo, r)}
		}
		if r.Line.Intact(r.Line.Visible()) != nil && (r.Line.Shared() || r.Exists() && len(lines) < maxDamaged) {
			if sound, err := m.store.NewReader(repo).Open(r.Line).Unsevered(ctx); err != nil || sound.Intact(sound.Visible()) != nil {
				lines = append(lines, Damage{Record: r})
			}
		} else if r.Line.Shared() && r.Line.FirstLost() != nil {
			// Its gap is hidden, and cannot be mended in place. But a slow push may have come to rest on it.
			lines = append(lines, Damage{Record: r, ToSalvage: true})
		}
	}
	return lines, uses, nil
}

// addBorrowers lists each other ref that borrows a lost pack from one of some lines.
func (m *Mender) addBorrowers(
	ctx context.Context, repo *cluster.Repo, lines []Damage, lenders map[line.ID]*line.Line,
) ([]Damage, error) {
	if len(lenders) == 0 {
		return lines, nil
	}
	listed := map[line.ID]bool{}
	for _, d := range lines {
		listed[d.Line.ID] = true
	}
	lost := func(base line.Base) bool {
		return lenders[base.ID] != nil && lenders[base.ID].Intact(base.Position) != nil
	}
	for r, err := range m.store.RefDB.Scan(ctx, repo.ID) {
		if err != nil {
			return nil, err
		} else if r.Key.Kind != refstore.KindRef { // The rest are pins.
			break
		}
		if r.Exists() && !listed[r.Line.ID] && slices.ContainsFunc(r.Line.Bases, lost) && (r.Line.Shared() || len(lines) < maxDamaged) {
			lines = append(lines, Damage{Record: r, ToSalvage: true})
		}
	}
	return lines, nil
}
