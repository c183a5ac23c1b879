package scenarios

import (
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"coppice.dev/coppice/internal/client/bench"
	"coppice.dev/coppice/internal/git/gittest"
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

func TestTheLoadUnlistsItsOwnBranches(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]func(bench.Config) error{
		"a population": func(c bench.Config) error { return bench.Populate(t.Context(), c, bench.Population{Branches: 2}) },
		"a run": func(c bench.Config) error {
			_, err := bench.Run(t.Context(), c)
			return err
		},
	} {
		cluster, c := devcluster.Start(t), bench.Defaults()
		c.Target = targetOf(t, cluster)
		c.Warmup, c.Duration, c.Timeout = 0, time.Second, 2*time.Minute
		c.Files, c.Users, c.Clients, c.Finish = 100, 4, 2, 0
		if err := use(c); err != nil {
			t.Fatal(err)
		}
		stranger, url := gittest.New(t), cluster.GitURL(0, "stranger", devcluster.Repo)
		tasks := regexp.MustCompile(`refs/heads/(agents|codex)/`)
		if listed := stranger.Run("ls-remote", url); tasks.MatchString(listed) {
			t.Errorf("after %s, a stranger is listed:\n%s", name, listed)
		}
		if all := stranger.Run("ls-remote", url+"/~"); !tasks.MatchString(all) {
			t.Errorf("%s made no branches:\n%s", name, all)
		}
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
