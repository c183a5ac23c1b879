package encoded

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var hits = promauto.NewCounter(prometheus.CounterOpts{
	Name: "coppice_fetch_checkout_hits_total",
	Help: "Entries that did not have to be encoded again, since the gateway's disk had them.",
})
