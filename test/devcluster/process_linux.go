package devcluster

import (
	"cmp"
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// endWithParent stops the child even when the test dies without cleaning up, as on a timeout.
func endWithParent(attr *syscall.SysProcAttr) { attr.Pdeathsig = syscall.SIGTERM }

// usableCores returns those on which this process may run.
var usableCores = sync.OnceValue(func() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // With none, there are no leases.
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
})

// startOn keeps a command and its children to some cores. It inherits them from the thread that starts it.
func startOn(cores []int, cmd *exec.Cmd) error {
	if cores == nil {
		return cmd.Start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := keepThreadTo(cores); err != nil {
		return err
	}
	return cmp.Or(cmd.Start(), keepThreadTo(usableCores()))
}

func keepThreadTo(cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(0, &set)
}
