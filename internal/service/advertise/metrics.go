package advertise

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	unread = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_listing_unread_refs_total",
		Help: "Refs that a push was shown without their tips, because their shard was down.",
	})
	refreshes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_listing_refreshes_total",
		Help: "Trips to every shard that brought a listing up to date, each for all the requests that were waiting.",
	})
	scans = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_listing_scans_total",
		Help: "Refreshes that read every listed ref, because the listing was new, far behind, or slots had moved.",
	})
	completeListings = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_listing_complete_total",
		Help: "Prefixes that were listed in full, from every shard, because a client asked for that.",
	})
)
