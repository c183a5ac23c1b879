package conn

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	unconfirmedReads = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_shard_unconfirmed_reads_total", Help: "Reads that were sent again, because no follower gave its term in time.",
	})
	searches = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_shard_searches_total", Help: "Searches for a member that can answer, by what they found.",
	}, []string{"found"})
)
