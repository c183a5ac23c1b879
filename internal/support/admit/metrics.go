package admit

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	waiting = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "coppice_admission_waiting",
		Help: "Requests that wait for a permit, by kind of queue.",
	}, []string{"queue"})
	refused = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_admission_refused_total",
		Help: "Requests that were refused a permit, by kind of queue.",
	}, []string{"queue"})
	busySeconds = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_admission_cores_busy_seconds_total",
		Help: "Time in which clients waited at the gate for this node's cores, and background work gave way.",
	})
	paced = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_admission_paced_total",
		Help: "Answers that were held back to slow clients that retry in a loop.",
	})
)

type queueMetrics struct {
	waiting prometheus.Gauge
	refused prometheus.Counter
}

func metricsFor(queue string) queueMetrics {
	return queueMetrics{waiting.WithLabelValues(queue), refused.WithLabelValues(queue)}
}
