package simulation_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/test/faults/workload"
	"coppice.dev/coppice/test/simulation"
	"coppice.dev/coppice/test/simulation/bubble"
)

// These check the simulation itself: a fault that did nothing would pass every other test.

// It is not parallel, so that the program is compiled before the marked tests, each in its own process, build it too.
func TestTheFaultsAreReal(t *testing.T) {
	simulation.Run(t, simulation.Config{}, func(c *simulation.Cluster) {
		expect := func(holds bool, what string) {
			if !holds {
				c.Log.Violation("simulation", "it is not so that %s", what)
			}
		}
		stopHoldsEveryKindOfWait(expect)

		n := c.Nodes[2]
		has := func(name string) bool {
			_, err := os.Stat(filepath.Join(n.Dir(), name))
			return err == nil
		}
		n.Pause()
		expect(workload.CheckReady(n.URL) != nil, "a paused node is silent")
		old := n.SaveDisk()
		n.Resume()
		os.WriteFile(filepath.Join(n.Dir(), "newer"), nil, 0o600)
		n.Kill()
		expect(workload.CheckReady(n.URL) != nil, "a killed node is silent")
		expect(has("identity") && has("newer"), "a killed node keeps its disk")
		n.RestoreDisk(old)
		expect(has("identity") && !has("newer"), "an old disk has only what is old")
		n.RestoreDisk(simulation.EmptyDisk)
		expect(!has("identity"), "an empty disk has nothing")
		n.Start()
		c.Recover()

		for _, f := range []simulation.Fault{simulation.Isolate, simulation.Mute, simulation.Deaf} {
			end := c.Begin(simulation.Blow{Fault: f, Victim: n})
			c.Await("simulation", simulation.Timeout, func() error { return expectUnready(n) })
			end()
			c.Recover()
		}
	})
}

func expectUnready(n *simulation.Node) error {
	if workload.CheckReady(n.URL) == nil {
		return errors.New("a node that is cut off is still ready")
	}
	return nil
}

func stopHoldsEveryKindOfWait(expect func(bool, string)) {
	var woken atomic.Int64
	var mu sync.Mutex
	var group sync.WaitGroup
	wake := make(chan struct{})
	waits := []func(){
		func() { time.Sleep(time.Second) },
		func() { <-time.Tick(time.Second) },
		func() { <-wake },
		func() { time.Sleep(time.Millisecond); group.Wait() },
	}
	group.Add(1)
	p := bubble.NewProcess(nil)
	p.Go(func() {
		for _, wait := range waits {
			go func() {
				wait()
				woken.Add(1)
			}()
		}
		time.AfterFunc(time.Second, func() { woken.Add(1) })
	})
	mu.Lock()
	time.AfterFunc(100*time.Millisecond, mu.Unlock)
	mu.Lock() // In a plain bubble, the clock would now stand still.
	p.Stop()
	close(wake)
	group.Done()
	time.Sleep(2 * time.Second)
	expect(woken.Load() == 0, "nothing runs in a stopped process")
	p.Continue()
	time.Sleep(time.Nanosecond)
	expect(woken.Load() == int64(len(waits))+1, "all that was due runs when it continues")
}
