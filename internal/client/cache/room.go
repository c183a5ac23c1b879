package cache

import "coppice.dev/coppice/internal/support/space"

// Home sends a recipe at its own pace, and only if the cache has said that it has room for all of it. So what is offered is reserved.
// Half of the disk may be, and each request is offered a small share of what is left, so a herd gets smaller offers and then plain answers.
const offersPerRest = 16

// room is the part of the disk that is reserved for one request's spool. Parts make way only as it is written. A nil room reserves nothing.
type room struct {
	disk *disk
	// bytes is guarded by the disk's lock.
	bytes int64
}

type roomKey struct{}

// reserve returns a room, and the size of the largest recipe that home may send. The caller must shrink the room to nothing.
func (d *disk) reserve() (_ *room, recipeBytes int64) {
	r := &room{disk: d}
	free, err := space.Measure(d.dir)
	if err == nil && !d.failing.Load() {
		d.mu.Lock()
		defer d.mu.Unlock()
		rest := min(d.most, d.bytes+max(free.Room(), 0))/2 - d.reserved
		r.bytes = min(max(rest, 0)/offersPerRest, spoolFileBytes)
		d.reserved += r.bytes
	}
	return r, spoolMemoryBytes + r.bytes
}

// shrinkTo gives back what has turned out not to be needed.
func (r *room) shrinkTo(bytes int64) {
	if r == nil {
		return
	}
	r.disk.mu.Lock()
	defer r.disk.mu.Unlock()
	less := max(r.bytes-bytes, 0)
	r.bytes, r.disk.reserved = r.bytes-less, r.disk.reserved-less
}
