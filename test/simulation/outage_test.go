package simulation_test

import (
	"context"
	"os"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/test/simulation"
)

// Every push asks every shard for its caller's refs. One that is down must stop only its own, and its owners' pushes must still be shown them.
func TestMatrixOfDeadShards(t *testing.T) {
	if os.Getenv("COPPICE_SIMULATION_SEED") == "" {
		t.Skip("it takes 90 s of CPU; make simulate runs it")
	}
	t.Parallel()
	config := simulation.Config{Nodes: 9, Unlisted: true, Rate: 5, Flags: []string{"--replace-after=1h"}}
	simulation.Run(t, config, func(c *simulation.Cluster) {
		probes, err := c.Load.NewProbes(context.Background(), "outages", 48)
		if err != nil {
			c.Abort("progress", err)
		}
		probes.WithoutGit = true
		status, err := c.Nodes[0].Status()
		if err != nil {
			c.Abort("recovery", err)
		}
		worksIn := map[string][]bool{}
		for _, shard := range status.Groups[1:4] { // The later shards have the same members as these.
			victims := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *simulation.Node) bool {
				return !slices.ContainsFunc(shard.Members[:2], func(m catalog.MemberStatus) bool { return m.Node == n.Name })
			})
			var others []string
			for _, n := range c.Others(victims...) {
				others = append(others, n.URL)
			}
			end := beginAll(c, simulation.Pause, victims)
			for ref, worked := range probes.Try(context.Background(), others) {
				worksIn[ref] = append(worksIn[ref], worked)
			}
			end()
			c.Recover()
		}
		for ref, worked := range worksIn {
			if stops := slices.DeleteFunc(worked, func(ok bool) bool { return ok }); len(stops) != 1 {
				c.Log.Violation("contained", "%s has one shard, but was stopped by %d outages", ref, len(stops))
			}
		}
	})
}
