package cluster

import (
	"time"

	"coppice.dev/coppice/internal/support/space"
)

// DiskUsage is how much a node holds, and how much more it can.
type DiskUsage struct {
	Packs     int64 `json:"packs"`
	PackBytes int64 `json:"pack_bytes"`
	// DiskBytes is the size of the file system, and FreeBytes what is left of it.
	DiskBytes int64 `json:"disk_bytes"`
	FreeBytes int64 `json:"free_bytes"`
	// DeletedBytes are of small packs that have gone, and whose room a cleaning of the segments has yet to free.
	DeletedBytes int64 `json:"deleted_bytes"`
	// TemporaryBytes are neither live data nor garbage, but writes under way, scratch files and caches.
	TemporaryBytes int64 `json:"temporary_bytes"`
	// Full nodes take no new packs.
	Full bool `json:"full"`
}

// Forfeit says that force-pushes and deletions up to some time may no longer be undone, for want of room. It is about the
// refs that just these credentials had pushed to.
type Forfeit struct {
	Credentials string    `json:"credentials"`
	UpTo        time.Time `json:"up_to"`
}

func (u DiskUsage) disk() space.Disk { return space.Disk{Bytes: u.DiskBytes, FreeBytes: u.FreeBytes} }

// Room is how much more large packs may take. It is negative once they are refused.
func (u DiskUsage) Room() int64 { return u.disk().Room() }

// NearlyFull nodes cannot be counted on for large packs.
func (u DiskUsage) NearlyFull() bool { return u.disk().NearlyFull() }

// StaysFullWithout reports whether the node would take no pack even if so many bytes were freed.
func (u DiskUsage) StaysFullWithout(bytes int64) bool { return u.FreeBytes+bytes < u.disk().Reserve() }

// Fill is the share that a node's packs take of all the room that they could have.
func (u DiskUsage) Fill() float64 {
	room := u.Room()
	if room <= 0 {
		return 1
	}
	return float64(u.PackBytes) / float64(max(u.PackBytes+room, 1))
}

// With returns the usage after so many more bytes of packs.
func (u DiskUsage) With(bytes int64) DiskUsage {
	u.PackBytes, u.FreeBytes = u.PackBytes+bytes, u.FreeBytes-bytes
	return u
}
