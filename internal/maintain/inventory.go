package maintain

import (
	"context"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes"
)

const (
	// maxInventoryPacks bounds a scan's memory, at about stockBytes a pack. A shard that has more
	// is scanned a few slots at a time.
	maxInventoryPacks = 400_000
	stockBytes        = 150
	slotsPerListing   = 128
	listingPage       = 4096
	// bucketListings is how many slots of the bucket are listed at a time.
	bucketListings = 4
)

// inventory is what the pack stores held for some slots, shortly before a scan.
type inventory struct {
	slots map[cluster.Slot]bool
	// heard holds the nodes that were asked, and whether each listed all of those slots.
	heard map[cluster.NodeID]bool
	// epoch was current when listing began. Packs of it or later may have been on their way.
	epoch cluster.Epoch
	// withBucket is whether the bucket listed all of those slots too.
	withBucket bool
	// unlisted holds the packs that records name and that no store listed, such as those being written.
	unlisted map[packstore.Name]bool
	// leased holds the families of the packs that have leases, which do not list their extents.
	leased map[packstore.Name]bool

	mu     sync.Mutex
	packs  map[packstore.Name]*stock
	copies int
}

// stock is the copies of one pack.
type stock struct {
	size           int64
	sound, damaged []cluster.NodeID
	inBucket       bool
	// named is set once the scan has met a record that names the pack.
	named bool
}

// takeInventory has some nodes list the first of some slots, until it has as many packs as it may hold.
func (w *Worker) takeInventory(
	ctx context.Context, ids []cluster.NodeID, slots []cluster.Slot, withBucket bool,
) *inventory {
	inv := &inventory{
		slots: map[cluster.Slot]bool{}, heard: map[cluster.NodeID]bool{},
		epoch: w.Refs.Epoch(), packs: map[packstore.Name]*stock{}, unlisted: map[packstore.Name]bool{},
		leased: map[packstore.Name]bool{},
	}
	for _, id := range ids {
		inv.heard[id] = true
	}
	for slots := range slices.Chunk(slots, slotsPerListing) {
		if len(inv.packs) >= maxInventoryPacks {
			break
		}
		for _, slot := range slots {
			inv.slots[slot] = true
		}
		each(ctx, "list", ids, func(ctx context.Context, id cluster.NodeID) error {
			return w.listNode(ctx, inv, id, slots)
		})
		ids = slices.DeleteFunc(slices.Clone(ids), func(id cluster.NodeID) bool { return !inv.heard[id] })
		if withBucket {
			listed := eachAtMost(ctx, bucketListings, "list", slots,
				func(ctx context.Context, slot cluster.Slot) error { return w.listBucket(ctx, inv, slot) })
			withBucket = listed == len(slots)
		}
	}
	inv.withBucket = withBucket
	return inv
}

func (w *Worker) listNode(ctx context.Context, inv *inventory, id cluster.NodeID, slots []cluster.Slot) error {
	for after := (packstore.Name{}); ; {
		page, err := w.Disks.List(ctx, id, slots, after, listingPage)
		inv.add(id, page, err)
		if err != nil || len(page) < listingPage {
			return err
		}
		after = page[len(page)-1].Name
	}
}

// add notes a node's answer.
func (inv *inventory) add(id cluster.NodeID, copies []nodes.Copy, failure error) {
	inv.mu.Lock()
	defer inv.mu.Unlock()
	inv.heard[id] = failure == nil
	for _, c := range copies {
		if s := inv.stock(c.Name, c.Size); c.Damaged {
			s.damaged = append(s.damaged, id)
		} else {
			s.sound = append(s.sound, id)
		}
	}
}

func (w *Worker) listBucket(ctx context.Context, inv *inventory, slot cluster.Slot) error {
	for after := (packstore.Name{}); ; {
		brief, cancel := context.WithTimeout(ctx, callTimeout)
		page, err := w.Bucket.List(brief, slot, after, listingPage)
		cancel()
		inv.mu.Lock()
		for _, at := range page {
			inv.stock(at.Name, at.Size).inBucket, after = true, at.Name
		}
		inv.mu.Unlock()
		if err != nil || len(page) < listingPage {
			return err
		}
	}
}

// stock counts one more copy of a pack, and returns where to note it.
func (inv *inventory) stock(name packstore.Name, size int64) *stock {
	inv.copies++
	s := inv.packs[name]
	if s == nil {
		s = &stock{size: size}
		inv.packs[name] = s
	}
	return s
}

func (inv *inventory) hasSound(name packstore.Name) bool {
	s := inv.packs[name]
	return s != nil && len(s.sound) > 0
}
