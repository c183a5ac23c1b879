package objectdb

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	overflows = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_line_overflows_total",
		Help: "Compactions that a push had to do itself, because workers were down or behind.",
	})
	reindexings = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_index_refills_total",
		Help: "Times that this node has had every line indexed again, because a partition of the index was new or lost.",
	})
)
