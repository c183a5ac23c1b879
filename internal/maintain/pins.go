package maintain

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/wait"
)

// removalsPerBatch is how many transactions share the calls that delete their packs.
var removalsPerBatch = limit.Of(256, 2)

// A batch has at least minRemovalsPerBatch, if so many are due. The pause after it is at most removeEvery for each.
const minRemovalsPerBatch, removeEvery = 4, 100 * time.Millisecond

// leasesTake is how long readers are given to lease their packs, once the grace period has been made shorter.
const leasesTake = 3 * time.Second

// expirePins removes the shard's pins that have served their time, and archives those of the ref log. This
// is how nearly all space comes back, and it reads no refs.
func (s *shardOwner) expirePins(ctx context.Context) (time.Duration, error) {
	pace, began, pins := s.pace(), time.Now(), 0
	shortened := pace.grace < s.expiredBy
	s.expiredBy = pace.grace
	if shortened {
		return leasesTake, nil
	}
	var due findings[*refdb.Record]
	logs, leases, stroll := newLogWork(s.Catalog.State()), s.readLeases(), newStroll(s.shards())
	watermarks, err := s.Refs.ScanShard(ctx, s.shard, refstore.KindPin, func(e refstore.Entry) error {
		// A pin that cannot be read is left alone here, and reported by the scan.
		r, err := refdb.Decode(e)
		if err == nil && logs.take(r) {
			return nil
		}
		pins++
		if due.total < maxFindings/2 { // or else it is behind
			stroll.step(ctx)
		}
		if err == nil && pace.served(r, stroll.rested) && s.needsBucket(r) == s.inBucket && !isBeingRead(ctx, leases, r) {
			due.add(r)
		}
		return nil
	})
	if err != nil {
		return pace.tick(), err
	}
	if s.inBucket {
		due.items = s.spareLastCopies(ctx, due.items)
	}
	groups := s.removable(ctx, s.spareForked(ctx, s.shard, due.items), watermarks)
	s.gauge("pins", pins)
	backlog := "pins_due"
	if s.inBucket {
		backlog = "bucket_pins_due"
	}
	s.gauge(backlog, due.total)
	removed := s.reclaimBetweenScans(ctx, pace.grace, groups, pace.tick()*3/4)
	s.gauge(backlog, due.total-removed)
	archived := 0
	if !s.inBucket {
		archived = s.tendLogs(ctx, logs)
		s.gauge("log_tails", logs.logTails.total-archived)
	}
	if max(removed, archived) > maxFindings/2 {
		return 0, nil
	}
	return pace.rest(pins-removed, s.shards()) - time.Since(began), nil
}

// removable returns, in groups, those of some due pins that no copy of a record and no late swap needs.
func (w *Worker) removable(ctx context.Context, due []*refdb.Record, watermarks map[cluster.Slot]refstore.Fence) [][]*refdb.Record {
	needed := func(r *refdb.Record) bool { return !unrepeatable(r, watermarks[r.Key.Slot()]) }
	return groupBySlot(slices.DeleteFunc(w.spareCopies(ctx, due), needed))
}

// groupBySlot divides records into groups that one transaction can remove.
func groupBySlot(records []*refdb.Record) (groups [][]*refdb.Record) {
	bySlot := map[cluster.Slot][]*refdb.Record{}
	for _, r := range records {
		bySlot[r.Key.Slot()] = append(bySlot[r.Key.Slot()], r)
	}
	for group := range maps.Values(bySlot) {
		groups = slices.AppendSeq(groups, slices.Chunk(group, refstore.MaxSteps))
	}
	return groups
}

// reclaimBetweenScans is reclaim, but a scan that comes meanwhile waits only for the batches under way.
// It has enough of those that sideBySide removals need not wait for each other. They share their shard's log and their
// disks with pushes, so they are spread over the time given, and give way to requests unless they are behind.
func (s *shardOwner) reclaimBetweenScans(ctx context.Context, grace time.Duration, groups [][]*refdb.Record, within time.Duration) int {
	var begun, removed atomic.Int64
	size := min(max(len(groups)/max(1, int(within/removeEvery))+1, minRemovalsPerBatch), removalsPerBatch)
	batches, began := slices.Collect(slices.Chunk(groups, size)), time.Now()
	step := min(time.Duration(size)*removeEvery, within/time.Duration(max(1, len(batches))))
	inParallel(ctx, max(2, sideBySide/size), batches, func(batch [][]*refdb.Record) {
		if early := time.Duration(begun.Add(1)-1)*step - time.Since(began); early > 0 {
			wait.For(ctx, early)
			admit.Yield(ctx)
		}
		if s.scanning.Acquire(ctx, 1) == nil {
			defer s.scanning.Release(1)
			removed.Add(int64(s.reclaim(ctx, grace, batch)))
		}
	})
	return int(removed.Load())
}

// served reports whether a pin had been kept for long enough a while ago, when the leases may have been read. Shared lines are left
// to retirement.
func (p pace) served(r *refdb.Record, ago time.Duration) bool {
	age := clock.Since(r.Time) - ago
	if r.Kind.IsLease() {
		return age >= p.watermarkLag()
	}
	return age >= p.grace && (r.Line == nil || !r.Line.Shared())
}

// unrepeatable reports whether the watermark has taken over a pin's job of stopping a late send of the
// transaction that creates a line (I5).
func unrepeatable(r *refdb.Record, watermark refstore.Fence) bool {
	if r.Kind == refdb.AbortedLine {
		return r.Born < watermark.Packs
	}
	if r.Kind.IsLease() {
		return r.Packs[0].Name.Epoch < watermark.Packs
	}
	return r.Line == nil || r.Line.Born < watermark.Packs
}

// reclaim removes groups of records that each share a slot and have outlived a grace period, then deletes what they
// kept, and returns how many it removed. If it is cut short between the two, the packs are orphans.
func (w *Worker) reclaim(ctx context.Context, grace time.Duration, groups [][]*refdb.Record) (count int) {
	for batch := range slices.Chunk(groups, removalsPerBatch) {
		var mu sync.Mutex
		var removed []*refdb.Record
		each(ctx, "remove", batch, func(ctx context.Context, group []*refdb.Record) error {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			// Only a removal that is known to have been applied is evidence.
			err := w.ObjectDB.RefDB.Expire(ctx, grace, group...)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				removed = append(removed, group...)
			}
			return err
		})
		count += len(removed)
		if len(removed) > 0 {
			note(ctx, "delete", w.release(ctx, removed))
		}
	}
	return count
}

// release deletes the packs and the copies of records that this worker has removed.
func (w *Worker) release(ctx context.Context, removed []*refdb.Record) error {
	defer w.dropCopies(ctx, removed)
	var packs []packstore.Location
	for _, r := range removed {
		reclaimedRecords.WithLabelValues(r.Kind.String()).Inc()
		if r.Kind.IsLease() {
			continue // its pack may have been published
		}
		packs = append(packs, r.Locations()...)
	}
	return w.deletePacks(ctx, packs)
}
