package admit

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	waiting = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "coppice_admission_waiting",
		Help: "Requests that wait for their turn, by kind of lane.",
	}, []string{"lane"})
	refused = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_admission_refused_total",
		Help: "Requests whose turn did not come, by kind of lane.",
	}, []string{"lane"})
	busySeconds = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_admission_cores_busy_seconds_total",
		Help: "Time in which work queued for this node's cores, so that fewer requests were let in and background work gave way.",
	})
	paced = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_admission_paced_total",
		Help: "Answers that were held back to slow a crowd of retrying clients.",
	})
)

type laneMetrics struct {
	waiting prometheus.Gauge
	refused prometheus.Counter
}

func metricsFor(lane string) laneMetrics {
	return laneMetrics{waiting.WithLabelValues(lane), refused.WithLabelValues(lane)}
}
