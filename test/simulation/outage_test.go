package simulation_test

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/test/simulation"
	"coppice.dev/coppice/test/simulation/network"
)

// A shard that is down must stop only its own refs, and its owners' pushes must still be shown them.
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
			victims := membersOf(c, shard.Members[:2])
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

// Each set of members in turn is cut off from the rest, or frozen, with no time to recover between. A set that is cut off goes on
// with its own shards. No caller may be shown less than all of its refs and names, on either side.
func TestMatrixOfShardsApart(t *testing.T) {
	if os.Getenv(seedVariable) == "" {
		t.Skip("make simulate runs it")
	}
	t.Parallel()
	config := simulation.Config{Nodes: 9, Seed: seedOf(t), Unlisted: true, Rate: 5, Flags: []string{"--replace-after=1h"}}
	simulation.Run(t, config, func(c *simulation.Cluster) {
		status, err := c.Nodes[0].Status()
		if err != nil {
			c.Abort("recovery", err)
		}
		for range 16 {
			set := membersOf(c, status.Groups[1+c.Random.IntN(3)].Members)
			isInside := func(host netip.Addr) bool {
				return slices.ContainsFunc(set, func(n *simulation.Node) bool { return n.Host == host })
			}
			var end func()
			if c.Random.IntN(3) == 0 {
				end = beginAll(c, simulation.Pause, set)
			} else {
				end = c.Cut(fmt.Sprint(set), func(f network.Flow) bool { return isInside(f.From) != isInside(f.To) })
			}
			time.Sleep(time.Second + upTo(c, 15*time.Second))
			end()
			time.Sleep(c.Length() / 4)
		}
	})
}

func membersOf(c *simulation.Cluster, members []catalog.MemberStatus) []*simulation.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *simulation.Node) bool {
		return !slices.ContainsFunc(members, func(m catalog.MemberStatus) bool { return m.Node == n.Name })
	})
}
