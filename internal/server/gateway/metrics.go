package gateway

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	requests = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_gateway_requests_total",
		Help: "Requests, by what they asked and by how they ended, as an HTTP status over any transport.",
	}, []string{"op", "status"})
	requestSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "coppice_gateway_request_seconds",
		Help:    "How long served requests took, the wait for admission included.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 18),
	}, []string{"op"})
)

func observe(op string, status int, took time.Duration) {
	requests.WithLabelValues(op, strconv.Itoa(status)).Inc()
	if status < 300 {
		requestSeconds.WithLabelValues(op).Observe(took.Seconds())
	}
}
