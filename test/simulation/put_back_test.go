package simulation_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/support/timeouts"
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
		"lone-pack", // One copy of a pack is taken for a quorum. A quorum of one is not enough for that, since the rule on zones needs two.
		simulation.Config{Rate: withLargePacks.Rate, LargeShare: withLargePacks.LargeShare, Edits: edit("store/packstore/nodes", "place.go",
			"return len(confirmed) >= l.quorum && cluster.CountZones(confirmed) >= l.minZones", "return len(confirmed) > 0")},
		loneCopy, []string{"saved"},
	},
	{
		"unknown-as-failed", // A write that may yet be applied is said to have changed nothing.
		simulation.Config{Edits: edit("service/push", "refusal.go",
			"case errors.Is(err, refstore.ErrUnknown):\n\t\treturn err", "case errors.Is(err, refstore.ErrUnknown):\n\t\treturn errBusy")},
		ofLeaders(simulation.Deaf), []string{"linearizable", "invisible", "logged", "reported"},
	},
	{
		"swap-in-doubt-outwaits-its-shard", // It is in journal/bugs. A node that has just been cut off is slow to give up.
		simulation.Config{
			Rules: []simulation.Rule{ofDeletions(simulation.Refusal(timeouts.ShardCall + timeouts.Quorum))},
			Edits: edit("repo/refdb", "resolve.go", "time.Since(sent) >= timeouts.ShardCall", "time.Since(sent) >= time.Hour"),
		},
		repeated(4, isolateALeader), []string{"refusal"},
	},
	{
		"stale-row", // A row is believed though it has a notice.
		simulation.Config{Nodes: 6, Rate: 5, Edits: edit("repo/owners", "view.go", "doubtful = slices.Concat(a.noticed, b.noticed)", "doubtful = nil")},
		func(*simulation.Cluster) { time.Sleep(10 * simulation.Grace) }, []string{"owned"},
	},
	{
		"early-name", // A leader that has waited in vain for its quorum says that a name is remembered.
		simulation.Config{Edits: edit("store/refstore/shards/replica", "merge.go", "p.err != nil || p.reply.Verdict == proto.Applied", "true")},
		ofLeaders(simulation.Isolate), []string{"named"},
	},
	{
		"tables-not-scanned", // A member with an empty disk takes its empty tables for complete.
		simulation.Config{Rate: 5, Edits: edit("store/refstore/shards/replica", "derived.go",
			"next.Rev, next.Unscanned = v.rev, proto.AllEntries.Start", "next.Rev = v.rev")},
		wipeInTurn, []string{"found", "owned"},
	},
}

// ofDeletions applies a rule to the deletions that ended in doubt. Other writes are slow to fail even without that bug.
func ofDeletions(rule simulation.Rule) simulation.Rule {
	return func(r *record.Record) []*record.Violation {
		ops := slices.DeleteFunc(slices.Clone(r.Ops), func(op *record.Op) bool {
			return op.Kind != record.Push || !op.New.IsZero() || op.Outcome != record.Unknown
		})
		return rule(&record.Record{Ops: ops, Faults: r.Faults})
	}
}

// ofLeaders deals a fault to a shard's leader, at several lengths.
func ofLeaders(f simulation.Fault) func(*simulation.Cluster) {
	return func(c *simulation.Cluster) {
		for _, length := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 12 * time.Second} {
			c.Episode(simulation.Blow{Fault: f, Victim: c.OneOf(c.Leaders()[1:]), Length: length})
		}
	}
}

// wipeInTurn waits until callers have some branches, and then gives each node an empty disk.
func wipeInTurn(c *simulation.Cluster) {
	time.Sleep(10 * simulation.Grace)
	for _, n := range c.Nodes {
		c.Episode(simulation.Blow{Fault: simulation.Wipe, Victim: n, Length: time.Second})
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
