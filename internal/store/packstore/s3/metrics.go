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
	badWrites = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_bucket_bad_writes_total",
		Help: "Uploads that the bucket acknowledged, and that were missing or changed when they were read back.",
	})
	unusable = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "coppice_bucket_unusable",
		Help: "1 while this node will not write to the bucket or delete from it. coppice status says why.",
	})
)
