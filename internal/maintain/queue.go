package maintain

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/panics"
)

// maxQueuedLines bounds a queue (I7). A line that does not fit is found again by its next push, or
// by a scan.
const maxQueuedLines = 16 << 10

// The work on a line gives way to requests only while the queue is shorter than maxYieldingLines. So on a node
// that is always busy, compactions are late by a second or so, and still keep pace with pushes.
const maxYieldingLines = 16

type lineKey struct {
	repo cluster.RepoID
	line.Name
}

// queue holds lines that wait to be served. A line is in it, or being served, at most once.
type queue struct {
	waiting chan lineKey
	length  prometheus.Gauge

	mu      sync.Mutex
	present map[lineKey]bool
}

func newQueue(name string) *queue {
	return &queue{
		waiting: make(chan lineKey, maxQueuedLines),
		length:  queuedLines.WithLabelValues(name),
		present: map[lineKey]bool{},
	}
}

// add never blocks.
func (q *queue) add(key lineKey) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.present[key] && len(q.present) < maxQueuedLines {
		q.present[key] = true
		q.waiting <- key
		q.length.Inc()
	}
}

func (q *queue) forget(key lineKey) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.present, key)
	q.length.Dec()
}

// serve passes lines to visit, width at a time, until ctx ends. One that needs another visit goes last.
func (q *queue) serve(ctx context.Context, width int, visit func(lineKey) (again bool)) {
	var running sync.WaitGroup
	for range width {
		running.Go(func() {
			for {
				select {
				case key := <-q.waiting:
					if len(q.waiting) < maxYieldingLines {
						admit.Yield(ctx)
					}
					if visitSafely(visit, key) {
						q.waiting <- key
					} else {
						q.forget(key)
					}
				case <-ctx.Done():
					return
				}
			}
		})
	}
	running.Wait()
}

// visitSafely fails one visit if it meets a bug. A client chose the line's objects, and every worker would meet the same.
func visitSafely(visit func(lineKey) bool, key lineKey) (again bool) {
	defer panics.Catch(nil)
	return visit(key)
}
