package reflog

import "time"

// A pack that is given up leaves a gap in its archive. That is noted in a row under gapName, which no ref can have. So the note is
// merged, saved and expired as entries are, and is never in an older pack than the one that it stands for.
const gapName = "~gap"

// GapError comes with entries that may lack some, none of them later than UpTo.
type GapError struct{ UpTo time.Time }

func (e *GapError) Error() string {
	return "a part of the ref log was lost, so updates from before " + e.UpTo.UTC().Format(time.RFC3339) + " may be missing"
}

func gapRow(upTo time.Time) row {
	return row{gapName, logTail{upTo.UnixMicro(), []Entry{{Time: upTo}}}.encode()}
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
