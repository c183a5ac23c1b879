package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"coppice.dev/coppice/internal/support/process"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// probeFile is overwritten in place, so that to sync it costs the disk one write.
	probeFile  = "disk-probe"
	probeBytes = 4096
	probeEvery = 100 * time.Millisecond
	// A disk has failed once a probe has hung, or probes have failed, for diskTimeout.
	diskTimeout = 5 * time.Second
	// timeSlice is about how long Linux lets a thread keep a core that others want.
	timeSlice = 4 * time.Millisecond
)

// timeDisk keeps measuring how long a synced write takes, for peers to judge this node's health by. Real
// writes would not do, since a node that is judged slow is sent few.
func (n *node) timeDisk(ctx context.Context) {
	var file *os.File
	defer func() { file.Close() }()
	block := make([]byte, probeBytes)
	for wait.Beat(ctx, probeEvery) {
		n.diskOwes.CompareAndSwap(nil, new(time.Now()))
		var err error
		if file == nil {
			file, err = n.openProbe()
		}
		if err == nil {
			n.server.TimeDisk(func() { _, err = file.WriteAt(block, 0) })
		}
		if err == nil || errors.Is(err, syscall.ENOSPC) { // The stores find a disk that is full, and say so.
			n.diskOwes.Store(nil)
		}
	}
}

// openProbe starts a new file, so that one which is bad is not taken for a bad disk.
func (n *node) openProbe() (*os.File, error) {
	_ = os.RemoveAll(n.path(probeFile))
	return os.OpenFile(n.path(probeFile), os.O_CREATE|os.O_WRONLY|syscall.O_DSYNC, 0o600)
}

// diskFailed reports whether the disk has stopped taking writes. Such a node still answers pings at once.
func (n *node) diskFailed() bool {
	since := n.diskOwes.Load()
	return since != nil && time.Since(*since) > diskTimeout
}

// watchCores keeps estimating the wait for a core, from the threads on the whole machine that could run.
// Round trips alone would not show it: Linux runs a thread that has slept at once, and makes it wait later.
func (n *node) watchCores(ctx context.Context) {
	if process.Simulation != nil {
		return // Simulated work takes no time, however busy the real machine is.
	}
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return // This is not Linux.
	}
	stat, err := fs.Stat()
	if err != nil || len(stat.CPU) == 0 {
		return
	}
	cores := len(stat.CPU)
	for wait.Beat(ctx, probeEvery) {
		queued := max(runnableThreads()-cores, 0)
		n.server.ReportCoreWait(time.Duration(queued) * timeSlice / time.Duration(cores))
	}
}

// runnableThreads returns zero if it cannot tell.
func runnableThreads() (runnable int) {
	text, _ := os.ReadFile("/proc/loadavg")
	var average float64
	_, _ = fmt.Sscanf(string(text), "%f %f %f %d/", &average, &average, &average, &runnable)
	return runnable
}
