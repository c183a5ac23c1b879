package activity

import (
	"cmp"
	"maps"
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
	// maxCountedKeys bounds the refs, and the credentials, counted in one interval. A hot one is among the first to come.
	maxCountedKeys = 4096
)

// sample is a Report in a form that adds up.
type sample struct {
	Report
	// Waits counts pushes by the bound, in seconds, of their bucket in the histogram.
	Waits map[string]float64
	// Credentials has the slowest and the heaviest.
	Credentials []Credential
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
	for _, c := range other.Credentials {
		c.Requests, c.WorkBytes = c.Requests*factor, c.WorkBytes*factor
		s.Credentials = append(s.Credentials, c)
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

	mu          sync.Mutex
	measured    time.Time
	totals      sample
	rates       sample
	refs        map[[2]string]HotRef
	credentials map[string]Credential
}

// Watched reports whether anyone has lately asked. Only then may a Monitor be told of anything. No one watches the nil Monitor.
func (m *Monitor) Watched() bool { return m != nil && m.meter.watched.Load() }

// Note counts an attempt to move a ref.
func (m *Monitor) Note(repo, ref string, moved bool) { m.meter.note(repo, ref, moved) }

func (m *meter) expire() {
	if time.Since(m.measured) > maxInterval {
		m.watched.Store(false)
	}
}

func (m *meter) note(repo, ref string, moved bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.expire()
	if r, counted := m.refs[[2]string{repo, ref}]; counted || len(m.refs) < maxCountedKeys {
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
			all := slices.Collect(maps.Values(m.credentials))
			counted.Credentials = slices.Concat(first(all, 4*hotRefCount, byWeight), first(all, hotRefCount, bySlowness))
			slices.SortFunc(counted.Credentials, func(a, b Credential) int { return cmp.Compare(a.ID, b.ID) })
			counted.Credentials = slices.Compact(counted.Credentials)
			m.rates.add(counted, 1/elapsed.Seconds())
			m.rates.add(totals, 1/elapsed.Seconds())
			m.rates.add(m.totals, -1/elapsed.Seconds())
		}
		m.measured, m.totals, m.refs = time.Now(), totals, map[[2]string]HotRef{}
		m.credentials = map[string]Credential{}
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
