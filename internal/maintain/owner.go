package maintain

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
)

// shardOwner is the state of one shard's maintenance owner.
type shardOwner struct {
	*Worker
	shard cluster.ShardID
	// scanning keeps pins from being removed between a scan's inventory and its moment. It would take their packs for
	// orphans, and delete them a second time. A scan takes all of it, and a batch of removals one part.
	scanning *semaphore.Weighted
	// inBucket is set if it is part of a bucketOwner.
	inBucket bool
	// expiredBy is the grace period of the last expiry of pins.
	expiredBy time.Duration
	round     round
	// sweptBefore is a layout before which the shard has no rows.
	sweptBefore cluster.Epoch
	// namesDue is when forgetNames next has work.
	namesDue time.Time
	// forBucket is what the last scan left for the bucket's owner.
	forBucket atomic.Pointer[[]*refdb.Record]
	// movables is what the last scan left for the mover.
	movables atomic.Pointer[movables]
}

func newShardOwner(w *Worker, shard cluster.ShardID) *shardOwner {
	return &shardOwner{Worker: w, shard: shard, scanning: semaphore.NewWeighted(sideBySide)}
}

func (s *shardOwner) shards() int { return len(shardsOf(s.Catalog.State())) }

func (s *shardOwner) slots(state *cluster.State) (slots []cluster.Slot) {
	for slot, owner := range state.Owners {
		if owner == s.shard {
			slots = append(slots, cluster.Slot(slot))
		}
	}
	return slots
}

// scanShard compares a shard's records with what the pack nodes hold, and puts right all that no push
// and no pin points to. Packs that need repair are left to the shard's repairer.
func (s *shardOwner) scanShard(ctx context.Context, repairs *repairer) (time.Duration, error) {
	state, pace := s.Catalog.State(), s.pace()
	var sum totals
	var failure error
	ids, holders := s.round.next(state), map[cluster.NodeID]bool{}
	stroll := newStroll(s.shards())
	var large movables
	var forBucket []*refdb.Record
	examineLine := func(scan *shardScan, r *refdb.Record) {
		s.examineLine(scan, r)
		large.add(scan, r)
		stroll.step(ctx)
	}
	for scan, err := range s.scanSlots(ctx, ids, s.slots(state), examineLine) {
		if err != nil {
			return pace.rest(sum.scanned, s.shards()), err
		}
		failure = errors.Join(failure, scan.spareUnreadable())
		sum.add(scan)
		forBucket = append(forBucket, scan.forBucket.items...)
		scan.noteHolders(holders)
		repairs.request(scan.needRepair)
		eachAtMost(ctx, readBacksSideBySide, "scrub", scan.suspects.items, s.readBack)
		s.actOn(ctx, scan)
	}
	first := s.round.holders == nil
	s.round.holders = holders
	s.movables.Store(&large)
	s.forBucket.Store(&forBucket)
	s.publish(sum)
	if first { // It has only now learned whom to ask.
		return pace.tick(), failure
	}
	return pace.rest(sum.scanned, s.shards()) - stroll.rested, failure
}

// actOn does what a scan found to do besides repairs.
func (s *shardOwner) actOn(ctx context.Context, scan *shardScan) {
	s.deleteScannedOrphans(ctx, scan)
	each(ctx, "compaction_request", scan.untidy.items, func(ctx context.Context, request compactionRequest) error {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if !s.workerSet.Of(scan.state, workerSetOf).requestCompaction(ctx, s.Calls, request) {
			return errors.New("no worker took a line that has packs to compact")
		}
		return nil
	})
}
