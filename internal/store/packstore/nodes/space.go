package nodes

import (
	"log/slog"
	"os"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/space"
)

// The disk is measured every spaceCheckEvery, and after every spaceCheckBytes of small packs.
const (
	spaceCheckEvery = 250 * time.Millisecond
	spaceCheckBytes = 4 << 20
)

// Usage measures the Disk.
func (d *Disk) Usage() (cluster.DiskUsage, error) {
	// These are counted before the disk is measured, so that nothing which goes meanwhile passes for live data.
	temporary, packBytes, deleted := d.temporaryBytes(), d.bytes.Load(), d.garbage.Load()+d.passedOverUpTo(sparseWhenFullPercent)
	disk, err := space.Measure(d.dir)
	if err != nil {
		return cluster.DiskUsage{}, err
	}
	return cluster.DiskUsage{
		Packs: d.packs.Load(), PackBytes: packBytes,
		DeletedBytes: deleted, TemporaryBytes: max(temporary, d.temporaryBytes()),
		DiskBytes: disk.Bytes, FreeBytes: disk.FreeBytes, Full: disk.Full(),
	}, nil
}

func (d *Disk) temporaryBytes() int64 {
	bytes := space.NamelessBytes(d.dir)
	uploads, _ := os.ReadDir(d.path(uploadsDir)) // expireUploads reports a failure.
	for _, upload := range uploads {
		if info, err := upload.Info(); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

// roomForSmall and roomForLarge return packstore.ErrFull unless so many bytes of a pack may be written.
func (d *Disk) roomForSmall(bytes int64) error {
	if !d.full.Load() && d.unmeasured.Add(bytes) > spaceCheckBytes {
		d.unmeasured.Store(0)
		d.checkSpace()
	}
	if d.full.Load() || d.overbooked() {
		return packstore.ErrFull
	}
	return nil
}

// overbooked reports whether the small packs that wait to be written would not fit. A rebuild has many wait behind one fsync.
func (d *Disk) overbooked() bool {
	unwritten := d.unwritten.Load()
	if unwritten <= spaceCheckBytes {
		return false
	}
	disk, err := space.Measure(d.dir)
	return err == nil && disk.FreeBytes-unwritten < disk.Reserve()
}

func (d *Disk) roomForLarge(bytes int64) error {
	if d.full.Load() || space.Check(d.dir, bytes) != nil {
		return packstore.ErrFull
	}
	return nil
}

func (d *Disk) checkSpace() {
	_ = space.Check(d.dir, 0) // Caches make way for small packs too, and for other programs.
	u, err := space.Measure(d.dir)
	if err != nil {
		return // A disk that cannot be measured will fail its writes too.
	}
	freeBytes.Set(float64(u.FreeBytes))
	if u.NearlyFull() {
		diskFull.Set(1)
	} else {
		diskFull.Set(0)
	}
	switch was := d.full.Swap(u.Full()); {
	case u.Full() && !was:
		slog.Error("the disk is nearly full, so this node takes no new packs; add space or pack nodes",
			"dir", d.dir, "free_bytes", u.FreeBytes)
	case was && !u.Full():
		slog.Info("the disk has room again, and this node takes new packs", "dir", d.dir)
	}
}
