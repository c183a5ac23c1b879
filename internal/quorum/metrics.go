package quorum

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	starts = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_quorum_starts_total",
		Help: "Times that one of this node's members has passed the start-up gate.",
	})
	leaderChanges = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_quorum_leader_changes_total",
		Help: "New leaders seen by this node's members.",
	})
)
