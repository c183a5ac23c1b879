package catalog

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	lastContact = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "coppice_catalog_last_contact_timestamp_seconds",
		Help: "When this node last heard from the catalog group's leader, as it does every few seconds.",
	})
	deadNodes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "coppice_catalog_dead_nodes",
		Help: "Nodes that have been silent for so long that they are being replaced.",
	})
	pendingSlots = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "coppice_catalog_unchecked_slots",
		Help: "Slots whose packs have not been shown to have enough copies since the nodes last changed.",
	})
	cutOff = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "coppice_catalog_cut_off",
		Help: "1 if this node is cut off from the shards, the pack nodes or the catalog, or its peers cannot call it.",
	})
	questions = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_catalog_questions_total",
		Help: "Requests for changes that this node took while it led the catalog group.",
	})
)
