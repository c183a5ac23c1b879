package mergequeue

import (
	"cmp"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
)

var (
	landingSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "coppice_land_seconds",
		Help:    "Time to land a change, by outcome: landed, queued (to wait for checks), failed, unknown, or the reason for a refusal.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 16),
	}, []string{"outcome"})
	queued = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "coppice_land_queue_changes",
		Help: "Changes in the merge queues that this node runs, those that wait for checks included.",
	})
	swaps = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_land_batches_total",
		Help: "Batches of changes that the merge queues of this node have landed.",
	})
	candidatesMade = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_queue_candidates_total",
		Help: "Candidates that this node has made, for CI to test.",
	})
	checkedSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "coppice_queue_wait_seconds",
		Help:    "Time for which a change waited for checks, by outcome: landed, or the reason why the queue dropped it.",
		Buckets: prometheus.ExponentialBuckets(1, 2, 16),
	}, []string{"outcome"})
)

func observeChecked(c *checks.Change) {
	if !c.Ended.IsZero() {
		checkedSeconds.WithLabelValues(cmp.Or(string(c.Reason), endedLanded)).Observe(c.Ended.Sub(c.Queued).Seconds())
	}
}

func observe(start time.Time, result push.Result) {
	outcome := ending(result.Err)
	if result.Err == nil && result.Queued != "" {
		outcome = "queued"
	}
	landingSeconds.WithLabelValues(outcome).Observe(time.Since(start).Seconds())
}

// backlogs has the length of each checked queue that this node runs, as of its last round, and keeps their sum in queued.
type backlogs struct{ byBranch sync.Map }

// set takes all the changes that have a record in a branch's queue.
func (b *backlogs) set(branch refstore.Key, changes []*checks.Change) {
	waiting := 0
	for _, c := range changes {
		if c.Stage == checks.Waiting {
			waiting++
		}
	}
	if before, ok := b.byBranch.Swap(branch, waiting); ok {
		waiting -= before.(int)
	}
	queued.Add(float64(waiting))
}

func (b *backlogs) forget(branch refstore.Key) {
	if before, ok := b.byBranch.LoadAndDelete(branch); ok {
		queued.Sub(float64(before.(int)))
	}
}
