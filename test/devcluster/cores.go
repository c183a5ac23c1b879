package devcluster

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// Nodes judge each other by the clock, and most tests allow no request to fail. So a cluster that shares its cores with a
// busy one is rightly called dead, and its test fails for no fault of its own. Each cluster therefore leases some cores, by file
// locks that all packages share, and its nodes run only there. See journal/leases-on-cores.md.

const (
	// Most clusters idle, so a core may be in leasesPerCore. Each is then sure of its share of that, whatever the other does.
	leasesPerCore = 2
	coreLockPath  = "/tmp/coppice-core-%d-%d.lock"
	// The holder of the turn's lock gathers its cores one by one, so that a large lease is not starved by small ones.
	turnLockPath = "/tmp/coppice-cores-from-%d.lock"

	// A machine with under minLeasedCores is not divided. `make test` runs few tests at once there.
	minLeasedCores = 8
	// leaseTimeout ends a wait for tests that are themselves waiting. The cluster then runs on any core.
	leaseTimeout  = 10 * time.Minute
	gatherTimeout = 15 * time.Second
	leasePoll     = 50 * time.Millisecond

	// noLeasesVariable lets clusters run on any core. They then start at once, and get more of a machine that is busy with other
	// work than tests. It is off because they can starve each other. Set it while a build runs beside them.
	noLeasesVariable = "COPPICE_NO_LEASES"
)

// coresFor is the usual lease of a cluster. Most use a fraction of that, and those with a closed loop of clients all of it.
func coresFor(nodes int) int { return max(2, min(nodes, 2+nodes/2)) }

// leases holds the cores of each of this process's tests that has some.
var leases sync.Map

// leaseCores waits for some cores, and keeps them until the test ends. It returns nil if the test may run anywhere. A
// second cluster of a test shares the first one's cores, since two tests that each waited for more would wait for ever.
func leaseCores(t testing.TB, count int) []int {
	machine := usableCores()
	if len(machine) < minLeasedCores || os.Getenv(noLeasesVariable) != "" {
		return nil
	}
	if held, ok := leases.Load(t); ok {
		return held.([]int)
	}
	count = min(count, len(machine)*3/8) // Two of the largest still leave room for their own subtests.
	for deadline := time.Now().Add(leaseTimeout); time.Now().Before(deadline); time.Sleep(leasePoll) {
		turn, err := lock(fmt.Sprintf(turnLockPath, machine[0]), syscall.LOCK_NB)
		if err != nil {
			continue
		}
		held := gather(machine, count)
		turn.Close()
		if held == nil {
			time.Sleep(gatherTimeout) // The holders may be waiting for subtests, which need only a few of those cores.
			continue
		}
		cores := slices.Sorted(maps.Keys(held))
		leases.Store(t, cores)
		t.Cleanup(func() {
			leases.Delete(t)
			held.release()
		})
		return cores
	}
	t.Logf("%d cores did not come free, so the cluster runs on any", count)
	return nil
}

// coreLocks is by the cores' numbers.
type coreLocks map[int]*os.File

func (held coreLocks) release() {
	for _, file := range held {
		file.Close()
	}
}

// gather takes cores as they come free. It gives them back, and returns nil, if no more do.
func gather(machine []int, count int) coreLocks {
	held := coreLocks{}
	for gained := time.Now(); time.Since(gained) < gatherTimeout; time.Sleep(leasePoll) {
		for i := range leasesPerCore * len(machine) { // Every core's first lease comes before any second one.
			core := machine[i%len(machine)]
			if held[core] != nil {
				continue
			}
			if file, err := lock(fmt.Sprintf(coreLockPath, core, i/len(machine)), syscall.LOCK_NB); err == nil {
				held[core], gained = file, time.Now()
			}
			if len(held) == count {
				return held
			}
		}
	}
	held.release()
	return nil
}

// nodesOf returns how many nodes some flags of `coppice dev` ask for.
func nodesOf(flags []string) int {
	nodes := 3
	for _, flag := range flags {
		if count, ok := strings.CutPrefix(flag, "--nodes="); ok {
			_, _ = fmt.Sscan(count, &nodes) // The program refuses what is no number.
		}
	}
	return nodes
}
