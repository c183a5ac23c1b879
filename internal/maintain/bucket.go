package maintain

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
)

const (
	// minBucketListingEvery keeps a short grace period from running up a bill: listing the bucket takes
	// a request for every slot.
	minBucketListingEvery = 30 * time.Second

	// A shard's packs in the bucket fall into scrubSlices, and a scan reads one slice back. At the usual
	// grace period that is all of them in a week. It reads more if they come to under minScrubBytes.
	scrubSlices   = 7 * 24
	minScrubBytes = 64 << 20
	// scrubRequestBytes is what it counts as to read a pack at all.
	scrubRequestBytes   = 64 << 10
	readBacksSideBySide = 4
)

// bucketWorks reports whether packs may go to the bucket, or be deleted from it, just now.
func (w *Worker) bucketWorks() bool { return w.Bucket != nil && w.Bucket.Problem() == nil }

// renewMarker lets a cluster that is restored from older folders tell that the bucket has moved on.
func (w *Worker) renewMarker(ctx context.Context) (time.Duration, error) {
	if !w.bucketWorks() {
		return time.Second, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return w.pace().tick(), w.Bucket.Renew(ctx)
}

// bucketOwner looks after what one shard has in the bucket. It shares no loop and no lock with the shard's
// other work, so a slow bucket does not hold up reclaiming or repair on the nodes.
type bucketOwner struct {
	*shardOwner
	// The next scrub takes width slices, from slice first.
	first, width uint32
	// withheld has the names of the packs that the bucket refused in the last scan.
	withheld *sync.Map
}

func newBucketOwner(s *shardOwner) *bucketOwner {
	b := &bucketOwner{shardOwner: newShardOwner(s.Worker, s.shard), first: rand.Uint32N(scrubSlices), width: scrubSlices}
	b.inBucket, b.withheld = true, new(sync.Map)
	return b
}

// needsBucket reports whether reclaiming a pin would call the bucket.
func (w *Worker) needsBucket(r *refdb.Record) bool {
	return w.Bucket != nil && !r.Kind.IsLease() &&
		(r.Successor != nil || slices.ContainsFunc(r.Locations(), packstore.Location.InBucket))
}

func (b *bucketOwner) expireBucketPins(ctx context.Context) (time.Duration, error) {
	if !b.bucketWorks() {
		return time.Second, nil
	}
	return b.expirePins(ctx)
}

// scanBucket compares the bucket's listing with the records. It deletes orphans, and reads back the packs
// that are not listed as they should be, and some of the others.
func (b *bucketOwner) scanBucket(ctx context.Context) (time.Duration, error) {
	if !b.bucketWorks() {
		return time.Second, nil
	}
	var scanned int
	var bytes int64
	var scrub []linePack
	var failure error
	withheld := new(sync.Map)
	readBack := func(ctx context.Context, p linePack) error {
		err := b.readBack(ctx, p)
		if errors.Is(err, packstore.ErrWithheld) {
			withheld.Store(p.pack.Name, true)
		}
		return err
	}
	examineLine := func(scan *shardScan, r *refdb.Record) {
		for _, k := range r.Line.Packs {
			if mayChange := k.Lost || markable(r); !k.InBucket() || !mayChange {
				continue
			}
			bytes += k.Size + scrubRequestBytes
			found := linePack{line: r.Line.Name, pack: k}
			_, found.wasWithheld = b.withheld.Load(k.Name)
			if failedBefore := k.Lost || found.wasWithheld; failedBefore || scan.inventory.lacksInBucket(k.Location) {
				scan.suspects.add(found)
			} else if b.scrubs(k.Name) && len(scrub) < maxFindings {
				scrub = append(scrub, found)
			}
		}
	}
	for scan, err := range b.scanSlots(ctx, nil, b.slots(b.Catalog.State()), examineLine) {
		if err != nil {
			return b.pace().rest(scanned, b.shards()), err
		}
		failure = errors.Join(failure, scan.spareUnreadable())
		b.deleteScannedOrphans(ctx, scan)
		eachAtMost(ctx, readBacksSideBySide, "scrub", scan.suspects.items, readBack)
		scanned += scan.records + scan.inventory.copies
	}

	width := uint32(min(max(minScrubBytes*scrubSlices/max(bytes, 1), 1), scrubSlices))
	b.width = min(b.width, width)
	scrub = slices.DeleteFunc(scrub, func(p linePack) bool { return !b.scrubs(p.pack.Name) })
	eachAtMost(ctx, readBacksSideBySide, "scrub", scrub, readBack)
	b.first, b.width, b.withheld = (b.first+b.width)%scrubSlices, width, withheld
	return max(b.pace().grace, minBucketListingEvery, b.pace().rest(scanned, b.shards())), failure
}

func (b *bucketOwner) scrubs(name packstore.Name) bool {
	slice := binary.BigEndian.Uint32(name.Nonce[:]) % scrubSlices
	return (slice+scrubSlices-b.first)%scrubSlices < b.width
}

// lacksInBucket reports whether the bucket should have listed a pack, and did not at its right size.
func (inv *inventory) lacksInBucket(at packstore.Location) bool {
	stock := inv.packs[at.Name]
	return inv.withBucket && at.Name.Epoch < inv.epoch && (stock == nil || stock.size != at.Size)
}

// foundTimeout bounds the check of a lost pack that has come back, which may read every line that borrows it.
const foundTimeout = 10 * time.Minute

// linePack is a pack, and the line that names it.
type linePack struct {
	line line.Name
	pack line.Pack
	// wasWithheld says that the bucket refused it a scan ago. One refusal may be an outage, but a second marks it.
	wasWithheld bool
}

// readBack reads a pack back, and has its record say whether it is lost. If the bucket has lost it, it is made again
// if it can be.
func (w *Worker) readBack(ctx context.Context, p linePack) error {
	// A scan and the expiry of a pin may both find the loss, and each would make the pack again.
	if _, ok := w.readingBack.TryLock(p.pack.Name); !ok {
		return nil
	}
	defer w.readingBack.Unlock(p.pack.Name)
	outcome := packstore.ReadBack(ctx, w.ObjectDB.Packs, p.pack.Location, func([][]byte) {})
	if p.wasWithheld && errors.Is(outcome, packstore.ErrWithheld) {
		outcome = &packstore.NoCopyError{Name: p.pack.Name, Cause: outcome}
	}
	timeout := callTimeout
	if outcome == nil && p.pack.Lost {
		timeout = foundTimeout
	}
	brief, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	lost, err := w.ObjectDB.NoteReadBack(brief, p.line, p.pack, outcome)
	if lost && p.pack.InBucket() {
		return w.remake(ctx, p)
	}
	return err
}
