package gateway

import (
	"net/http"
	"strconv"
	"sync"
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

type outcome struct {
	op     string
	status int
}

// observers has a function for each outcome that has occurred, since to find a series by its labels is slow.
var observers sync.Map

func observe(op string, status int, took time.Duration) {
	observer, known := observers.Load(outcome{op, status})
	if !known {
		observer, _ = observers.LoadOrStore(outcome{op, status}, newObserver(op, status))
	}
	observer.(func(time.Duration))(took)
}

func newObserver(op string, status int) func(took time.Duration) {
	count := requests.WithLabelValues(op, strconv.Itoa(status))
	if status >= http.StatusMultipleChoices {
		return func(time.Duration) { count.Inc() }
	}
	seconds := requestSeconds.WithLabelValues(op)
	return func(took time.Duration) {
		count.Inc()
		seconds.Observe(took.Seconds())
	}
}
