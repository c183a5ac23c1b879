package objectdb

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	overflows = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_line_overflows_total",
		Help: "Compactions that a push had to do itself, because workers were down or behind.",
	})
)
