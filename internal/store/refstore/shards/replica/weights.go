package replica

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// Merges keep the weights about right, so the sets are weighed again only every reweighInterval, or when slots come or go.
	reweighInterval = time.Hour
	weighedPerPage  = 1 << 20 // bytes
)

// weights is about how many bytes each holder's sets take in a shard. Anyone can invent user names, so sets together have a
// bounded room, and a holder may add to its own only while it has less than is free of that. One can so take half of the room,
// a second a quarter, and some is always left for a holder that has little.
type weights struct {
	of    map[string]int64
	total int64
}

func (r *replica) roomForSets() int64 { return r.fullBytes.Load() / 2 }

// allows is true of any holder if w is nil.
func (w *weights) allows(holder string, room int64) bool {
	return w == nil || w.of[holder] < room-w.total || w.of[holder] <= 0
}

func (w *weights) add(holder string, bytes int) {
	if w != nil {
		w.of[holder] += int64(bytes)
		w.total += int64(bytes)
	}
}

// keepWeights keeps them while this member leads, and its database is large enough for some holder to have had its share.
func (r *replica) keepWeights(ctx context.Context) {
	var weighed time.Time
	var slots int
	for wait.For(ctx, upkeepInterval) {
		used, _ := r.etcd.Size()
		table := r.table.Load()
		if table == nil || !r.leads() || used < r.roomForSets()/2 {
			weighed = time.Time{}
			r.setWeights(nil)
		} else if isStale := time.Since(weighed) > reweighInterval || slots != table.Owned.Len(); isStale && r.weigh(ctx) == nil {
			weighed, slots = time.Now(), table.Owned.Len()
		}
	}
}

func (r *replica) setWeights(w *weights) {
	r.rationing.Lock()
	defer r.rationing.Unlock()
	r.weights = w
}

func (r *replica) weigh(ctx context.Context) error {
	w := &weights{of: map[string]int64{}}
	for _, kind := range []refstore.Kind{refstore.KindNames, refstore.KindSpareNames} {
		for left := proto.SpanOfKind(kind); left.Start != nil; {
			done, err := r.takeScanPermit(ctx)
			if err != nil {
				return err
			}
			err = r.withSnapshot(lengthy, 0, func(v snapshot) (err error) { left.Start, err = v.weighPage(left, w); return err })
			if done(); err != nil {
				return err
			}
		}
	}
	r.setWeights(w)
	return nil
}

// weighPage adds the first few sets of a span, and returns the key of the next, if there is one.
func (v snapshot) weighPage(span proto.Span, w *weights) (next []byte, _ error) {
	bytes := 0
	for kv, err := range v.walk(span, true) {
		if err != nil || bytes >= weighedPerPage {
			return kv.Key, err
		}
		key, _ := proto.DecodeKey(kv.Key)
		_, value, err := proto.DecodeValue(kv.Key, kv.Value, kv.ModRevision)
		if err != nil {
			return nil, err
		}
		holder, weight := refstore.Weigh(key, value)
		if bytes += weight; v.table.Slots[key.Slot()].State == proto.Owned {
			w.add(holder, weight)
		}
	}
	return nil, nil
}
