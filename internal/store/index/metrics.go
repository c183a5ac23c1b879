package index

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	missedPuts = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_index_missed_puts_total",
		Help: "Calls with index entries that a node did not confirm.",
	})
	fetchedSets = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_index_fetched_sets_total",
		Help: "Sets of the index that this node lacked, and fetched from another.",
	})
	awaitedPuts = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_index_awaited_puts_total",
		Help: "Calls that writers to the index have waited for, other than the indexer.",
	})
)
