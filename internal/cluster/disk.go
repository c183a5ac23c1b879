package cluster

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
