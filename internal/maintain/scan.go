package maintain

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
)

// shardScan is what one pass over a shard's records found, for some of its slots.
//
// The inventory of the pack stores is taken first, and the records and watermarks are then read at one moment. So a
// listed pack that is below its watermark, and that no record names, can never be named later: it is an orphan.
type shardScan struct {
	*copyCheck
	watermarks map[cluster.Slot]refstore.Fence
	// unreadable holds the slots that have a record which this program cannot decode.
	unreadable map[cluster.Slot]error

	// holders are the nodes that lines list.
	holders map[cluster.NodeID]bool

	records, packs, shortPacks, lostPacks int
	// lostIn are some of the repositories of the lost packs.
	lostIn []cluster.RepoID
	// bytes counts each pack once, by the kind of record that names it.
	bytes map[refdb.Kind]int64

	// needRepair holds the slots in which the repairer has something to do.
	needRepair cluster.SlotSet
	// suspects may be lost, or may be lost no longer.
	suspects findings[linePack]
	// forBucket are the records that the bucket's owner should look at before its next scan.
	forBucket findings[*refdb.Record]
	untidy    findings[compactionRequest]
}

// scanSlots covers some slots in parts, each as large as an inventory can hold. It passes examineLine each record that
// has a line. The node counts a part's memory until the next begins.
func (s *shardOwner) scanSlots(
	ctx context.Context, ids []cluster.NodeID, slots []cluster.Slot, examineLine func(*shardScan, *refdb.Record),
) iter.Seq2[*shardScan, error] {
	return func(yield func(*shardScan, error) bool) {
		for more := true; more && len(slots) > 0; {
			if err := s.scanning.Acquire(ctx, sideBySide); err != nil {
				yield(nil, err)
				return
			}
			release := sync.OnceFunc(func() { s.scanning.Release(sideBySide) })
			inv := s.takeInventory(ctx, ids, slots, s.inBucket)
			leave := budget.Memory.Occupy(stockBytes * int64(len(inv.packs)))
			scan, err := s.scanAgainst(ctx, s.shard, inv, func(scan *shardScan, r *refdb.Record) {
				release() // The scan's moment has passed.
				examineLine(scan, r)
			})
			release()
			// The shard has stepped over the keys of its other slots too, which counts towards the pace.
			covered := len(inv.slots)
			scan.records = scan.records * max(len(s.slots(scan.state)), covered) / max(covered, 1)
			slots, more = slots[covered:], yield(scan, err)
			leave()
		}
	}
}

// scanAgainst reads the records of an inventory's slots.
func (w *Worker) scanAgainst(
	ctx context.Context, shard cluster.ShardID, inv *inventory, examineLine func(*shardScan, *refdb.Record),
) (scan *shardScan, err error) {
	scan = &shardScan{
		copyCheck:  newCopyCheck(inv, w.Catalog.State()),
		holders:    map[cluster.NodeID]bool{},
		unreadable: map[cluster.Slot]error{}, bytes: map[refdb.Kind]int64{},
	}
	scan.watermarks, err = w.Refs.ScanShard(ctx, shard, refstore.AnyKind, func(e refstore.Entry) error {
		r := scan.examine(e)
		if r != nil && scan.concernsBucket(r) {
			scan.forBucket.add(r)
		}
		if r != nil && r.Line != nil {
			examineLine(scan, r)
		} else if r != nil {
			scan.checkCopies(r)
		}
		if scan.records%recordsPerYield == 0 {
			admit.Yield(ctx)
		}
		return nil
	}, slices.Sorted(maps.Keys(inv.slots))...)
	return scan, err
}

// scanned is what the scan counts as, towards scannedPerSecond.
func (scan *shardScan) scanned() int {
	return scan.records + scan.inventory.copies + scannedPerNode*len(scan.inventory.heard)
}

// spareUnreadable keeps the packs of each slot that has an unreadable record, which may name any of them.
func (scan *shardScan) spareUnreadable() (failure error) {
	for slot, err := range scan.unreadable {
		delete(scan.watermarks, slot)
		failure = err
	}
	return failure
}

// examine notes the packs that a record names, and returns it if its slot is being scanned. It does no I/O,
// because the shard holds its moment open meanwhile.
func (scan *shardScan) examine(e refstore.Entry) *refdb.Record {
	scan.records++
	if !scan.inventory.slots[e.Key.Slot()] {
		return nil
	}
	r, err := refdb.Decode(e)
	if err != nil {
		scan.unreadable[e.Key.Slot()] = err
		return nil
	}
	for _, at := range r.Locations() {
		scan.packs++
		scan.bytes[r.Kind] += at.Size
		for part := range at.Parts {
			if stock := scan.inventory.packs[part.Name]; stock != nil {
				stock.named = true
			} else if scan.inventory.withBucket {
				scan.inventory.unlisted[part.Name] = true
			}
		}
	}
	if r.Kind.IsLease() {
		scan.inventory.leased[r.Packs[0].Name.Family()] = true
	}
	return r
}

// checkCopies notes the nodes of a record's packs, and whether those need repair.
func (scan *shardScan) checkCopies(r *refdb.Record) {
	for _, k := range r.Needed() {
		if k.InBucket() {
			continue
		}
		for _, id := range k.Resolve(scan.state).Nodes {
			scan.holders[id] = true
		}
		_, short, feasible := scan.diagnose(k.Location)
		if short {
			scan.shortPacks++
		}
		if feasible {
			scan.needRepair.Add(k.Name.Slot)
		}
	}
}

func (s *shardOwner) examineLine(scan *shardScan, r *refdb.Record) {
	key := lineKey{r.Key.Repo, r.Line.Name}
	scan.checkCopies(r)
	scan.checkLost(r)
	if queue := s.queueFor(r); queue >= 0 {
		scan.untidy.add(compactionRequest{key, uint64(queue)})
	}
}

// checkLost suspects the packs of a line whose marks disagree with the pack nodes. It counts only the lost packs of lasting
// lines, so that to give up a ref ends the alarm.
func (scan *shardScan) checkLost(r *refdb.Record) {
	l := r.Line
	for _, k := range l.Packs {
		if k.Lost && lasting(r) {
			scan.lostPacks++
			scan.lostIn = withRepos(scan.lostIn, r.Key.Repo)
		}
		found, missing := true, false
		for part := range k.Parts {
			if !scan.inventory.hasSound(part.Name) {
				found, missing = false, missing || scan.shouldHaveSeen(part)
			}
		}
		isMismarked := k.Lost && found || !k.Lost && missing && markable(r)
		if !k.InBucket() && isMismarked {
			scan.suspects.add(linePack{line: l.Name, pack: k})
		}
	}
}

// maxReposTold bounds the repositories that a worker names (I7).
const maxReposTold = 16

// withRepos adds those that a list lacks, while it has room.
func withRepos(list []cluster.RepoID, more ...cluster.RepoID) []cluster.RepoID {
	for _, id := range more {
		if len(list) < maxReposTold && !slices.Contains(list, id) {
			list = append(list, id)
		}
	}
	return list
}

// markable reports whether a scan may mark a record's packs as lost. Those of the ref log are left to fsck, since a mend
// gives up the marked ones for good. A mark comes off in any record.
func markable(r *refdb.Record) bool { return r.Kind != refdb.Archive }

// shouldHaveSeen reports whether a part is older than the inventory, and all its nodes that may answer did.
func (scan *shardScan) shouldHaveSeen(part packstore.Location) bool {
	return part.Name.Epoch < scan.inventory.epoch && !slices.ContainsFunc(part.Resolve(scan.state).Nodes, func(id cluster.NodeID) bool {
		return scan.mayAnswer(id) && !scan.inventory.heard[id]
	})
}
