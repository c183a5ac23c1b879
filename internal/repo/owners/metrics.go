package owners

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var settled = promauto.NewCounter(prometheus.CounterOpts{
	Name: "coppice_rows_settled_total",
	Help: "Notices that a worker has turned into rows. Each has one at each of its owner's two homes.",
})

var reads = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "coppice_listing_own_total",
	Help: "Listings of a caller's own refs, by whether its rows sufficed or every shard's tables were asked.",
}, []string{"from"})
