// Package report adds up what a benchmark saw. Errors count as misses in every percentile, and the
// results of generators that ran side by side can be merged.
package report

import (
	"encoding/json"
	"slices"
)

// Names that the totals are worked out from. A series "a/b" is also counted in "a".
const (
	Push  = "push"
	Fetch = "fetch"
)

// Result is all that one run measured, after its warm-up.
type Result struct {
	Seconds float64 `json:"seconds"`
	// Series holds the operations that fell due in the measured time, however late they ended.
	Series map[string]*Series `json:"series"`
	// Nodes holds the same pushes by the address that they went to.
	Nodes map[string]*Series `json:"nodes"`
	// Done counts the operations that succeeded within the measured time.
	Done map[string]int64 `json:"done"`
	// Sizes holds byte counts and other tallies.
	Sizes map[string]*Histogram `json:"sizes"`
	// Errors counts every error by its message, those of the warm-up and the final check included.
	Errors map[string]int64 `json:"errors"`
	// Wrong counts the errors that broke a promise. It must be zero.
	Wrong int64 `json:"wrong"`
	// OwnRefs is counted apart from those, over the whole run, and only on an ordinary day.
	OwnRefs OwnRefs `json:"own_refs"`

	Timeline  []Interval `json:"timeline"`
	Server    Usage      `json:"server"`
	Generator Usage      `json:"generator"`
}

// OwnRefs says how well listings and advertisements showed their callers the branches that those own.
type OwnRefs struct {
	Listings int64 `json:"listings"`
	// Incomplete listings left some out. Missing is the sum of those.
	Incomplete int64 `json:"incomplete"`
	Missing    int64 `json:"missing"`
}

func (o *OwnRefs) merge(other OwnRefs) {
	o.Listings += other.Listings
	o.Incomplete += other.Incomplete
	o.Missing += other.Missing
}

// Interval is one line of progress. It counts operations as they end.
type Interval struct {
	Unix    int64  `json:"unix"`
	Pushes  int64  `json:"pushes"`
	Fetches int64  `json:"fetches"`
	Misses  int64  `json:"misses"`
	P99     Millis `json:"push_p99_ms"` // of the pushes that succeeded
	Max     Millis `json:"push_max_ms"`
	Memory  int64  `json:"server_rss_bytes,omitempty"`
	Disk    int64  `json:"server_disk_bytes,omitempty"`
}

// Usage is what some processes consumed, with the children that they waited for.
type Usage struct {
	CPUSeconds    float64 `json:"cpu_seconds"`
	PeakMemory    int64   `json:"peak_rss_bytes"`
	LargestMemory int64   `json:"largest_rss_bytes"` // of one process
	Disk          int64   `json:"disk_bytes"`
	DiskGrowth    int64   `json:"disk_growth_bytes"`
}

// NewResult returns an empty result.
func NewResult() *Result {
	return &Result{
		Series: map[string]*Series{}, Nodes: map[string]*Series{}, Sizes: map[string]*Histogram{},
		Done: map[string]int64{}, Errors: map[string]int64{},
	}
}

// PerSecond is the rate at which operations of one series succeeded.
func (r *Result) PerSecond(name string) float64 { return float64(r.Done[name]) / r.Seconds }

// PerPush divides all the CPU of some processes, whatever they spent it on, by the pushes done.
func (r *Result) PerPush(u Usage) Millis {
	return Millis(1000*u.CPUSeconds) / Millis(max(1, r.Done[Push]))
}

// MarshalJSON adds the headline figures.
func (r *Result) MarshalJSON() ([]byte, error) {
	type plain Result
	return json.Marshal(struct {
		Pushes  float64 `json:"pushes_per_second"`
		Fetches float64 `json:"fetches_per_second"`
		CPU     Millis  `json:"server_cpu_ms_per_push"`
		*plain
	}{r.PerSecond(Push), r.PerSecond(Fetch), r.PerPush(r.Server), (*plain)(r)})
}

// Merge adds the result of a generator that ran at the same time. Usage is summed, so each server
// process must be watched by one generator only. The timeline keeps the worst percentile.
func (r *Result) Merge(other *Result) {
	r.Seconds, r.Wrong = max(r.Seconds, other.Seconds), r.Wrong+other.Wrong
	for name, s := range other.Series {
		entry(r.Series, name).merge(s)
	}
	for name, s := range other.Nodes {
		entry(r.Nodes, name).merge(s)
	}
	for name, h := range other.Sizes {
		entry(r.Sizes, name).merge(*h)
	}
	for name, count := range other.Done {
		r.Done[name] += count
	}
	for message, count := range other.Errors {
		r.Errors[message] += count
	}
	for _, in := range other.Timeline {
		i, found := slices.BinarySearchFunc(r.Timeline, in.Unix, func(a Interval, unix int64) int {
			return int(a.Unix - unix)
		})
		if !found {
			r.Timeline = slices.Insert(r.Timeline, i, Interval{Unix: in.Unix})
		}
		r.Timeline[i].merge(in)
	}
	r.OwnRefs.merge(other.OwnRefs)
	r.Server.merge(other.Server)
	r.Generator.merge(other.Generator)
}

func (in *Interval) merge(other Interval) {
	in.Pushes += other.Pushes
	in.Fetches += other.Fetches
	in.Misses += other.Misses
	in.Memory += other.Memory
	in.Disk += other.Disk
	in.P99, in.Max = max(in.P99, other.P99), max(in.Max, other.Max)
}

func (u *Usage) merge(other Usage) {
	u.CPUSeconds += other.CPUSeconds
	u.PeakMemory += other.PeakMemory
	u.LargestMemory = max(u.LargestMemory, other.LargestMemory)
	u.Disk += other.Disk
	u.DiskGrowth += other.DiskGrowth
}

// entry returns the value under a key, making it if need be.
func entry[V any](m map[string]*V, key string) *V {
	if m[key] == nil {
		m[key] = new(V)
	}
	return m[key]
}
