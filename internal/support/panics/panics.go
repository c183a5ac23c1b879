// Package panics makes a bug fail the one request that met it, loudly, and not the whole node.
//
// Code that works for a request starts its goroutines with this package (start.go), and test/layers checks that. Only one that
// must hand the panic to a waiter uses Catch or Guard itself. The stores' own loops have no guard: if one of them panics its
// state is in doubt, and a restart is the safe way on.
package panics

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// ErrPanic is wrapped by the error that stands for a panic. The work may have been done in part or in full.
var ErrPanic = errors.New("panic")

var caught = promauto.NewCounter(prometheus.CounterOpts{
	Name: "coppice_panics_total",
	Help: "Panics that failed a request. Each is a bug, and the log has its stack.",
})

// Catch must be deferred directly. It ends a panic, logs it with its stack, and stores it in *err
// unless err is nil.
func Catch(err *error) {
	cause := recover()
	if cause == nil {
		return
	}
	caught.Inc()
	slog.Error("a request met a bug; please report it", "panic", cause, "stack", string(debug.Stack()))
	if err != nil {
		*err = fmt.Errorf("%w: %v", ErrPanic, cause)
	}
}

// Guard returns what work returns, or an error that wraps ErrPanic.
func Guard(work func() error) (err error) {
	defer Catch(&err)
	return work()
}
