package nodes

import (
	"log/slog"
	"syscall"
	"time"
)

const (
	spaceCheckEvery = 250 * time.Millisecond
	// A tenth of a disk, up to maxReserveBytes, is kept from new packs: ref records need room, and
	// so does deleting.
	maxReserveBytes = 4 << 30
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
