package fetch

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	packsSent = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_fetch_packs_total",
		Help: "Packs sent, by whether they were planned as a copy of spans or by a walk, or came ready as a bundle.",
	}, []string{"method"})
	objectsSent = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_fetch_objects_total",
		Help: "Objects sent.",
	})
	bytesCopied = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_fetch_copied_bytes_total",
		Help: "Bytes of stored entries sent as they are.",
	})
	objectsEncoded = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_fetch_encoded_objects_total",
		Help: "Objects encoded again because a client lacked the base of their stored delta.",
	})
	downloadsServed = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_fetch_downloads_total",
		Help: "Requests answered for the packs behind packfile-uris.",
	})
	notOurRefs = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_fetch_not_our_ref_total",
		Help: `Fetches that ended in "not our ref", because the repository does not hold a wanted object.`,
	})
	replans = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_fetch_replans_total",
		Help: "Fetches planned again because compaction had replaced a pack.",
	})
)

func countPack(method string, objects, copiedBytes int64) {
	packsSent.WithLabelValues(method).Inc()
	objectsSent.Add(float64(objects))
	bytesCopied.Add(float64(copiedBytes))
}

// countFailure is given the error that ends a fetch. Searches are no measure of fetches, since one may serve many.
func countFailure(err error) {
	if refusal, refused := errors.AsType[*Refusal](err); refused && refusal.notOurRef {
		notOurRefs.Inc()
	}
}
