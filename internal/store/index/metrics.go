package index

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	missedPuts = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_hint_missed_puts_total",
		Help: "Calls with hints that a node did not confirm.",
	})
	fetchedSets = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_hint_fetched_sets_total",
		Help: "Sets of hints that this node lacked, and fetched from another.",
	})
)
