package packstore

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	sharedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_pack_shared_bytes_total",
		Help: "Bytes of extents that merges took over from their inputs, and did not copy.",
	})
	cacheBlocks = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_cache_blocks_total",
		Help: "Blocks read through the cache, by where they were found.",
	}, []string{"from"})
	memoryHits = cacheBlocks.WithLabelValues("memory")
	diskHits   = cacheBlocks.WithLabelValues("disk")
	misses     = cacheBlocks.WithLabelValues("store")
)
