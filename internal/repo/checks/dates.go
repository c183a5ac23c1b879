package checks

import (
	"context"
	"encoding/hex"
	"time"

	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// dateLifetime is how long a request's date is kept. It need only outlast the tries that can overlap.
const dateLifetime = 24 * time.Hour

// FirstDate returns the date that the first try of a request for a commit proposed, given a hash of it. So every try makes the same commit,
// which a queue lands once. The branch need require no checks.
func (q *Queue) FirstDate(ctx context.Context, request []byte, proposed time.Time) (date time.Time, _ error) {
	key := q.key(refstore.KindOutcome, byRequest+hex.EncodeToString(request))
	err := Retry(ctx, func() error {
		records, err := q.DB.ReadNotes(ctx, key)
		if err != nil {
			return err
		}
		if records[0].Kind != refdb.Absent {
			return decode(records[0], &date)
		}
		date = proposed
		_, err = q.DB.SwapNotes(ctx, q.Permit, put(key, refstore.Absent, date))
		return err
	})
	return date, err
}
