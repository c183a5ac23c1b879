package push

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"coppice.dev/coppice/internal/store/refstore"
)

var (
	stageSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "coppice_push_stage_seconds",
		Help:    "Time that pushes spend in each stage.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 18),
	}, []string{"stage"})
	stagePrecheck = stageSeconds.WithLabelValues("precheck")
	stageReceive  = stageSeconds.WithLabelValues("receive")
	stageCheck    = stageSeconds.WithLabelValues("check")
	stageStore    = stageSeconds.WithLabelValues("store")
	stageSwap     = stageSeconds.WithLabelValues("swap")
	stageLeader   = stageSeconds.WithLabelValues("owner")

	builtAway = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_push_built_away_total",
		Help: "Pushes that their shard's leader did not apply, being down, busy or unable to, so that the gateway did.",
	})

	resentObjects = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_push_resent_objects_total",
		Help: "Objects that accepted pushes sent needlessly, because their clients could not tell what was stored.",
	})

	outcomes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_push_refs_total",
		Help: "Refs pushed, by outcome: ok, failed, unknown, or the reason for a refusal.",
	}, []string{"outcome"})
	outcomeOK = outcomes.WithLabelValues("ok")
)

// stopwatch times consecutive stages.
type stopwatch struct{ since time.Time }

func startWatch() stopwatch { return stopwatch{time.Now()} }

func (w *stopwatch) lap(stage prometheus.Observer) {
	now := time.Now()
	stage.Observe(now.Sub(w.since).Seconds())
	w.since = now
}

func countOutcome(err error) {
	switch refusal, refused := errors.AsType[*Refusal](err); {
	case err == nil:
		outcomeOK.Inc()
	case refused:
		outcomes.WithLabelValues(string(refusal.Reason)).Inc()
	case errors.Is(err, refstore.ErrUnknown):
		outcomes.WithLabelValues("unknown").Inc()
	default:
		outcomes.WithLabelValues("failed").Inc()
	}
}
