package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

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
	file, err := os.OpenFile(n.path(probeFile), os.O_CREATE|os.O_WRONLY|syscall.O_DSYNC, 0o600)
	if err != nil {
		slog.Warn("cannot time the disk, so other nodes will not notice if it is slow", "error", err)
		return
	}
	defer file.Close()
	block := make([]byte, probeBytes)
	for wait.For(ctx, probeEvery) {
		n.diskOwes.CompareAndSwap(nil, new(time.Now()))
		n.server.TimeDisk(func() { _, err = file.WriteAt(block, 0) })
		if err == nil || errors.Is(err, syscall.ENOSPC) { // The stores find a disk that is full, and say so.
			n.diskOwes.Store(nil)
		}
	}
}

// diskFailed reports whether the disk has stopped taking writes. Such a node still answers pings at once.
func (n *node) diskFailed() bool {
	since := n.diskOwes.Load()
	return since != nil && time.Since(*since) > diskTimeout
}

// watchCores keeps estimating the wait for a core, from the threads on the whole machine that could run.
// Round trips alone would not show it: Linux runs a thread that has slept at once, and makes it wait later.
func (n *node) watchCores(ctx context.Context) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return // This is not Linux.
	}
	stat, err := fs.Stat()
	if err != nil || len(stat.CPU) == 0 {
		return
	}
	cores := len(stat.CPU)
	for wait.For(ctx, probeEvery) {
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
