package nodes

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	commitSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name:    "coppice_pack_commit_seconds",
		Help:    "Time from the last byte of a pack to its being on a write quorum.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
	})
	missedCopies = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_pack_missed_copies_total",
		Help: "Copies of new packs that a node did not confirm.",
	})
	fallbacks = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_pack_fallbacks_total",
		Help: "Copies of new packs sent to a further node, because one failed or was slow.",
	})
	readFailovers = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_pack_read_failovers_total",
		Help: "Reads that one copy of a pack could not answer.",
	})
	damagedCopies = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_pack_damaged_copies_total",
		Help: "Copies on this node that were found damaged.",
	})
	movedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_pack_moved_bytes_total",
		Help: "Bytes of small packs that this node wrote again, to free the segments that they were in.",
	})
	storedPacks = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "coppice_pack_stored_copies",
		Help: "Copies of packs on this node.",
	})
	storedBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "coppice_pack_stored_bytes",
		Help: "Bytes in the copies of packs on this node.",
	})
	freeBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "coppice_pack_disk_free_bytes",
		Help: "Free space on the disk that holds this node's packs.",
	})
	diskFull = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "coppice_pack_disk_full",
		Help: "1 while this node's disk is too full to take large packs.",
	})
)
