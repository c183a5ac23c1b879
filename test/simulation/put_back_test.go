package simulation_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/simulation"
	"coppice.dev/coppice/test/simulation/bubble"
)

func edit(pkg, file, old, replacement string) []bubble.Edit {
	return []bubble.Edit{{Package: "coppice.dev/coppice/internal/" + pkg, File: file, Old: old, New: replacement}}
}

// bugs are put back on purpose, each with a short game that should find it, and the rules that may say so.
var bugs = []struct {
	name   string
	config simulation.Config
	play   func(*simulation.Cluster)
	rules  []string
}{
	{
		"stale-read", // A leader answers reads without asking whether it still leads.
		simulation.Config{Edits: edit("store/refstore/shards/proto", "terms.go", "return agreed > len(cl.Voters)/2", "return agreed > 0")},
		ofLeaders(simulation.Pause), []string{"linearizable", "owned", "logged"},
	},
	{
		"skipped-gate", // A member trusts an old disk, and votes at once.
		simulation.Config{Edits: edit("cluster/etcdgroup", "rule.go", "case s.trusted() && s.isIntact(self):", "case s.isIntact(self):")},
		repeated(3, amnesia), []string{"linearizable", "saved", "logged"},
	},
	{
		"early-ack", // A leader that has waited in vain for its quorum says that the write is made.
		simulation.Config{Edits: edit("store/refstore/shards/replica", "commit.go", "p.reply.Verdict = proto.Unknown", "p.reply.Verdict = proto.Applied")},
		ofLeaders(simulation.Isolate), []string{"linearizable", "minority", "saved", "logged"},
	},
	{
		"unknown-as-failed", // A swap whose answer is lost is said to have changed nothing.
		simulation.Config{Edits: edit("store/refstore/shards", "swap.go", "refstore.ErrUnknown, s.ID, err)", "refstore.ErrUnavailable, s.ID, err)")},
		ofLeaders(simulation.LostReplies), []string{"linearizable", "invisible", "logged", "reported"},
	},
	{
		"push-hangs-when-its-leader-dies", // It is in journal/bugs.
		simulation.Config{Nodes: 6, Rules: failover, Edits: edit("repo/refdb", "resolve.go", "u.PendingPack.storeInstead(&txn)", "")},
		ofLeaders(simulation.Kill), []string{"failover"},
	},
}

// ofLeaders deals a fault to a shard's leader, at several lengths.
func ofLeaders(f simulation.Fault) func(*simulation.Cluster) {
	return func(c *simulation.Cluster) {
		for _, length := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 6 * time.Second} {
			c.Episode(simulation.Blow{Fault: f, Victim: c.OneOf(c.Leaders()[1:]), Length: length})
		}
	}
}

// TestBugsThatArePutBackAreFound shows that the simulation has teeth. journal/simulation.md says how soon it finds each.
func TestBugsThatArePutBackAreFound(t *testing.T) {
	const maxGames = 10
	if os.Getenv(seedVariable) == "" {
		t.Skip("run `make simulate-bugs`")
	}
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			var found bool
			for game := 1; game <= maxGames && !found && !t.Failed(); game++ {
				t.Run(fmt.Sprint(game), func(t *testing.T) {
					config := bug.config
					config.Seed = seedOf(t)
					result := simulation.Play(t, config, bug.play)
					found = slices.ContainsFunc(result.Violations, func(v *record.Violation) bool { return slices.Contains(bug.rules, v.Rule) })
					t.Log("\n" + result.Summary)
				})
			}
			if !found {
				t.Errorf("%d games have broken none of %q", maxGames, bug.rules)
			}
		})
	}
}
