package api

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
)

const metricPrefix = "coppice_"

var metricsPage = promhttp.HandlerFor(prometheus.GathererFunc(gather), promhttp.HandlerOpts{})

// gather puts the metrics of Go and of the embedded etcd under our prefix too. Under their own names
// they would set off the alerts of any real etcd that the same Prometheus watches.
func gather() ([]*dto.MetricFamily, error) {
	families, err := prometheus.DefaultGatherer.Gather()
	for _, family := range families {
		if name := family.GetName(); !strings.HasPrefix(name, metricPrefix) {
			family.Name = new(metricPrefix + name)
		}
	}
	return families, err
}
