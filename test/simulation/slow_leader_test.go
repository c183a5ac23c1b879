package simulation_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/test/knownbug"
	"coppice.dev/coppice/test/simulation"
)

// starve lets a node run for a fifth of the time, in spells too short for it to be taken for silent.
var starve = simulation.Fault{Name: "starve", Begin: func(_ *simulation.Cluster, victim, _ *simulation.Node) func() {
	ctx, cancel := context.WithCancel(context.Background())
	var starving sync.WaitGroup
	starving.Go(func() {
		for ctx.Err() == nil {
			victim.Pause()
			time.Sleep(80 * time.Millisecond)
			victim.Resume()
			time.Sleep(20 * time.Millisecond)
		}
	})
	return func() { cancel(); starving.Wait() }
}}

func TestMatrixOfStallingLeaders(t *testing.T) {
	if os.Getenv(seedVariable) == "" {
		t.Skip("make simulate runs it")
	}
	t.Parallel()
	simulation.Run(t, simulation.Config{}, func(c *simulation.Cluster) {
		leader := c.Leaders()[1]
		defer c.Begin(simulation.Blow{Fault: starve, Victim: leader})()
		c.Await("progress", simulation.Timeout, func() error {
			if c.Leaders()[1] == leader {
				return errors.New("the starved node still leads")
			}
			return nil
		})
		c.AwaitProgress(c.Others(leader))
	})
}

// Each leader is slowed just after one of its followers has been, which is then still on probation.
func TestMatrixOfSlowLeaders(t *testing.T) {
	if os.Getenv(seedVariable) == "" {
		t.Skip("make simulate runs it")
	}
	t.Parallel()
	knownbug.ExpectRace(t, "landing-waits-for-a-slow-disk", "VIOLATION failover: during slow-disk .*s land ")
	const ms = time.Millisecond
	faults := []simulation.Fault{simulation.SlowSyncs(100 * ms), simulation.SlowDisk, simulation.SlowSyncs(3000 * ms), simulation.SlowLink(40 * ms)}
	rule := simulation.FailoverFrom(faults[2:], time.Second) // The slow disks have one name.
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
