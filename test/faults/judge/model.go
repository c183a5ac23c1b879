package judge

import (
	"math"
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/faults/record"
)

// tips is where the refs of a family are, and then where each is on the disk that a recovery will start from.
type tips [2 * maxFamilyRefs]object.ID

// apply is the specification: it says whether op can happen with the refs at t, and where that leaves them.
func (j *judge) apply(f *family, t tips, op *record.Op) (bool, tips) {
	i := slices.Index(f.refs, op.Ref)
	switch {
	case op.Kind == keep:
		t[maxFamilyRefs+i] = t[i]
		return true, t
	case op.Kind == undo:
		t[i], t[maxFamilyRefs+i] = t[maxFamilyRefs+i], object.ID{}
		return true, t
	case op.Kind == setAside:
		allowed := !t[i].IsZero() && f.clashes(t, op.Ref) && j.wasRenamed(op.Ref, t[i])
		t[i] = object.ID{}
		return allowed, t
	case op.Kind != record.Push:
		return t[i] == op.New, t
	case op.Outcome == record.Stale:
		return t[i] != op.Old, t
	case t[i] == op.New: // a push to where the ref already is answers ok
		return op.Outcome == record.OK, t
	case t[i] != op.Old && !j.fastForwardsUnseen(op, t[i]):
		return false, t
	}
	if t[i].IsZero() && f.clashes(t, op.Ref) { // only an undo can have left both
		return false, t
	}
	t[i] = op.New
	return true, t
}

// clashes reports whether a ref exists that is a directory of another's name, or the other way round.
func (f *family) clashes(t tips, ref string) bool {
	for k, other := range f.refs {
		if !t[k].IsZero() && (strings.HasPrefix(other, ref+"/") || strings.HasPrefix(ref, other+"/")) {
			return true
		}
	}
	return false
}

// fastForwardsUnseen is the one exception to compare-and-swap: a client that was not shown a branch
// sends no old id, and may then only extend it. Tags have no such exception.
func (j *judge) fastForwardsUnseen(op *record.Op, tip object.ID) bool {
	return op.Old.IsZero() && !op.CreateOnly && !strings.HasPrefix(op.Ref, "refs/tags/") && j.reaches(op.New, tip)
}

func changesNothing(op *record.Op) bool {
	return op.Kind != keep && op.Kind != undo && op.Kind != setAside && (op.Kind != record.Push || op.Outcome == record.Stale)
}

// An outage makes hundreds of operations overlap, and a plain search would try every subset of them.
// Two rules leave out only orders that are no better than one that is tried:
//
//   - An operation that changes nothing goes as soon as it can.
//   - A push whose outcome is unknown either takes effect, or waits until all else is over.
//
// state is what the rules need: the tips, and which operations have been placed.
type state struct {
	tips   tips
	placed []bool
	next   int  // the operation that must go next, or -1
	over   bool // only unknown pushes are left
}

// model returns a family's history, whose inputs are indexes of f.ops, with the rules for ordering it.
func (j *judge) model(f *family) (porcupine.Model, []porcupine.Operation) {
	history := make([]porcupine.Operation, len(f.ops))
	for i, op := range f.ops {
		history[i] = porcupine.Operation{Input: i, Call: int64(op.Start), Return: int64(op.End)}
		if op.Outcome == record.Unknown {
			history[i].Return = math.MaxInt64
		}
	}
	reach := func(t tips, placed []bool) *state {
		horizon := int64(math.MaxInt64) // nothing can go that began after another had ended
		for i, h := range history {
			if !placed[i] {
				horizon = min(horizon, h.Return)
			}
		}
		s := &state{tips: t, placed: placed, next: -1, over: horizon == math.MaxInt64}
		for i, op := range f.ops {
			if !placed[i] && history[i].Call <= horizon && changesNothing(op) {
				if ok, _ := j.apply(f, t, op); ok {
					s.next = i
					break
				}
			}
		}
		return s
	}
	return porcupine.Model{
		Init: func() any { return reach(tips{}, make([]bool, len(f.ops))) },
		// Porcupine compares only states that have placed the same operations.
		Equal: func(a, b any) bool { return a.(*state).tips == b.(*state).tips },
		Step: func(before, input, _ any) (bool, any) {
			s, i := before.(*state), input.(int)
			if s.over || s.next >= 0 && s.next != i {
				return s.over, s
			}
			ok, t := j.apply(f, s.tips, f.ops[i])
			if !ok {
				return false, s
			}
			placed := slices.Clone(s.placed)
			placed[i] = true
			return true, reach(t, placed)
		},
	}, history
}
