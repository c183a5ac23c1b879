package rules

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var violations = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "coppice_rule_violations_total",
	Help: "Updates that broke a rule on content, by its name and kind, and by outcome: refused, or only logged.",
}, []string{"rule", "kind", "outcome"})
