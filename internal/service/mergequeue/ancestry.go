package mergequeue

import (
	"cmp"
	"context"
	"math/big"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/budget"
)

// ancestry finds merge bases among a change's commits and their ancestors. A busy branch has thousands of commits
// between two of an author's merges, so it walks the branch's history only where two lines of that history meet.
type ancestry struct {
	*landing
	// lineages has each of the change's commits that is not stored on the branch as itself.
	lineages map[object.ID]lineage
	// walked are the stored commits that it has had to visit.
	walked map[object.ID]bool
}

// lineage is some commits and all their ancestors.
type lineage struct {
	// sent has a bit for each of landing.sent that is not stored, and forks are the latest of those that are.
	sent  *big.Int
	forks []object.ID
}

// includesForks reports whether the union of some lineages has no later forks than one of them.
func (one lineage) includesForks(union lineage) bool {
	return !slices.ContainsFunc(union.forks, func(id object.ID) bool { return !slices.Contains(one.forks, id) })
}

func (l *landing) newAncestry(ctx context.Context) (*ancestry, error) {
	a := &ancestry{landing: l, lineages: map[object.ID]lineage{}, walked: map[object.ID]bool{}}
	for i, pushed := range l.sent {
		if l.met.itself(pushed.id) != nil {
			continue
		}
		own, err := a.lineageOf(ctx, pushed.Parents...)
		if err != nil {
			return nil, err
		}
		own.sent.SetBit(own.sent, i, 1)
		a.lineages[pushed.id] = own
	}
	return a, nil
}

func (a *ancestry) lineageOf(ctx context.Context, ids ...object.ID) (union lineage, err error) {
	union.sent = new(big.Int)
	for _, id := range ids {
		forks := []object.ID{id}
		if known, ok := a.lineages[id]; ok {
			union.sent.Or(union.sent, known.sent)
			forks = known.forks
		} else if err := a.findStored(ctx, id); err != nil {
			return union, err
		}
		for _, fork := range forks {
			if union.forks, err = a.met.latest(ctx, union.forks, fork); err != nil {
				return union, err
			}
		}
	}
	return union, budget.Work(ctx, len(ids)*budget.StepBytes)
}

// findStored adds to met an ancestor that the change did not bring.
func (a *ancestry) findStored(ctx context.Context, id object.ID) (err error) {
	if a.met[id] == nil {
		a.met[id], err = a.find(ctx, id, nil)
	}
	if err == nil && a.met.itself(id) == nil {
		err = errRewritten
	}
	return err
}

// meeting is how two sides of a merge are related.
type meeting struct {
	// bases are the latest commits that are ancestors of both.
	bases []object.ID
	// A side is current if it has all the stored commits that the other has.
	oursCurrent, theirsCurrent bool
}

// meet relates the last of some commits, which is theirs, to the others.
func (a *ancestry) meet(ctx context.Context, ids []object.ID) (m meeting, err error) {
	var ours, theirs, union lineage
	for side, ids := range map[*lineage][]object.ID{&ours: ids[:len(ids)-1], &theirs: ids[len(ids)-1:], &union: ids} {
		if *side, err = a.lineageOf(ctx, ids...); err != nil {
			return m, err
		}
	}
	m.oursCurrent, m.theirsCurrent = ours.includesForks(union), theirs.includesForks(union)

	for common := new(big.Int).And(ours.sent, theirs.sent); common.BitLen() > 0; {
		latest := a.sent[common.BitLen()-1].id
		m.bases = append(m.bases, latest)
		common.AndNot(common, a.lineages[latest].sent)
	}
	var stored []object.ID
	switch {
	case m.oursCurrent:
		stored = theirs.forks
	case m.theirsCurrent:
		stored = ours.forks
	default:
		if stored, err = a.walkToBases(ctx, ours.forks, theirs.forks); err != nil {
			return m, err
		}
	}
	behind, err := a.lineageOf(ctx, m.bases...)
	if err != nil {
		return m, err
	}
	all, err := a.lineageOf(ctx, slices.Concat(m.bases, stored)...)
	m.bases = append(m.bases, slices.DeleteFunc(all.forks, func(id object.ID) bool { return slices.Contains(behind.forks, id) })...)
	return m, err
}

func byTime(a, b commit) int { return cmp.Compare(a.Time, b.Time) }

// walkToBases returns the latest commits that are ancestors both of one of ours and of one of theirs. It marks
// ancestors from each side, newest first, until all that are left lie behind a common one. If their times
// are out of order it may also return an ancestor of a base.
func (a *ancestry) walkToBases(ctx context.Context, ours, theirs []object.ID) ([]object.ID, error) {
	const fromOurs, fromTheirs, behindCommon = 1, 2, 4
	marks := map[object.ID]byte{}
	var queue []commit // the newest is last
	visit := func(ids []object.ID, mark byte) error {
		for _, id := range ids {
			if marks[id]&mark == mark {
				continue
			}
			c, err := a.commit(ctx, id)
			if err != nil {
				return err
			}
			marks[id] |= mark
			a.walked[id] = true
			at, _ := slices.BinarySearchFunc(queue, c, byTime)
			queue = slices.Insert(queue, at, commit{Commit: object.Commit{Parents: c.Parents, Time: c.Time}, id: id})
		}
		return nil
	}
	if err := visit(ours, fromOurs); err != nil {
		return nil, err
	}
	if err := visit(theirs, fromTheirs); err != nil {
		return nil, err
	}

	var common []object.ID
	for slices.ContainsFunc(queue, func(c commit) bool { return marks[c.id]&behindCommon == 0 }) {
		if err := budget.Work(ctx, 32*len(queue)); err != nil {
			return nil, err
		}
		c := queue[len(queue)-1]
		queue = queue[:len(queue)-1]
		mark := marks[c.id]
		if mark == fromOurs|fromTheirs {
			mark |= behindCommon
			if !slices.Contains(common, c.id) {
				common = append(common, c.id)
			}
		}
		if err := visit(c.Parents, mark); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(common, func(id object.ID) bool { return marks[id]&behindCommon != 0 }), nil
}
