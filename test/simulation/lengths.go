package simulation

import (
	"math"
	"time"

	"coppice.dev/coppice/internal/support/timeouts"
)

// lengthRatio is how much longer each of Lengths is than the last.
const lengthRatio = 1.25

// Lengths returns lengths for faults, from half the shortest of support/timeouts to twice the longest, in a random order.
// They are a geometric series from a random start. So every timeout has one close by on each side, and so has every sum of
// timeouts, and every wait that has no name.
func (c *Cluster) Lengths() (lengths []time.Duration) {
	first := float64(timeouts.MinHedge/2) / math.Pow(lengthRatio, c.Random.Float64())
	for length := first; length < lengthRatio*float64(2*timeouts.CatalogChange); length *= lengthRatio {
		lengths = append(lengths, time.Duration(length).Round(100*time.Microsecond))
	}
	c.Random.Shuffle(len(lengths), func(i, j int) { lengths[i], lengths[j] = lengths[j], lengths[i] })
	return lengths
}

// Length draws one of Lengths.
func (c *Cluster) Length() time.Duration { return c.Lengths()[0] }

// Victim draws a node. Two times in three it leads some group.
func (c *Cluster) Victim() *Node {
	if c.Random.IntN(3) == 0 {
		return c.OneOf(c.Nodes)
	}
	return c.OneOf(c.Leaders())
}
