package shards

import (
	"time"

	"coppice.dev/coppice/internal/store/refstore"
)

// peekTimeout is how long a ReadLocal waits for its replica. etcd lets no one read while it syncs its
// database, and a follower with a slow disk must not hold up the pushes beside it.
const peekTimeout = 25 * time.Millisecond

// ReadLocal implements refstore.Store.
func (c *Client) ReadLocal(key refstore.Key) (refstore.Entry, bool) {
	r := c.shard(c.currentRoutes().owners[key.Slot()]).local.Load()
	if r == nil || r.stuckPeeks.Load() > 0 {
		return refstore.Entry{}, false
	}
	var e refstore.Entry
	found := make(chan bool, 1)
	go func() { found <- r.peek(key, &e) }()
	timeout := time.NewTimer(peekTimeout)
	defer timeout.Stop()
	select {
	case ok := <-found:
		return e, ok
	case <-timeout.C:
		r.stuckPeeks.Add(1) // No more join it (I7).
		go func() { <-found; r.stuckPeeks.Add(-1) }()
		return refstore.Entry{}, false
	}
}

func (r *replica) peek(key refstore.Key, e *refstore.Entry) (ok bool) {
	err := r.look(brief, 0, func(v view) (err error) {
		if ok = v.table.slots[key.Slot()].tenure == owned; ok {
			*e, _, err = v.entry(key)
		}
		return err
	})
	return ok && err == nil
}
