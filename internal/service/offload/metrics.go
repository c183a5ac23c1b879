package offload

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	share = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "coppice_offload_share",
		Help: "The share of this node's connections whose reads other gateways serve, because it is fuller than they are.",
	})
	coreWaitSeconds = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "coppice_offload_core_wait_seconds",
		Help: "How long work has lately waited for one of this node's cores.",
	})
	requests = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_offload_requests_total",
		Help: "Requests that this node handed to another gateway, by whether that served them or left them to this one.",
	}, []string{"outcome"})
	served, returned = requests.WithLabelValues("served"), requests.WithLabelValues("returned")
)
