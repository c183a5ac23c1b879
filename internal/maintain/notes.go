package maintain

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// expireNotesEvery is short beside the days for which those are kept.
const expireNotesEvery = 10 * time.Minute

// expireNotes removes the shard's old commit statuses, and the old outcomes of its queues. It has the pushers of those that
// release 0.5 left noted for approvals.
func (s *shardOwner) expireNotes(ctx context.Context) (time.Duration, error) {
	var due findings[*refdb.Record]
	var expiry checks.Expiry
	pace, notes, unnoted := s.pace(), 0, checks.Unnoted{}
	for _, kind := range []refstore.Kind{refstore.KindOutcome, refstore.KindStatus} {
		_, err := s.Refs.ScanShard(ctx, s.shard, kind, func(e refstore.Entry) error {
			notes++
			// A record that cannot be read is left alone here, and reported by the shard scan.
			if r, err := refdb.Decode(e); err == nil && expiry.Due(r) {
				due.add(r)
			} else if err == nil {
				unnoted.Take(r)
			}
			return nil
		})
		if err != nil {
			return pace.tick(), err
		}
	}
	if s.reclaim(ctx, pace.grace, groupBySlot(due.items)) > maxFindings/2 {
		return 0, nil
	}
	if err := unnoted.Store(ctx, s.ObjectDB.RefDB); err != nil {
		return pace.tick(), err
	}
	return max(expireNotesEvery, pace.rest(notes, s.shards())), nil
}
