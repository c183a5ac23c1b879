package s3

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	requests = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_bucket_requests_total",
		Help: "Requests to the bucket, not counting retries.",
	}, []string{"operation"})
	failures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_bucket_failures_total",
		Help: "Requests to the bucket that failed at every attempt.",
	})
)
