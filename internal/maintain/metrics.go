package maintain

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
)

var (
	tasks = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_maintenance_tasks_total",
		Help: "Background tasks that were done, failed, or were overtaken by a push or another worker.",
	}, []string{"task", "outcome"})
	queuedLines = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "coppice_maintenance_queued_lines",
		Help: "Lines that wait to have packs rewritten, by queue.",
	}, []string{"queue"})
	rewrittenBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_maintenance_rewritten_bytes_total",
		Help: "Bytes of packs that were replaced by a rewrite, by queue.",
	}, []string{"queue"})
	reclaimedRecords = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_maintenance_reclaimed_records_total",
		Help: "Pins and directory markers that were removed, by kind.",
	}, []string{"kind"})
	reclaimedBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_maintenance_reclaimed_bytes_total",
		Help: "Bytes of packs that were deleted, counting each once, by how they were found.",
	}, []string{"found"})
	orphans = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_maintenance_orphans_total",
		Help: "Packs that were deleted because nothing named them.",
	})
	found = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "coppice_maintenance_found",
		Help: "What the last scan of a shard found: pins, pins_due, log_tails, packs, " +
			"packs_short of copies, packs_lost, lines_untidy, bucket_pins_due, bytes_to_move.",
	}, []string{"shard", "what"})
	namedBytes = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "coppice_maintenance_named_bytes",
		Help: "Bytes of packs at the last scan of a shard, counting each once, by the kind of record that names them.",
	}, []string{"shard", "kind"})
)

// totals sums the passes of one scan.
type totals struct {
	scanned, packs, shortPacks, lostPacks, untidy int
	bytes                                         [refdb.LFSFile + 1]int64
	lostIn                                        []cluster.RepoID
}

func (t *totals) add(scan *shardScan) {
	t.scanned += scan.scanned()
	t.packs += scan.packs
	t.shortPacks += scan.shortPacks
	t.lostPacks += scan.lostPacks
	t.lostIn = withRepos(t.lostIn, scan.lostIn...)
	t.untidy += scan.untidy.total
	for kind := range t.bytes {
		t.bytes[kind] += scan.bytes[refdb.Kind(kind)]
	}
}

func (s *shardOwner) label() string { return strconv.Itoa(int(s.shard)) }

func (s *shardOwner) gauge(what string, n int) {
	found.WithLabelValues(s.label(), what).Set(float64(n))
}

func (s *shardOwner) publish(t totals) {
	s.gauge("packs", t.packs)
	s.gauge("packs_short", t.shortPacks)
	s.gauge("packs_lost", t.lostPacks)
	s.lost.Store(s.shard, t)
	s.gauge("lines_untidy", t.untidy)
	for _, kind := range [...]refdb.Kind{refdb.Live, refdb.FormerLine, refdb.ReplacedPacks, refdb.Archive, refdb.LFSFile} {
		namedBytes.WithLabelValues(s.label(), kind.String()).Set(float64(t.bytes[kind]))
	}
}

// forgetMetrics leaves the shard to the worker that takes it over, so that sums over nodes hold.
func (s *shardOwner) forgetMetrics() {
	s.lost.Delete(s.shard)
	found.DeletePartialMatch(prometheus.Labels{"shard": s.label()})
	namedBytes.DeletePartialMatch(prometheus.Labels{"shard": s.label()})
}
