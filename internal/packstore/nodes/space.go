package nodes

import (
	"context"
	"log/slog"
	"sync"
	"syscall"
	"time"

	"coppice.dev/coppice/internal/cluster"
)

const (
	spaceCheckEvery = 250 * time.Millisecond
	// A tenth of a disk, up to maxReserveBytes, is kept from new packs: ref records need room, and
	// so does deleting.
	maxReserveBytes = 4 << 30

	reclaimEvery = 5 * time.Second
	// minReclaimBytes is the least garbage that is worth a compaction.
	minReclaimBytes = 1 << 20
)

// Usage is how much a node holds, and how much more it can.
type Usage struct {
	Packs     int64 `json:"packs"`
	PackBytes int64 `json:"pack_bytes"`
	// DiskBytes is the size of the file system, and FreeBytes what is left of it.
	DiskBytes int64 `json:"disk_bytes"`
	FreeBytes int64 `json:"free_bytes"`
	// Full nodes take no new packs.
	Full bool `json:"full"`
}

// Usage measures the Disk.
func (d *Disk) Usage() (Usage, error) {
	var fs syscall.Statfs_t
	if err := syscall.Statfs(d.dir, &fs); err != nil {
		return Usage{}, err
	}
	u := Usage{
		Packs:     d.packs.Load(),
		PackBytes: d.bytes.Load(),
		DiskBytes: int64(fs.Blocks * uint64(fs.Bsize)),
		FreeBytes: int64(fs.Bavail * uint64(fs.Bsize)),
	}
	u.Full = u.FreeBytes < min(u.DiskBytes/10, maxReserveBytes)
	return u, nil
}

func (d *Disk) checkSpace() {
	u, err := d.Usage()
	if err != nil {
		return // A disk that cannot be measured will fail its writes too.
	}
	freeBytes.Set(float64(u.FreeBytes))
	switch was := d.full.Swap(u.Full); {
	case u.Full && !was:
		diskFull.Set(1)
		slog.Error("the disk is nearly full, so this node takes no new packs; add space or pack nodes",
			"dir", d.dir, "free_bytes", u.FreeBytes)
	case was && !u.Full:
		diskFull.Set(0)
		slog.Info("the disk has room again, and this node takes new packs", "dir", d.dir)
	}
}

// garbage tallies the small packs that were deleted but may still take up space.
type garbage struct {
	mu      sync.Mutex
	byEpoch map[cluster.Epoch]int64
}

func (g *garbage) add(c Copy) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byEpoch == nil {
		g.byEpoch = map[cluster.Epoch]int64{}
	}
	g.byEpoch[c.Name.Epoch] += c.Size
}

// take forgets the tally and returns the epochs that it spans, if it has reached a size.
func (g *garbage) take(atLeast int64) (from, to cluster.Epoch, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	from, total := ^cluster.Epoch(0), int64(0)
	for epoch, bytes := range g.byEpoch {
		from, to, total = min(from, epoch), max(to, epoch), total+bytes
	}
	if total < atLeast {
		return 0, 0, false
	}
	clear(g.byEpoch)
	return from, to, true
}

// reclaim makes deletions meet what they delete. Pebble sees to that only as new writes push them
// down its tree, and a node that is quiet or full has none.
func (d *Disk) reclaim(ctx context.Context) {
	worthwhile := int64(minReclaimBytes)
	if !d.full.Load() {
		worthwhile = max(worthwhile, d.bytes.Load()/8)
	}
	from, to, ok := d.garbage.take(worthwhile)
	if !ok {
		return
	}
	if err := d.db.Compact(ctx, epochKey(from), epochKey(to+1), false); err != nil && ctx.Err() == nil {
		slog.Warn("cannot give back the space of deleted packs", "error", err)
	}
}
