package cluster

import "coppice.dev/coppice/internal/support/space"

// DiskUsage is how much a node holds, and how much more it can.
type DiskUsage struct {
	Packs     int64 `json:"packs"`
	PackBytes int64 `json:"pack_bytes"`
	// DiskBytes is the size of the file system, and FreeBytes what is left of it.
	DiskBytes int64 `json:"disk_bytes"`
	FreeBytes int64 `json:"free_bytes"`
	// Full nodes take no new packs.
	Full bool `json:"full"`
}

// Fill is the share that a node's packs take of all the room that they could have.
func (u DiskUsage) Fill() float64 {
	room := space.Disk{Bytes: u.DiskBytes, FreeBytes: u.FreeBytes}.Room()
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
