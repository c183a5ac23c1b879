package push

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/trace"
)

var (
	stageSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "coppice_push_stage_seconds",
		Help:    "Time that pushes spend in each stage.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 18),
	}, []string{"stage"})
	stagePrecheck = newStage("precheck")
	stageReceive  = newStage("receive")
	stageCheck    = newStage("check")
	stageStore    = newStage("store")
	stageSwap     = newStage("swap")
	stageLeader   = newStage("owner")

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

type stage struct {
	name    string
	seconds prometheus.Observer
}

func newStage(name string) stage { return stage{name, stageSeconds.WithLabelValues(name)} }

// stopwatch times consecutive stages.
type stopwatch struct {
	since time.Time
	trace *trace.Trace
}

func startWatch(ctx context.Context) stopwatch { return stopwatch{time.Now(), trace.Of(ctx)} }

func (w *stopwatch) lap(s stage) {
	now := time.Now()
	s.seconds.Observe(now.Sub(w.since).Seconds())
	w.trace.Stage(s.name, w.since)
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
