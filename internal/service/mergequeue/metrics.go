package mergequeue

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"coppice.dev/coppice/internal/repo/checks"
)

var (
	landingSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "coppice_land_seconds",
		Help:    "Time to land a change, by outcome: landed, failed, unknown, or the reason for a refusal.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 16),
	}, []string{"outcome"})
	queued = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "coppice_land_queue_changes",
		Help: "Changes in the merge queues of this node.",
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

func observe(start time.Time, err error) {
	landingSeconds.WithLabelValues(ending(err)).Observe(time.Since(start).Seconds())
}
