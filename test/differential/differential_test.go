// Package differential plays the same random Git commands against a Coppice cluster and against Git's own
// server, and fails at the first difference that a user could see.
//
// A game has one repository on each server, and several clones. Each clone is a pair of twins, one for each
// server. Every step runs in both twins, with the same dates, so they make the same commits and must stay alike.
//
//	generate_test.go   draws steps from a seed
//	wide_test.go       draws the further steps of a wide game
//	shallow_test.go    draws those of a game of shallow clones
//	step_test.go       the language of steps, which is also that of transcripts
//	game_test.go       plays a step on both sides
//	compare_test.go    what must be alike afterwards
//	stock_test.go      where Git itself is wrong, and Coppice need not follow
//	land_test.go       compares the merge queue with git rebase and git merge
//	dropped_test.go    checks that what no ref reaches is no longer given out
//	listing_test.go    games with unlisted refs, and their oracles
//	outage_test.go     the same, with a dead shard
//	side_test.go       the two servers, each behind a proxy that can run a push in the middle of a command
//
// See docs/faults.md for how to run it at length, and how to replay a failure.
package differential

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/test/devcluster"
	"coppice.dev/coppice/test/recent"
)

// grace is short, so that packs are compacted, cut and reclaimed under the clones' feet.
const grace = 3 * time.Second

type configuration struct {
	name  string
	nodes int
	tiny  bool
	// recent has a recent Git be the client, in place of the system's. The stock server is always recent.
	recent bool
}

// With more nodes than replicas, a gateway forwards work to the node that has the branch.
var configurations = []configuration{
	{name: "tiny-3", nodes: 3, tiny: true},
	{name: "usual-3", nodes: 3},
	{name: "tiny-6", nodes: 6, tiny: true},
	{name: "usual-6", nodes: 6},
	{name: "recent-3", nodes: 3, tiny: true, recent: true},
	{name: "recent-6", nodes: 6, recent: true},
}

func (c configuration) start(t *testing.T) *devcluster.Cluster {
	if c.recent {
		recent.Use(t)
	}
	t.Setenv(limit.TinyVariable, map[bool]string{true: "1"}[c.tiny])
	return devcluster.StartOn(t, 6, fmt.Sprint("--nodes=", c.nodes), "--grace="+grace.String())
}

func named(names ...string) []configuration {
	return slices.DeleteFunc(slices.Clone(configurations), func(c configuration) bool { return !slices.Contains(names, c.name) })
}

// longSeed returns COPPICE_DIFFERENTIAL_SEED, which asks for many long games in place of a few short ones.
func longSeed(t *testing.T) (seed uint64, given bool) {
	text := os.Getenv("COPPICE_DIFFERENTIAL_SEED")
	seed, err := strconv.ParseUint(cmp.Or(text, "0"), 10, 32)
	if err != nil {
		t.Fatal(err)
	}
	if text != "" {
		requireRecentGit(t)
	}
	return seed, text != ""
}

// requireRecentGit fails a run that was asked for, which would otherwise skip every game, and pass.
func requireRecentGit(t *testing.T) {
	defer func() {
		if t.Skipped() {
			t.Error("no game can be played")
		}
	}()
	recent.Git(t)
}

func TestRandomGames(t *testing.T) {
	games, moves, chosen := []int{0, 1, 2, 3, firstSHA256Game}, 25, named("usual-3", "tiny-6", "recent-3")
	seed, long := longSeed(t)
	if long {
		games, moves, chosen = append(games, 4, 5, 6, 7), 250, configurations
		for n := range 4 {
			games = append(games, firstWideGame+n, firstSHA256Game+1+n, firstWideGame+firstSHA256Game+n)
		}
	}
	total := &tally{counts: map[string]int{}}
	for i, c := range chosen {
		t.Run(c.name, func(t *testing.T) {
			cluster := c.start(t)
			for _, n := range games {
				seed := seed*1000 + uint64(i*100+n)
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					newGenerator(newGame(t, cluster, seed, total), seed, c.tiny).play(moves)
				})
			}
		})
	}
	t.Log("played", total)
}

// TestShallowGames plays games whose readers are all shallow, and move their boundaries at most steps.
func TestShallowGames(t *testing.T) {
	games, moves, chosen := []int{0, 1}, 30, named("usual-3", "recent-3")
	seed, long := longSeed(t)
	if long {
		games, moves = append(games, 2, 3, firstSHA256Game, firstSHA256Game+1), 200
	}
	total := &tally{counts: map[string]int{}}
	for i, c := range chosen {
		t.Run(c.name, func(t *testing.T) {
			cluster := c.start(t)
			for _, n := range games {
				seed := seed*1000 + uint64(i*100+n)
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					newGenerator(newGame(t, cluster, seed, total), seed, c.tiny).playShallow(moves)
				})
			}
		})
	}
	t.Log("played", total)
}

func TestListingGames(t *testing.T) {
	games, moves, chosen := []int{0, 1, 2, 3}, 60, named("usual-3", "recent-6")
	seed, long := longSeed(t)
	if long {
		games, moves, chosen = append(games, 4, 5, 6, 7, firstSHA256Game, firstSHA256Game+1), 500, configurations
	}
	total := &tally{counts: map[string]int{}}
	for i, c := range chosen {
		t.Run(c.name, func(t *testing.T) {
			cluster := c.start(t)
			for _, n := range games {
				seed := seed*1000 + uint64(i*100+n)
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					newListingGame(newGenerator(newGame(t, cluster, seed, total), seed, c.tiny)).play(moves)
				})
			}
		})
	}
	t.Log("played", total)
}

// TestTranscripts replays the games in testdata, each of which once failed, or else the file that
// COPPICE_DIFFERENTIAL_REPLAY names.
func TestTranscripts(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt") // The pattern is well formed.
	chosen := named("tiny-3", "recent-3")
	if path := os.Getenv("COPPICE_DIFFERENTIAL_REPLAY"); path != "" {
		paths, chosen = []string{path}, configurations
	}
	for _, c := range chosen {
		t.Run(c.name, func(t *testing.T) {
			cluster := c.start(t)
			for i, path := range paths {
				t.Run(filepath.Base(path), func(t *testing.T) {
					t.Parallel()
					text, err := os.ReadFile(path)
					if err != nil {
						t.Fatal(err)
					}
					g := newGame(t, cluster, uint64(i), &tally{counts: map[string]int{}})
					for line := range strings.Lines(string(text)) {
						if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
							g.play(line)
						}
					}
					g.finish()
				})
			}
		})
	}
}

// tally counts what was played, and each difference that was excused.
type tally struct {
	mu     sync.Mutex
	counts map[string]int
}

func (t *tally) add(what string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts[what]++
}

func (t *tally) String() string {
	var text strings.Builder
	for _, what := range slices.Sorted(maps.Keys(t.counts)) {
		fmt.Fprintf(&text, "\n%7d %s", t.counts[what], what)
	}
	return text.String()
}
