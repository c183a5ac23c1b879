package maintain

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"coppice.dev/coppice/internal/repo/refdb"
)

var (
	tasks = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_maintenance_tasks_total",
		Help: "Background tasks that were done, failed, or were overtaken by a push or another worker.",
	}, []string{"task", "outcome"})
	queuedLines = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "coppice_maintenance_queued_lines",
		Help: "Lines that wait to have packs rewritten, by lane.",
	}, []string{"lane"})
	rewrittenBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_maintenance_rewritten_bytes_total",
		Help: "Bytes of packs that were replaced by a rewrite, by lane.",
	}, []string{"lane"})
	reclaimedRecords = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_maintenance_reclaimed_records_total",
		Help: "Holds and markers that were removed, by kind.",
	}, []string{"kind"})
	reclaimedBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_maintenance_reclaimed_bytes_total",
		Help: "Bytes of packs that were deleted, counting each once, by how they were found.",
	}, []string{"found"})
	orphans = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_maintenance_orphans_total",
		Help: "Packs that were deleted because nothing named them.",
	})
	rebuiltHints = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_maintenance_rebuilt_hints_total",
		Help: "Lines whose hints were found missing and written again.",
	})
	found = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "coppice_maintenance_found",
		Help: "What the last scan of a shard found: holds, holds_due, trails, packs, packs_short of copies, " +
			"packs_lost, lines_untidy, bucket_holds_due.",
	}, []string{"shard", "what"})
	namedBytes = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "coppice_maintenance_named_bytes",
		Help: "Bytes of packs at the last survey of a shard, counting each once, by the kind of record that names them.",
	}, []string{"shard", "kind"})
)

// totals sums the passes of one survey.
type totals struct {
	scanned, packs, shortPacks, lostPacks, untidy int
	bytes                                         [refdb.Archive + 1]int64
	// behind means that it got on well, yet had to leave some work.
	behind bool
}

func (t *totals) add(c *census) {
	t.scanned += c.scanned()
	t.packs += c.packs
	t.shortPacks += c.shortPacks
	t.lostPacks += c.lostPacks
	t.untidy += c.untidy.total
	for kind := range t.bytes {
		t.bytes[kind] += c.bytes[refdb.Kind(kind)]
	}
}

func (s *steward) label() string { return strconv.Itoa(int(s.shard)) }

func (s *steward) gauge(what string, n int) { found.WithLabelValues(s.label(), what).Set(float64(n)) }

func (s *steward) publish(t totals) {
	s.gauge("packs", t.packs)
	s.gauge("packs_short", t.shortPacks)
	s.gauge("packs_lost", t.lostPacks)
	s.lost.Store(s.shard, t.lostPacks)
	s.gauge("lines_untidy", t.untidy)
	for _, kind := range [...]refdb.Kind{refdb.Live, refdb.FormerLine, refdb.ReplacedPacks, refdb.Archive} {
		namedBytes.WithLabelValues(s.label(), kind.String()).Set(float64(t.bytes[kind]))
	}
}

// forgetMetrics leaves the shard to the worker that takes it over, so that sums over nodes hold.
func (s *steward) forgetMetrics() {
	s.lost.Delete(s.shard)
	found.DeletePartialMatch(prometheus.Labels{"shard": s.label()})
	namedBytes.DeletePartialMatch(prometheus.Labels{"shard": s.label()})
}
