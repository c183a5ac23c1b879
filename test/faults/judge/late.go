package judge

import (
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/test/faults/record"
)

// lateAfter is how long a push must have waited for the server to refuse it as overtaken.
const lateAfter = 2 * time.Second

// wasOvertaken reports whether a push was refused as late, and the record bears that out: it lasted long enough, and what it
// would have undone may have been done meanwhile. That is an answer, as "stale" is.
func (j *judge) wasOvertaken(op *record.Op) bool {
	var overtakes func(other *record.Op) bool
	switch {
	case op.Outcome != record.Failed || op.End-op.Start < lateAfter:
		return false
	case op.Old.IsZero() && strings.Contains(op.Text, "it was deleted or forced while this request waited"):
		overtakes = func(other *record.Op) bool {
			return !other.Old.IsZero() && (other.New.IsZero() || !j.reaches(other.New, other.Old))
		}
	case op.New.IsZero() && strings.Contains(op.Text, "it was pushed to while this request waited"):
		overtakes = func(other *record.Op) bool { return !other.New.IsZero() }
	default:
		return false
	}
	return slices.ContainsFunc(j.Ops, func(other *record.Op) bool {
		overlaps := other.Start <= op.End && (other.End >= op.Start || other.Outcome == record.Unknown)
		return other.Kind == record.Push && other.Ref == op.Ref && mayApply(other) && overlaps && overtakes(other)
	})
}
