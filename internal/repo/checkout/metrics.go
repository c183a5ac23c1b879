package checkout

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	hits = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_fetch_checkout_hits_total",
		Help: "Single entries found in the cache of checkouts.",
	})
	objectsSent = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_fetch_checkout_sent_objects_total",
		Help: "Objects sent as part of a checkout.",
	})
	objectsAdded = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_fetch_checkout_added_objects_total",
		Help: "Objects of checkouts that the cache lacked, and that were read from packs.",
	})
)
