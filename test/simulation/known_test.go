package simulation_test

import (
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/simulation"
)

// isolateALeader lasts longer than any request waits.
func isolateALeader(c *simulation.Cluster) {
	c.Episode(simulation.Blow{Fault: simulation.Isolate, Victim: c.OneOf(c.Leaders()[1:]), Length: 10 * time.Second})
}

// refusalOf bounds either the landings through a node that is cut off, or its other writes.
func refusalOf(landings bool) simulation.Config {
	rule := func(r *record.Record) []*record.Violation {
		ops := slices.DeleteFunc(slices.Clone(r.Ops), func(op *record.Op) bool { return (op.Kind == record.Land) != landings })
		return simulation.Refusal(timeouts.ShardCall + timeouts.Quorum)(&record.Record{Ops: ops, Faults: r.Faults})
	}
	return simulation.Config{Rules: []simulation.Rule{rule}}
}

func TestANodeThatIsCutOffGivesUpOnAWriteWhenItGivesUpOnItsShard(t *testing.T) {
	t.Parallel()
	simulation.Run(t, refusalOf(false), repeated(2, isolateALeader))
}

func TestANodeThatIsCutOffGivesUpOnALandingWhenItGivesUpOnItsShard(t *testing.T) {
	t.Parallel()
	simulation.Run(t, refusalOf(true), repeated(2, isolateALeader))
}

func TestAFailoverLeavesNoWriteThroughAnotherNodeInDoubt(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Config{Rules: []simulation.Rule{simulation.Failover(timeouts.ShardCall)}}, func(c *simulation.Cluster) {
		for range 12 {
			c.Episode(simulation.Blow{Fault: simulation.Isolate, Victim: c.OneOf(c.Leaders()[1:]), Length: time.Second})
		}
	})
}
