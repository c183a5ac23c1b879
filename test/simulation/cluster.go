package simulation

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/support/process"
	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/workload"
	"coppice.dev/coppice/test/simulation/bubble"
	"coppice.dev/coppice/test/simulation/network"
)

const (
	// Grace is the cluster's grace period, as in `make faults`.
	Grace = 2 * time.Second
	// Timeout bounds each wait for what is promised, as it does there.
	Timeout = 30 * time.Second

	pollInterval = 200 * time.Millisecond
)

// Cluster is what a scenario acts on. Only the scenario's own goroutine may call its methods, or those of its nodes.
// Time passes with time.Sleep.
type Cluster struct {
	Config
	// Nodes begins with the founders. It hides the number of that name.
	Nodes  []*Node
	Random *rand.Rand
	// Load works on the repository Repo, and Stories on one of their own.
	Load    *workload.Load
	Stories workload.Stories
	Log     *record.Writer

	dir      string
	added    int // how many nodes there have been
	network  *network.Network
	schedule io.Writer
	clients  sync.WaitGroup
	// heals has a function for each cut that was made.
	heals []func()
	// oldDisks are those that the present Episode rolls back to.
	oldDisks map[*Node]Disk
}

// play is a whole run, inside the bubble.
func play(t *testing.T, dir string, config Config, scenario func(*Cluster)) {
	c := &Cluster{Config: config, Random: rand.New(rand.NewPCG(config.Seed, 0)), dir: dir, network: network.New()}
	var err error
	c.Log, err = record.Create(filepath.Join(dir, recordFile))
	c.must(err)
	c.schedule = c.create(scheduleFile)
	c.Say("%s, from seed %d", t.Name(), c.Seed)

	bubble.Use(kernel{c.network})
	process.Simulation = ownVariables
	slog.SetDefault(slog.New(slog.NewTextHandler(logs{c.Log, c.create("clients.log")}, &slog.HandlerOptions{ReplaceAttr: withoutTime})))

	if c.stage(c.found) {
		stop := c.startClients()
		recovered := c.stage(func() {
			c.Recover()
			scenario(c)
			c.healAll()
			c.Recover()
		})
		if !recovered { // See what has survived.
			c.stage(c.healAll)
		}
		stop()
		c.stage(c.readBack)
	}
	for _, n := range c.Nodes {
		n.Kill() // None may write to the record once that is closed.
	}
	c.must(c.Log.Close())
}

// stage runs a part of the run, and reports whether that got to its end without Abort.
func (c *Cluster) stage(run func()) (ended bool) {
	var running sync.WaitGroup
	running.Go(func() {
		run()
		ended = true
	})
	running.Wait()
	return ended
}

// Abort records the violation of a rule, and ends the scenario. Log.Violation only records one.
func (c *Cluster) Abort(rule string, err error) {
	c.Say("VIOLATION %s: %v", rule, err)
	c.Log.Violation(rule, "%v", err)
	runtime.Goexit()
}

// must ends the program if the simulation itself cannot go on.
func (c *Cluster) must(err error) {
	if err != nil {
		panic(err)
	}
}

func (c *Cluster) create(name string) *os.File {
	file, err := os.Create(filepath.Join(c.dir, name))
	c.must(err)
	return file
}

// Say adds a line to the run's schedule.
func (c *Cluster) Say(format string, args ...any) {
	fmt.Fprintf(c.schedule, "%9.4f %s\n", c.Log.Now().Seconds(), fmt.Sprintf(format, args...))
}

func (c *Cluster) found() {
	for range c.Config.Nodes {
		c.AddNode()
	}
	c.AwaitHealth()
	c.prepareClients()
}

// healAll ends every cut, and has every node run.
func (c *Cluster) healAll() {
	for _, heal := range c.heals {
		heal()
	}
	for _, n := range c.Nodes {
		n.SetSyncTime(0)
		n.Resume()
		n.Start()
	}
}

// readBack kills every node and empties its cache, so that what is read comes from the disks.
func (c *Cluster) readBack() {
	c.Say("reading everything back")
	for _, n := range c.Nodes {
		n.Pause()
	}
	for _, n := range c.Nodes {
		n.Kill()
		c.must(os.RemoveAll(filepath.Join(n.Dir(), "cache")))
		n.Start()
	}
	c.stage(c.AwaitHealth) // A cluster that has lost a pack is never healthy, and it is the reading that shows what was lost.
	var reading sync.WaitGroup
	reading.Go(func() { c.Load.Finish(context.Background()) })
	reading.Go(func() { c.Stories.Finish(context.Background()) })
	reading.Wait()
	c.AwaitRepair()
}

// Others returns the nodes but for some.
func (c *Cluster) Others(some ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return slices.Contains(some, n) })
}

// OneOf draws a node.
func (c *Cluster) OneOf(nodes []*Node) *Node { return nodes[c.Random.IntN(len(nodes))] }
