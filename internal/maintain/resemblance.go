package maintain

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

const (
	// An object is sketched by 1<<featureBits features. Two objects share each with a chance that
	// is the part of their content that they have in common.
	featureBits   = 3
	maxTableBits  = 23
	maxCandidates = 3
)

// resemblance finds, without knowing their paths, the earlier objects that one is most like. It
// remembers the latest object to have had each feature.
type resemblance struct {
	// latest holds object numbers plus one. Features that collide only make for a poor candidate.
	latest []int32
}

func newResemblance(objects int) *resemblance {
	return &resemblance{make([]int32, 1<<min(bits.Len(uint(objects))+featureBits+2, maxTableBits))}
}

// add remembers an object, and returns those that it resembles, likeliest first.
func (r *resemblance) add(data []byte, number int32) []int32 {
	var votes []int32
	for _, feature := range sketch(data) {
		if feature == math.MaxUint64 {
			continue
		}
		slot := &r.latest[feature>>16%uint64(len(r.latest))]
		if *slot != 0 && *slot != number+1 {
			votes = append(votes, *slot-1)
		}
		*slot = number + 1
	}
	count := func(candidate int32) (n int) {
		for _, vote := range votes {
			if vote == candidate {
				n++
			}
		}
		return n
	}
	candidates := slices.Clone(votes)
	slices.SortFunc(candidates, func(a, b int32) int { return cmp.Or(count(b)-count(a), int(b-a)) })
	candidates = slices.Compact(candidates)
	return candidates[:min(len(candidates), maxCandidates)]
}

// sketch hashes every run of 32 bytes, deals the hashes into bins, and keeps the least of each bin.
func sketch(data []byte) (features [1 << featureBits]uint64) {
	const spread, mix = 0x9e3779b97f4a7c15, 0xbf58476d1ce4e5b9
	for i := range features {
		features[i] = math.MaxUint64
	}
	var rolling uint64
	for _, b := range data {
		rolling = rolling<<2 + (uint64(b)+1)*spread // a byte has been shifted out after 32 more
		hash := (rolling ^ rolling>>31) * mix
		bin := &features[hash>>(64-featureBits)]
		*bin = min(*bin, hash)
	}
	return features
}
