package scenarios

import (
	"path/filepath"
	"testing"
	"time"

	"coppice.dev/coppice/internal/client/bench"
	"coppice.dev/coppice/test/devcluster"
)

func targetOf(t *testing.T, c *devcluster.Cluster) (target bench.Target) {
	if err := target.AddCluster(filepath.Join(c.Dir(), "cluster.json"), devcluster.Repo); err != nil {
		t.Fatal(err)
	}
	return target
}

// TestMixedLoad runs every kind of traffic at once, on a repository that is large enough to hide branches.
func TestMixedLoad(t *testing.T) {
	t.Parallel()
	c := bench.Defaults()
	c.Target = targetOf(t, devcluster.Start(t))
	c.Warmup, c.Duration, c.Timeout = 0, 10*time.Second, 2*time.Minute
	c.Files, c.Users, c.Clients, c.Fetches, c.GitClients = 300, 30, 4, 2, 1
	if err := bench.Populate(t.Context(), c, bench.Population{Branches: 1100, Tags: 20}); err != nil {
		t.Fatal(err)
	}
	result, err := bench.Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	if len(result.Errors) > 0 || result.Series["push"] == nil {
		t.Errorf("the run went badly:\n%v", result)
	}
}

func TestTheLoadGoesThroughWithATokenEachAndOverSSH(t *testing.T) {
	t.Parallel()
	c := bench.Defaults()
	c.Target = targetOf(t, devcluster.Start(t))
	c.Warmup, c.Duration, c.Timeout = 0, time.Second, 2*time.Minute
	c.Files, c.Users, c.Clients, c.ReleaseRate = 100, 4, 1, 300
	for _, c.Fleet = range []string{"stored", "minted", ""} {
		c.SSH = c.Fleet == ""
		result, err := bench.Run(t.Context(), c)
		if err != nil || len(result.Errors) > 0 || result.Series["push"] == nil {
			t.Errorf("with a fleet of %q tokens, the run went badly: %v\n%v", c.Fleet, err, result)
		}
	}
}
