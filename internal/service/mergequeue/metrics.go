package mergequeue

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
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
)

func observe(start time.Time, err error) {
	landingSeconds.WithLabelValues(ending(err)).Observe(time.Since(start).Seconds())
}
