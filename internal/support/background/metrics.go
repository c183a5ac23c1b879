package background

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var _ = promauto.NewGaugeFunc(prometheus.GaugeOpts{
	Name: "coppice_background_failing",
	Help: "Background tasks that keep failing on this node. `coppice status` names them.",
}, func() float64 { return float64(len(Failing())) })
