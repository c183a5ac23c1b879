package reflog

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var dropped = promauto.NewCounter(prometheus.CounterOpts{
	Name: "coppice_reflog_dropped_total",
	Help: "Entries of refs' logs that were given up, because the archive was out of reach for too many moves.",
})
