package simulation_test

import (
	"fmt"
	"hash/fnv"
	"os"
	"testing"
	"time"

	"coppice.dev/coppice/test/simulation"
)

func TestMain(m *testing.M) { simulation.Main(m) }

// shapes are the clusters of the matrix.
var shapes = []struct {
	name string
	simulation.Config
}{
	{"three", simulation.Config{}},
	{"six", simulation.Config{Nodes: 6, TinyLimits: true, Unlisted: true}},
	{"five-replicas", simulation.Config{Replicas: 5, Unlisted: true}},
}

type game struct {
	name  string
	play  func(*simulation.Cluster)
	rules []simulation.Rule
}

// failover is the aim in docs/faults.md.
var failover = []simulation.Rule{simulation.Failover(time.Second)}

// games are what each shape is put through: each fault at every length, each pair of faults, the scenarios, and changes of size.
func games() (all []game) {
	for _, f := range simulation.Faults {
		all = append(all, game{"single/" + f.Name, atEveryLength(f), failover})
	}
	for _, f := range simulation.Faults {
		all = append(all, game{"pairs/" + f.Name, withEveryOther(f), nil})
	}
	for _, s := range scenarios {
		all = append(all, game{"scenarios/" + s.name, repeated(8, s.play), nil})
	}
	return append(all, game{"resize/gentle", repeated(2, gentleResize), nil}, game{"resize/rough", repeated(2, roughResize), nil})
}

func atEveryLength(f simulation.Fault) func(*simulation.Cluster) {
	return func(c *simulation.Cluster) {
		for _, length := range c.Lengths() {
			c.Episode(simulation.Blow{Fault: f, Victim: c.Victim(), Length: length})
		}
	}
}

// withEveryOther has each fault follow the first, once on the same node and once on another. It begins during the first, or
// while the cluster recovers from that.
func withEveryOther(first simulation.Fault) func(*simulation.Cluster) {
	return func(c *simulation.Cluster) {
		for _, second := range simulation.Faults {
			for _, apart := range []bool{false, true} {
				a := simulation.Blow{Fault: first, Victim: c.Victim(), Length: c.Length()}
				b := simulation.Blow{Fault: second, Victim: a.Victim, Length: c.Length(), After: upTo(c, a.Length)}
				if c.Random.IntN(3) == 0 {
					b.After = a.Length + c.Length()/10
				}
				if apart {
					b.Victim = c.OneOf(c.Others(a.Victim))
				}
				if losesMajority := apart && first.Destroys && second.Destroys && c.Replicas < 5; !losesMajority {
					c.Episode(a, b)
				}
			}
		}
	}
}

func upTo(c *simulation.Cluster, limit time.Duration) time.Duration {
	return time.Duration(c.Random.Int64N(int64(limit)))
}

func repeated(times int, play func(*simulation.Cluster)) func(*simulation.Cluster) {
	return func(c *simulation.Cluster) {
		for range times {
			play(c)
			c.Recover()
		}
	}
}

const seedVariable = "COPPICE_SIMULATION_SEED"

// seedOf gives each game a seed of its own, which does not depend on what others are played.
func seedOf(t *testing.T) uint64 {
	seed := fnv.New64a()
	fmt.Fprint(seed, os.Getenv(seedVariable), t.Name())
	return seed.Sum64()
}

// TestMatrix is `make simulate`: every game on every shape.
func TestMatrix(t *testing.T) {
	if os.Getenv(seedVariable) == "" {
		t.Skip("run `make simulate`")
	}
	for _, shape := range shapes {
		for _, g := range games() {
			t.Run(shape.name+"/"+g.name, func(t *testing.T) {
				t.Parallel()
				config := shape.Config
				config.Seed, config.Rules = seedOf(t), g.rules
				simulation.Run(t, config, g.play)
			})
		}
	}
}

func TestMatrixOfALoneCopy(t *testing.T) {
	if os.Getenv(seedVariable) == "" {
		t.Skip("run `make simulate`")
	}
	t.Parallel()
	config := withLargePacks
	config.Seed = seedOf(t)
	simulation.Run(t, config, repeated(3, loneCopy))
}

// The short part, for `make test`.

func TestPromisesHoldUnderEachFault(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Config{Seed: 1}, func(c *simulation.Cluster) {
		for _, f := range simulation.Faults {
			c.Episode(simulation.Blow{Fault: f, Victim: c.OneOf(c.Leaders()), Length: time.Second + upTo(c, 4*time.Second)})
		}
	})
}

func TestPromisesHoldInEachScenario(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Config{Seed: 1, TinyLimits: true, Unlisted: true}, func(c *simulation.Cluster) {
		for _, s := range scenarios {
			c.Say("%s", s.name)
			repeated(1, s.play)(c)
		}
	})
}
