package replica

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

func (r *replica) serveStats(ctx context.Context, _ []byte, out *proto.Response) error {
	used, file := r.etcd.Size()
	stats := proto.Stats{
		Leader: r.member.Leader(), Full: r.full.Load(),
		UsedBytes: used, FileBytes: file, QuotaBytes: etcdgroup.QuotaBytes,
	}
	err := r.withFreshSnapshot(ctx, brief, func(v snapshot) error {
		coming := v.table.With(proto.Arriving)
		stats.Slots, stats.Arriving, stats.Revision = v.table.Owned.Len(), coming.Len(), v.rev
		return nil
	})
	if err != nil {
		return err
	}
	stats.Keys = r.countKeys()
	out.SetBody(stats.Fields)
	return nil
}

func (r *replica) serveTouch(ctx context.Context, _ []byte, _ *proto.Response) error {
	return r.withFreshSnapshot(ctx, brief, func(snapshot) error { return nil })
}

// keyCount is the last count of a shard's keys.
type keyCount struct {
	mu       sync.Mutex
	keys     int
	counting chan struct{}
	// expires is later for a count that took longer, so that counting stays a small cost.
	expires time.Time
}

// countKeys returns a fresh count if that is quick, and otherwise the last.
func (r *replica) countKeys() int {
	const timeout, restFactor = 100 * time.Millisecond, 100
	c := &r.keyCount
	c.mu.Lock()
	if c.counting == nil && time.Now().After(c.expires) {
		c.counting = make(chan struct{})
		go func(began time.Time) {
			keys := 0
			err := r.walkKeys(context.Background(), func(page []*mvccpb.KeyValue) error { keys += len(page); return nil })
			c.mu.Lock()
			defer c.mu.Unlock()
			if err == nil {
				c.keys, c.expires = keys, time.Now().Add(min(restFactor*time.Since(began), time.Minute))
			}
			close(c.counting)
			c.counting = nil
		}(time.Now())
	}
	if counting := c.counting; counting != nil {
		c.mu.Unlock()
		select {
		case <-counting:
		case <-time.After(timeout):
		}
		c.mu.Lock()
	}
	defer c.mu.Unlock()
	return c.keys
}
