package report

import (
	"maps"
	"math"
	"slices"
)

// bucketRatio is the width of a bucket, and so the most by which a quantile is overstated.
const bucketRatio = 1.01

// Histogram counts positive values. Unlike percentiles, histograms from several machines add up.
type Histogram struct {
	Count   int64         `json:"count"`
	Sum     int64         `json:"sum"`
	Max     int64         `json:"max"`
	Buckets map[int]int64 `json:"buckets,omitempty"` // bucket i ends at 1.01 to the power i
}

// Add counts one value.
func (h *Histogram) Add(value int64) {
	if h.Buckets == nil {
		h.Buckets = map[int]int64{}
	}
	h.Buckets[int(math.Ceil(math.Log(float64(max(value, 1)))/math.Log(bucketRatio)))]++
	h.Count, h.Sum, h.Max = h.Count+1, h.Sum+value, max(h.Max, value)
}

func (h *Histogram) merge(other Histogram) {
	if h.Buckets == nil {
		h.Buckets = map[int]int64{}
	}
	for bucket, count := range other.Buckets {
		h.Buckets[bucket] += count
	}
	h.Count, h.Sum, h.Max = h.Count+other.Count, h.Sum+other.Sum, max(h.Max, other.Max)
}

// Quantile returns the value below which the fraction q of the values lie.
func (h *Histogram) Quantile(q float64) int64 { return h.ranked(rank(q, h.Count)) }

// ranked returns the nth smallest value, counting from 1.
func (h *Histogram) ranked(n int64) int64 {
	for _, bucket := range slices.Sorted(maps.Keys(h.Buckets)) {
		n -= h.Buckets[bucket]
		if n <= 0 {
			return min(h.Max, int64(math.Pow(bucketRatio, float64(bucket))))
		}
	}
	return h.Max
}

func rank(q float64, count int64) int64 { return int64(math.Ceil(q * float64(count))) }
