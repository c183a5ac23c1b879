package api

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
)

const metricPrefix = "coppice_"

var metricsPage = promhttp.HandlerFor(prometheus.GathererFunc(gather), promhttp.HandlerOpts{})

// gather puts every metric under our prefix. Those of the embedded etcd would otherwise set off the alerts of any real etcd
// that the same Prometheus watches. Go's keep their usual names as well, for stock dashboards.
func gather() ([]*dto.MetricFamily, error) {
	families, err := prometheus.DefaultGatherer.Gather()
	for _, family := range families {
		name := family.GetName()
		if strings.HasPrefix(name, "go_") || strings.HasPrefix(name, "process_") {
			families = append(families, &dto.MetricFamily{Name: &name, Help: family.Help, Type: family.Type, Metric: family.Metric})
		}
		if !strings.HasPrefix(name, metricPrefix) {
			family.Name = new(metricPrefix + name)
		}
	}
	return families, err
}
