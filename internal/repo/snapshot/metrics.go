package snapshot

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	objectsSent = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_fetch_checkout_sent_objects_total",
		Help: "Trees and blobs that fetches took from a snapshot of trunk.",
	})
	objectsAdded = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_fetch_checkout_added_objects_total",
		Help: "Trees and blobs that this worker wrote to snapshots of trunk.",
	})
)
