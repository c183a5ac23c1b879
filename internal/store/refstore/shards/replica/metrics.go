package replica

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

var (
	swapsByVerdict = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_shard_swaps_total", Help: "Swaps that this node's shard members decided, by verdict.",
	}, []string{"verdict"})
	swaps = func() (counters [len(proto.VerdictNames)]prometheus.Counter) {
		for v, name := range proto.VerdictNames {
			counters[v] = swapsByVerdict.WithLabelValues(name)
		}
		return counters
	}()
	waitingWriters = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "coppice_shard_writers", Help: "Key locks that swaps hold or wait for.",
	})
	commitSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "coppice_shard_commit_seconds", Help: "Time from proposing a log entry to having applied it.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 13),
	})
	commitSwaps = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "coppice_shard_commit_swaps", Help: "Swaps that shared one log entry.",
		Buckets: prometheus.ExponentialBuckets(1, 2, 9),
	})
	readBatchKeys = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "coppice_shard_read_keys", Help: "Keys that shared one read of a shard.",
		Buckets: prometheus.ExponentialBuckets(1, 4, 7),
	})
	followedChanges = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_shard_followed_changes_total", Help: "Writes that were read from the log again, to bring listings up to date.",
	})
	tableEntries = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_shard_table_entries_total", Help: "Entries that this node's shard members have taken into their tables.",
	})
	tableLines = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_shard_table_lines_total", Help: "Changed lines that this node's shard members have looked at for new commits.",
	})
	slowBarriers = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_shard_slow_barriers_total", Help: "Calls that waited for a round of Raft's heartbeats.",
	})
	readCacheMisses = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_shard_read_cache_misses_total", Help: "Keys of wide reads that had to be looked up in etcd.",
	})
	slotsMigrated = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_shard_slots_migrated_total", Help: "Slots that this node's shard members took over.",
	})
	migrationPauseSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "coppice_shard_migration_pause_seconds", Help: "Time for which migrating slots were not served.",
		Buckets: prometheus.ExponentialBuckets(0.004, 2, 10),
	})

	shardSlots      = shardGauge("coppice_shard_slots", "Slots that the shard owns.")
	shardLeads      = shardGauge("coppice_shard_leader", "Whether this node leads the shard.")
	shardUsedBytes  = shardGauge("coppice_shard_used_bytes", "Bytes of the member's database that are in use.")
	shardFileBytes  = shardGauge("coppice_shard_file_bytes", "Size of the member's database.")
	shardQuotaBytes = shardGauge("coppice_shard_quota_bytes", "Limit on that size. At 3/4 in use, no ref is created.")
)

func shardGauge(name, help string) *prometheus.GaugeVec {
	return promauto.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, []string{"shard"})
}

func setGauges(r *replica, slots int) {
	label, leads := strconv.Itoa(int(r.id)), 0.0
	used, file := r.etcd.Size()
	if r.leads() {
		leads = 1
	}
	shardSlots.WithLabelValues(label).Set(float64(slots))
	shardLeads.WithLabelValues(label).Set(leads)
	shardUsedBytes.WithLabelValues(label).Set(float64(used))
	shardFileBytes.WithLabelValues(label).Set(float64(file))
	shardQuotaBytes.WithLabelValues(label).Set(etcdgroup.QuotaBytes)
}

func forgetGauges(id cluster.ShardID) {
	for _, gauge := range []*prometheus.GaugeVec{shardSlots, shardLeads, shardUsedBytes, shardFileBytes, shardQuotaBytes} {
		gauge.DeleteLabelValues(strconv.Itoa(int(id)))
	}
}
