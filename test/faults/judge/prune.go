package judge

import (
	"cmp"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/faults/record"
)

// The search is exponential in the number of operations that overlap, and an outage makes hundreds
// overlap. So operations that cannot change the verdict are taken out first.

// prune returns a history that is linearizable just if ops is.
func (j *judge) prune(ops []*record.Op) []*record.Op {
	return withoutImplied(j.withoutUntraced(ops))
}

// withoutUntraced drops the unknown pushes that left no trace. Had one taken effect, the ref would
// have stayed at its commit until the final listing, unless a push had named it or built on it.
func (j *judge) withoutUntraced(ops []*record.Op) []*record.Op {
	named := map[object.ID]bool{{}: true}
	for _, op := range ops {
		if named[op.Old] = true; op.Outcome == record.OK {
			named[op.New] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(ops), func(op *record.Op) bool {
		return op.Outcome == record.Unknown && !named[op.New] && !j.parents[op.New]
	})
}

// withoutImplied drops each read or refusal whose span holds a whole other operation that proves the
// same. It could be placed right after that one.
func withoutImplied(ops []*record.Op) (kept []*record.Op) {
	slices.SortFunc(ops, func(a, b *record.Op) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(b.End, a.End))
	})
	for i, op := range ops {
		implied := false
		for _, inner := range ops[i+1:] {
			if implied = inner.End <= op.End && implies(inner, op); implied || inner.Start > op.End {
				break
			}
		}
		if !implied {
			kept = append(kept, op)
		}
	}
	return kept
}

func implies(inner, outer *record.Op) bool {
	switch {
	case inner.Ref != outer.Ref || inner.Outcome == record.Unknown:
		return false
	case outer.Kind != record.Push:
		return inner.Outcome == record.OK && inner.New == outer.New
	case outer.Outcome != record.Stale:
		return false
	case inner.Outcome == record.Stale:
		return inner.Old == outer.Old
	}
	return inner.New != outer.Old
}
