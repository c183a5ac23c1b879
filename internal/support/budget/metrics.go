package budget

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	spent = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "coppice_budget_spent_total",
		Help: "Times that a request ran out of budget, by the part that was spent.",
	}, []string{"part"})
	slices = promauto.NewCounter(prometheus.CounterOpts{
		Name: "coppice_budget_slices_total",
		Help: "Slices of work that long requests were given, each of about a millisecond.",
	})
)
