package advertise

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
		Help: "Refs that a push's advertisement left out because their shard was slow.",
	})
	refreshes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_view_listing_refreshes_total",
		Help: "Trips to every shard that brought a listing up to date, each for all the requests that were waiting.",
	})
	scans = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_view_listing_scans_total",
		Help: "Refreshes that read every listed ref, because the listing was new, far behind, or slots had moved.",
	})
	crowdsUnlisted = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_view_crowds_unlisted_total",
		Help: "Prefixes that this node unlisted, because their refs took a listing past its limit.",
	})
	completeListings = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_view_complete_listings_total",
		Help: "Prefixes that were listed in full, from every shard, because a client asked for that.",
	})
)
