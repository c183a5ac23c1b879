package cache

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	lookups = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_shared_cache_lookups_total",
		Help: "Keys that this node has looked up in the cluster's cache, by whether they were there.",
	}, []string{"result"})
	hits, misses = lookups.WithLabelValues("hit"), lookups.WithLabelValues("miss")
)
