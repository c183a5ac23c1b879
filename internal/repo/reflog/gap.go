package reflog

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
)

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

// GapOf returns the row that notes the want of an archive's pack.
func GapOf(k line.Pack) []byte { return gapRow(endOf(k)).appendTo(nil) }

// Gaps returns the end of each gap that some rows note, in microseconds.
func Gaps(encoded []byte) (ends []int64, _ error) {
	rows, err := decodeRows(encoded)
	for _, r := range rows {
		if r.ref == gapName {
			ends = append(ends, Start(r.logTail).UnixMicro())
		}
	}
	return ends, err
}

// ReadGapRows returns the last rows of a pack, which include all that note gaps, or nil if none does.
func ReadGapRows(ctx context.Context, packs packstore.Store, at packstore.Location) ([]byte, error) {
	blocks, err := readIndex(ctx, packs, at)
	first := slices.IndexFunc(blocks, func(b block) bool { return b.lastRef == gapName })
	if first < 0 {
		return nil, err
	}
	return readRange(ctx, packs, at, blocks[first].start, at.Size)
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
