package report

import (
	"encoding/json"
	"fmt"
	"time"
)

// Series is the outcome of one kind of operation.
type Series struct {
	Micros Histogram `json:"microseconds"` // the wait for each success, from when it was due
	Misses int64     `json:"misses"`       // the operations that failed, or got a wrong answer
}

func (s *Series) add(wait time.Duration, err error) {
	if err != nil {
		s.Misses++
		return
	}
	s.Micros.Add(wait.Microseconds())
}

func (s *Series) merge(other *Series) {
	s.Micros.merge(other.Micros)
	s.Misses += other.Misses
}

// Quantile returns the wait that the fraction q of operations beat. A miss is an endless wait, so
// the answer is nil if too many missed.
func (s *Series) Quantile(q float64) *Millis {
	n := rank(q, s.Micros.Count+s.Misses)
	if n > s.Micros.Count {
		return nil
	}
	return new(Millis(s.Micros.ranked(n)) / 1000)
}

// MarshalJSON adds the usual percentiles, so that a script need not read the buckets.
func (s *Series) MarshalJSON() ([]byte, error) {
	type plain Series
	return json.Marshal(struct {
		P50  *Millis `json:"p50_ms"`
		P90  *Millis `json:"p90_ms"`
		P99  *Millis `json:"p99_ms"`
		P999 *Millis `json:"p999_ms"`
		*plain
	}{s.Quantile(0.5), s.Quantile(0.9), s.Quantile(0.99), s.Quantile(0.999), (*plain)(s)})
}

// Millis is a wait in milliseconds.
type Millis float64

func (m *Millis) String() string {
	if m == nil {
		return "miss"
	}
	return fmt.Sprintf("%.1f", float64(*m))
}
