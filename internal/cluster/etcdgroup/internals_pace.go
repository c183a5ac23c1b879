package etcdgroup

import (
	"time"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// The pace of a compaction.
//
// A compaction passes over the index, and then deletes rows in batches, with a sync for each. At full speed that takes a core
// and the disk from the commits of a full machine. So both parts rest, but only for as long as lets the compaction end within
// compactWithin. Compactions are a minute apart or more, so the rests never let history pile up, at any rate of writes.
//
// This assumes that only the goroutine which compacts reads the store's interval, and that it does so after each batch.
const (
	compactWithin = 30 * time.Second
	// The pass over the index rests after so many rows, which are about a millisecond's work, for the first third of that time.
	rowsBetweenRests = 4096
	// Batches are at most maxRestFactor times as far apart as etcd would have them.
	maxRestFactor = 10
	// A database that has this much in use needs its room back, and gets no rests of ours.
	hurriedBytes = QuotaBytes / 3 * 2
)

// pacer spreads out each compaction of one store.
type pacer struct {
	// interval is the store's wait after a batch, and usual was its first value. stopping is closed when the store stops.
	interval *time.Duration
	usual    time.Duration
	stopping *chan struct{}

	// The compaction under way should end at deadline, and has passed over so many rows.
	deadline time.Time
	rows     int
}

func pacerOf(store mvcc.KV) *pacer {
	interval := &hiddenField[mvcc.StoreConfig](store, "cfg").CompactionSleepInterval
	return &pacer{interval: interval, usual: *interval, stopping: hiddenField[chan struct{}](store, "stopc")}
}

func (p *pacer) begin(usedBytes int64) {
	p.deadline, p.rows = time.Now(), 0
	if usedBytes < hurriedBytes {
		p.deadline = p.deadline.Add(compactWithin)
	}
}

// passed is told of some more rows of the index, while that is not locked.
func (p *pacer) passed(rows int) {
	if p.rows += rows; p.rows < rowsBetweenRests || time.Until(p.deadline) < compactWithin/3*2 {
		return
	}
	p.rows = 0
	select {
	case <-time.After(p.usual):
	case <-*p.stopping:
	}
}

// spread shares the time that is left among the batches that are.
func (p *pacer) spread(batches int) {
	*p.interval = min(max(time.Until(p.deadline)/time.Duration(batches+1), p.usual), maxRestFactor*p.usual)
}
