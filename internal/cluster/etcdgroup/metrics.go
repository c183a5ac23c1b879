package etcdgroup

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	starts = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_group_starts_total",
		Help: "Times that one of this node's members has started or rejoined.",
	})
	notServing = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "coppice_group_members_not_serving",
		Help: "This node's members that are waiting to rejoin, or catching up.",
	})
	damaged = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_group_damaged_total",
		Help: "Times that one of this node's members found its data damaged.",
	})
	suspicions = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_group_silent_leaders_total",
		Help: "Times that one of this node's members has found its leader silent, and called for an election.",
	})
	slowLeaders = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_group_slow_leaders_total",
		Help: "Times that one of this node's members has agreed that its leader is slow, and called for an election.",
	})
	reliefs = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_group_full_leaders_total",
		Help: "Times that one of this node's members has handed over the lead, because its machine was much fuller than its peers.",
	})
	overdueAppends = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_group_overdue_appends_total",
		Help: "Times that one of this node's leaders has sent a spare follower its entries early, since the others were slow.",
	})
	leaderChanges = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_group_leader_changes_total",
		Help: "New leaders seen by this node's members.",
	})
)
