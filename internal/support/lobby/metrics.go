package lobby

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var evicted = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "coppice_connections_evicted_total",
	Help: "Connections that were closed to make room for others: a stranger's, a credential's idle or busy one, or one heavy with unfinished input.",
}, []string{"kind"})
