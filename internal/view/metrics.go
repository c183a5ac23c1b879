package view

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	viewWritesByFate = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_view_writes_total",
		Help: "Changes to views: sent at once, skipped as needless, or deferred because many clients share one user name.",
	}, []string{"fate"})
	viewWrites = struct{ sent, skipped, deferred prometheus.Counter }{
		viewWritesByFate.WithLabelValues("sent"),
		viewWritesByFate.WithLabelValues("skipped"),
		viewWritesByFate.WithLabelValues("deferred"),
	}
	leftOut = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_view_refs_left_out_total",
		Help: "Refs that a bounded listing left out because their shard was slow.",
	})
	completeListings = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_view_complete_listings_total",
		Help: "Prefixes that were listed in full, from every shard, because a client asked for that.",
	})
)
