package judge

import (
	"cmp"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/faults/record"
)

// trunk is the history of trunk as it was fetched at the end. Trunk only grows, so that history is the
// one order that could explain what clients saw, and there is nothing to search for.
type trunk struct {
	positions map[object.ID]int // from 1; zero is an empty trunk
	changes   map[string]int
	merged    map[object.ID]bool // the second parents of those positions
}

// sighting is an operation that showed trunk to have reached a position.
type sighting struct {
	*record.Op
	position int
}

func (j *judge) checkTrunk() {
	t, ok := j.finalTrunk()
	if !ok {
		j.report("saved", "trunk was not fetched at the end")
		return
	}
	var sightings []sighting
	attempts := map[string][]*record.Op{} // by change
	for _, op := range j.Ops {
		if op.Ref != record.Trunk {
			continue
		}
		position, present := t.positions[op.New]
		if op.Writes() {
			pushed := j.commits[op.Pushed()]
			if pushed == nil {
				continue // it was never sent
			}
			attempts[pushed.Change] = append(attempts[pushed.Change], op)
			if op.Kind == record.Land {
				at, landed := t.changes[pushed.Change]
				// A change that was merged is on trunk as it was pushed, so its reply may name that commit.
				asPushed := op.New == op.Old && t.merged[op.Old]
				position, present = at, landed && (op.New.IsZero() || at == position || asPushed)
			}
		}
		switch {
		case j.mayBeUndone(op):
		case op.Outcome == record.Stale && t.positions[op.Old] == len(t.positions)-1:
			j.report("linearizable", "trunk never moved on, and yet %v", op)
		case op.Outcome != record.OK:
		case !present:
			j.report("saved", "trunk in the end does not hold %v", op)
		default:
			sightings = append(sightings, sighting{op, position})
		}
	}
	for change, ops := range attempts {
		j.checkAttempts(ops, t.changes[change] > 0)
	}
	j.checkOrder(sightings)
}

func (j *judge) finalTrunk() (t trunk, ok bool) {
	i := slices.IndexFunc(j.Ops, func(op *record.Op) bool {
		return op.Final && op.Kind == record.Fetch && op.Ref == record.Trunk && op.Outcome == record.OK
	})
	if i < 0 {
		return t, false
	}
	var commits []*record.Commit
	for c := j.commits[j.Ops[i].New]; c != nil; c = j.commits[c.Parent] {
		commits = append(commits, c)
	}
	slices.Reverse(commits)
	t = trunk{positions: map[object.ID]int{{}: 0}, changes: map[string]int{}, merged: map[object.ID]bool{}}
	for i, c := range commits {
		if first := t.changes[c.Change]; first > 0 {
			j.report("once", "%s landed as %s and again as %s", c.Change, commits[first-1].ID, c.ID)
		}
		t.positions[c.ID], t.changes[c.Change] = i+1, i+1
		for _, id := range c.Merged {
			t.merged[id] = true
		}
	}
	return t, true
}

// checkAttempts checks all the attempts at one change against whether it is on trunk.
func (j *judge) checkAttempts(ops []*record.Op, landed bool) {
	if landed && !slices.ContainsFunc(ops, mayApply) {
		j.report("invisible", "trunk holds the change of %v", ops[0])
	}
	for _, op := range ops {
		// A conflict never goes away, so a change that met one and is on trunk conflicted with itself.
		if landed && op.Kind == record.Land && op.Repeat && op.Outcome == record.Refused {
			j.report("once", "the change has landed, but its repeat was not recognised: %v", op)
		}
	}
}

// checkOrder proves that no operation saw less of trunk than one that had ended before it began.
func (j *judge) checkOrder(sightings []sighting) {
	byStart := slices.SortedFunc(slices.Values(sightings), func(a, b sighting) int { return cmp.Compare(a.Start, b.Start) })
	byEnd := slices.SortedFunc(slices.Values(sightings), func(a, b sighting) int { return cmp.Compare(a.End, b.End) })
	var furthest sighting
	for _, s := range byStart {
		for ; byEnd[0].End < s.Start; byEnd = byEnd[1:] {
			if byEnd[0].position > furthest.position {
				furthest = byEnd[0]
			}
		}
		// A repeated landing names the commit of its first attempt, however old that is by now.
		if s.position < furthest.position && (s.Kind != record.Land || !s.Repeat) {
			j.report("linearizable", "trunk went back from position %d to %d\n  after %v\n  came  %v",
				furthest.position, s.position, furthest.Op, s.Op)
		}
	}
}
