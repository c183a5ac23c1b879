// Package space shares out the end of a disk. A node's members step out of their groups when it is nearly
// full, so everything else must stop sooner, and the larger a write can grow, the sooner:
//
//	free space
//	    |   caches stop growing                                           2 Reserve + 32 MiB
//	    |   caches are emptied                                            1.5 Reserve + 32 MiB
//	    |   restores stop                                                 Reserve + 64 MiB
//	    |   large packs, and pushes being checked, stop                   Reserve + 32 MiB
//	    |   small packs stop, and the node calls itself full              Reserve
//	    v   members step out of their groups                              48 MiB
package space

import (
	"errors"
	"io"
	"path/filepath"
	"sync/atomic"
	"syscall"
)

const (
	minReserveBytes, maxReserveBytes = 64 << 20, 4 << 30
	// marginBytes is how much sooner large writes stop, so that one which fails stops no small one.
	marginBytes = 32 << 20
	// modestWriteBytes is the least room with which a disk can be counted on.
	modestWriteBytes = 8 << 20
	// stepBytes is how much a Guard lets through between measurements.
	stepBytes = 1 << 20
)

// ErrFull means that a write would leave too little of its disk free.
var ErrFull = errors.New("too little of the disk is free")

// Disk is a file system at one moment.
type Disk struct{ Bytes, FreeBytes int64 }

// Measure returns the Disk that holds a folder.
func Measure(dir string) (Disk, error) {
	var fs syscall.Statfs_t
	err := atNearest(dir, func(dir string) error { return syscall.Statfs(dir, &fs) })
	return Disk{int64(fs.Blocks * uint64(fs.Bsize)), int64(fs.Bavail * uint64(fs.Bsize))}, err
}

// atNearest examines a folder. For one that has been lost it takes the nearest above, since the files that were open
// there go on taking room.
func atNearest(dir string, examine func(string) error) error {
	err := examine(dir)
	if above := filepath.Dir(dir); errors.Is(err, syscall.ENOENT) && dir != "" && above != dir {
		return atNearest(above, examine)
	}
	return err
}

// Reserve is the room that is kept from packs, since ref records need it, and so does deleting.
func (d Disk) Reserve() int64 { return min(max(d.Bytes/10, minReserveBytes), maxReserveBytes) }

// Full reports whether even small packs must stop.
func (d Disk) Full() bool { return d.FreeBytes < d.Reserve() }

// NearlyFull reports whether a write of a few MiB may be refused. Large writes leave a disk so, and seldom make it Full.
func (d Disk) NearlyFull() bool { return d.Room() < modestWriteBytes }

// Room is how much more large writes may take.
func (d Disk) Room() int64 { return d.FreeBytes - d.Reserve() - marginBytes }

// Check returns ErrFull unless a folder has room for so many bytes of a large write, once caches have made way. A disk
// that cannot be measured passes, and is left to fail the write.
func Check(dir string, bytes int64) error {
	if d, err := Measure(dir); err != nil || !d.crowdedBy(bytes) {
		return nil //nolint:nilerr // The write will say what is wrong.
	}
	emptyCaches(dir)
	if d, err := Measure(dir); err == nil && d.Room() < bytes {
		return ErrFull
	}
	return nil
}

// CheckRestore is Check for a part of a restore. One that does not fit waits, and would take each byte as it is freed. So it must
// leave room for pushes and repairs.
func CheckRestore(dir string, bytes int64) error { return Check(dir, bytes+marginBytes) }

// Guard is Check for many small writes. It measures once for each stepBytes, and not before the first.
type Guard struct {
	Dir        string
	unmeasured atomic.Int64
}

// Take returns ErrFull unless so many more bytes may be written.
func (g *Guard) Take(bytes int) error {
	if g.unmeasured.Add(int64(bytes)) <= stepBytes {
		return nil
	}
	err := Check(g.Dir, int64(bytes)+stepBytes)
	if err == nil {
		g.unmeasured.Store(0)
	}
	return err
}

// Reader guards a folder against an input that will be written there.
func Reader(dir string, r io.Reader) io.Reader { return &reader{r: r, guard: Guard{Dir: dir}} }

type reader struct {
	r     io.Reader
	guard Guard
}

func (r *reader) Read(p []byte) (int, error) {
	n, err := r.r.Read(p)
	if full := r.guard.Take(n); full != nil {
		return 0, full
	}
	return n, err
}
