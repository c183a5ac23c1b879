package simulation_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/test/simulation"
)

// Each leader is slowed just after one of its followers has been, which is then still on probation.
func TestMatrixOfSlowLeaders(t *testing.T) {
	if os.Getenv(seedVariable) == "" {
		t.Skip("make simulate runs it")
	}
	t.Parallel()
	const ms = time.Millisecond
	faults := []simulation.Fault{simulation.SlowSyncs(100 * ms), simulation.SlowDisk, simulation.SlowSyncs(3000 * ms), simulation.SlowLink(40 * ms)}
	rule := butForTwins(simulation.FailoverFrom(faults[2:], time.Second)) // The slow disks have one name.
	simulation.Run(t, simulation.Config{Seed: seedOf(t), Rules: []simulation.Rule{rule}}, func(c *simulation.Cluster) {
		for _, f := range faults {
			leaders := c.Leaders()
			follower := c.OneOf(slices.DeleteFunc(c.Others(), func(n *simulation.Node) bool { return slices.Contains(leaders, n) }))
			follower.SetSyncTime(100 * ms)
			time.Sleep(time.Second)
			follower.SetSyncTime(0)
			time.Sleep(500 * ms)
			c.Episode(simulation.Blow{Fault: f, Victim: leaders[1], Length: 4 * time.Second})
			time.Sleep(10 * time.Second)
		}
	})
}
