package activity

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

const (
	// A node measures at most once per minInterval, and stops counting refs after maxInterval unasked.
	minInterval = 500 * time.Millisecond
	maxInterval = 10 * time.Second
	// maxCountedRefs bounds the refs counted in one interval. A hot one is among the first to come.
	maxCountedRefs = 4096
)

// sample is a Report in a form that adds up.
type sample struct {
	Report
	// Waits counts pushes by the bound, in seconds, of their bucket in the histogram.
	Waits map[string]float64
}

// add adds another sample, times a factor.
func (s *sample) add(other sample, factor float64) {
	s.Pushes += other.Pushes * factor
	s.Refused += other.Refused * factor
	s.Fetches += other.Fetches * factor
	s.Landings += other.Landings * factor
	s.Queued += other.Queued * factor
	for bound, n := range other.Waits {
		s.Waits[bound] += n * factor
	}
	for _, r := range other.HotRefs {
		s.HotRefs = append(s.HotRefs, HotRef{r.Repo, r.Ref, r.Attempts * factor, r.Moves * factor})
	}
}

// quantile estimates a wait in milliseconds, as Prometheus would.
func (s *sample) quantile(q float64) float64 {
	var buckets [][2]float64
	for text, count := range s.Waits {
		bound, _ := strconv.ParseFloat(text, 64)
		buckets = append(buckets, [2]float64{bound, count})
	}
	slices.SortFunc(buckets, func(a, b [2]float64) int { return slices.Compare(a[:], b[:]) })
	var below [2]float64
	for _, b := range buckets {
		if rank := q * buckets[len(buckets)-1][1]; b[1] >= rank && b[1] > below[1] {
			return 1000 * (below[0] + (b[0]-below[0])*(rank-below[1])/(b[1]-below[1]))
		}
		below = b
	}
	return 0
}

// meter turns this node's running totals into rates.
type meter struct {
	watched atomic.Bool

	mu       sync.Mutex
	measured time.Time
	totals   sample
	rates    sample
	refs     map[[2]string]HotRef
}

// Note counts an attempt to move a ref, if anyone is watching.
func (m *Monitor) Note(repo, ref string, moved bool) {
	if m.meter.watched.Load() {
		m.meter.note(repo, ref, moved)
	}
}

func (m *meter) note(repo, ref string, moved bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.measured) > maxInterval {
		m.watched.Store(false)
	}
	if r, counted := m.refs[[2]string{repo, ref}]; counted || len(m.refs) < maxCountedRefs {
		r.Repo, r.Ref, r.Attempts = repo, ref, r.Attempts+1
		if moved {
			r.Moves++
		}
		m.refs[[2]string{repo, ref}] = r
	}
}

func (m *meter) sample() (sample, error) {
	families, err := prometheus.DefaultGatherer.Gather()
	if err != nil {
		return sample{}, err
	}
	totals, queued := read(families)

	m.mu.Lock()
	defer m.mu.Unlock()
	if elapsed := time.Since(m.measured); elapsed >= minInterval {
		m.rates = sample{Waits: map[string]float64{}}
		if elapsed <= maxInterval {
			counted := sample{}
			for _, r := range m.refs {
				counted.HotRefs = append(counted.HotRefs, r)
			}
			counted.HotRefs = hottest(counted.HotRefs, 4*hotRefCount)
			m.rates.add(counted, 1/elapsed.Seconds())
			m.rates.add(totals, 1/elapsed.Seconds())
			m.rates.add(m.totals, -1/elapsed.Seconds())
		}
		m.measured, m.totals, m.refs = time.Now(), totals, map[[2]string]HotRef{}
		m.watched.Store(true)
	}
	m.rates.Queued = queued
	return m.rates, nil
}

// read picks the running totals out of the node's metrics, and the length of its merge queues.
func read(families []*dto.MetricFamily) (totals sample, queued float64) {
	totals.Waits = map[string]float64{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			name := family.GetName()
			for _, label := range metric.GetLabel() {
				name += " " + label.GetValue()
			}
			switch count := float64(metric.GetHistogram().GetSampleCount()); {
			case name == "coppice_gateway_request_seconds push":
				totals.Pushes = count
				for _, b := range metric.GetHistogram().GetBucket() {
					totals.Waits[strconv.FormatFloat(b.GetUpperBound(), 'g', -1, 64)] = float64(b.GetCumulativeCount())
				}
			case name == "coppice_gateway_request_seconds fetch":
				totals.Fetches = count
			case name == "coppice_land_seconds landed", name == "coppice_queue_wait_seconds landed":
				totals.Landings += count
			case name == "coppice_land_queue_changes":
				queued = metric.GetGauge().GetValue()
			case family.GetName() == "coppice_push_refs_total" && name != "coppice_push_refs_total ok":
				totals.Refused += metric.GetCounter().GetValue()
			}
		}
	}
	return totals, queued
}
