package shards

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
)

// Stats describes a shard, as one member that has a quorum sees it.
type Stats struct {
	Leader cluster.NodeID `json:"leader"`
	// Slots is the number that it owns, and Arriving the number on their way to it.
	Slots    int `json:"slots"`
	Arriving int `json:"arriving"`
	// Keys counts records, markers and holds. In a large shard the count may be a minute old.
	Keys     int   `json:"keys"`
	Revision int64 `json:"revision"`
	// UsedBytes is the part of the database in use, history included.
	UsedBytes  int64 `json:"used_bytes"`
	FileBytes  int64 `json:"file_bytes"`
	QuotaBytes int64 `json:"quota_bytes"`
	// Full shards take no new refs.
	Full bool `json:"full"`
}

func (s *Stats) fields(c *message.Codec) {
	message.Int(c, 1, &s.Leader)
	message.Int(c, 2, &s.Slots)
	message.Int(c, 3, &s.Arriving)
	message.Int(c, 4, &s.Keys)
	message.Int(c, 5, &s.Revision)
	message.Int(c, 6, &s.UsedBytes)
	message.Int(c, 7, &s.FileBytes)
	message.Int(c, 8, &s.QuotaBytes)
	message.Bool(c, 9, &s.Full)
}

// Stats asks a shard about itself.
func (c *Client) Stats(ctx context.Context, id cluster.ShardID) (stats Stats, err error) {
	err = c.shard(id).call(ctx, methodStats, nil, stats.fields)
	return stats, err
}

func (r *replica) serveStats(ctx context.Context, _ []byte, out *response) error {
	backend := r.etcd.Backend()
	stats := Stats{
		Leader: r.member.Leader(), Full: r.full.Load(),
		UsedBytes: backend.SizeInUse(), FileBytes: backend.Size(), QuotaBytes: r.quota(),
	}
	err := r.lookNow(ctx, brief, func(v view) error {
		coming := v.table.with(arriving)
		stats.Slots, stats.Arriving, stats.Revision = v.table.owned.len(), coming.len(), v.rev
		return nil
	})
	if err != nil {
		return err
	}
	stats.Keys = r.countKeys()
	out.setBody(stats.fields)
	return nil
}

// census is the last count of a shard's keys.
type census struct {
	mu       sync.Mutex
	keys     int
	counting chan struct{}
	// expires is later for a count that took longer, so that counting stays a small cost.
	expires time.Time
}

// countKeys returns a fresh count if that is quick, and otherwise the last.
func (r *replica) countKeys() int {
	const timeout, restFactor = 100 * time.Millisecond, 100
	c := &r.census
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
