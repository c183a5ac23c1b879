package bench

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"coppice.dev/coppice/internal/client/bench/report"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	clockTicksPerSecond = 100 // the unit of CPU time in /proc
	diskBlockBytes      = 512
	diskWalkInterval    = 10 * time.Second
)

// watch prints progress each second until ctx ends, and returns what the servers and the generator
// consumed in the measured time.
func (r *run) watch(ctx context.Context) (server, generator report.Usage) {
	servers, self := newMeter(r.PIDs), newMeter([]int{os.Getpid()})
	var disk, diskBefore atomic.Int64
	go func() { // apart, because a walk can take longer than a second
		for wait.Until(ctx, time.Now().Add(diskWalkInterval)) {
			disk.Store(diskBytes(r.Dirs))
		}
	}()
	go func() {
		disk.Store(diskBytes(r.Dirs))
		if wait.Until(ctx, r.measured) {
			diskBefore.Store(diskBytes(r.Dirs))
		}
	}()
	for now := r.start.Add(time.Second); wait.Until(ctx, now); now = now.Add(time.Second) {
		measured := now.After(r.measured) && !now.After(r.end)
		self.sample(measured)
		in := r.record.Tick(now, servers.sample(measured), disk.Load())
		fmt.Fprintf(r.Progress, "%4.0fs %v\n", now.Sub(r.measured).Seconds(), in)
	}
	servers.usage.Disk = diskBytes(r.Dirs)
	servers.usage.DiskGrowth = servers.usage.Disk - diskBefore.Load()
	return servers.usage, self.usage
}

// Usage returns the CPU that a target's processes and their finished children have used so far, and
// the most memory that one of the processes has had.
func (t Target) Usage() (cpu time.Duration, memory int64) {
	for _, pid := range t.PIDs {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		stat, _ := process.Stat()
		status, _ := process.NewStatus()
		cpu, memory = cpu+time.Duration(cpuSeconds(stat)*float64(time.Second)), max(memory, int64(status.VmHWM))
	}
	return cpu, memory
}

func cpuSeconds(stat procfs.ProcStat) float64 {
	return stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/clockTicksPerSecond
}

// meter follows some processes through /proc. One that dies keeps the CPU that it was last seen with.
type meter struct {
	cpuSeconds map[int]float64
	usage      report.Usage
}

func newMeter(pids []int) *meter {
	m := &meter{cpuSeconds: map[int]float64{}}
	for _, pid := range pids {
		m.cpuSeconds[pid] = 0
	}
	m.sample(false)
	return m
}

// sample returns the memory in use, and counts the CPU since the last sample if it is measured.
func (m *meter) sample(measured bool) (memory int64) {
	for pid, before := range m.cpuSeconds {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		stat, err := process.Stat()
		if err != nil {
			continue
		}
		m.cpuSeconds[pid] = cpuSeconds(stat)
		if measured {
			m.usage.CPUSeconds += m.cpuSeconds[pid] - before
		}
		memory += int64(stat.ResidentMemory())
		m.usage.LargestMemory = max(m.usage.LargestMemory, int64(stat.ResidentMemory()))
	}
	m.usage.PeakMemory = max(m.usage.PeakMemory, memory)
	return memory
}

// diskBytes is the space that some folders take. Files that vanish during the walk are skipped.
func diskBytes(dirs []string) (total int64) {
	for _, dir := range dirs {
		_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			var stat syscall.Stat_t
			if syscall.Lstat(path, &stat) == nil {
				total += stat.Blocks * diskBlockBytes
			}
			return nil
		})
	}
	return total
}
