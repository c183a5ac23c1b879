package rpc

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	attemptsForgone = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_rpc_attempts_forgone_total", Help: "Times that a late call was waited for, since the node's second attempts were spent.",
	})
	connections = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "coppice_rpc_connections",
		Help: "Connections that this node has open to others.",
	})
	slowPeers = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "coppice_rpc_slow_peers",
		Help: "Nodes that lag behind this node's other peers, by their disks, load or network, and are asked last.",
	})
	callsServed = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_rpc_calls_total",
		Help: "Calls that this node has served, its own included.",
	}, []string{"method"})
	pings = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_rpc_pings_total",
		Help: "Pings that this node has sent to peers that were silent or slow.",
	})
	failedHandshakes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_rpc_failed_handshakes_total",
		Help: "Connections to this node that did not prove knowledge of the cluster secret.",
	})
	misdirected = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_rpc_misdirected_total",
		Help: "Connections that were dropped because the other end was not the node or the cluster that was meant.",
	})
	busyRefusals = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_rpc_busy_refusals_total",
		Help: "Calls refused because their sender had too much work in flight here.",
	})
)
