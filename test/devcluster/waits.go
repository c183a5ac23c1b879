package devcluster

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// waits records how long the nodes' threads were ready to run and had no core. Nodes judge each other by the clock, so one
// that starves is rightly taken for dead, and this tells such a failure from a bug. It stays empty where there is no /proc.
type waits struct {
	mu      sync.Mutex
	pids    map[string]int // by the node's name
	seconds []second
}

// second is what one node got of the machine in the second up to a time.
type second struct {
	at   time.Time
	node string
	ran  time.Duration // by all threads
	wait time.Duration // of the thread that waited longest
}

func (s second) String() string {
	if s.node == "" {
		return "none was measured"
	}
	return fmt.Sprintf("%v of the second up to %s, in %s, which ran for %v",
		s.wait.Round(time.Millisecond), s.at.Format(time.TimeOnly), s.node, s.ran.Round(time.Millisecond))
}

func (w *waits) follow(node string, pid int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pids[node] = pid
}

func (w *waits) record(ctx context.Context) {
	var before map[int]procfs.ProcSchedstat
	for ticks := time.Tick(time.Second); ctx.Err() == nil; <-ticks {
		w.mu.Lock()
		pids := maps.Clone(w.pids)
		w.mu.Unlock()
		now := map[int]procfs.ProcSchedstat{}
		for node, pid := range pids {
			s := second{at: time.Now(), node: node}
			threads, _ := procfs.AllThreads(pid) // The node may be down.
			for _, thread := range threads {
				stat, err := thread.Schedstat()
				if err != nil {
					continue
				}
				now[thread.PID] = stat
				s.ran += time.Duration(stat.RunningNanoseconds - before[thread.PID].RunningNanoseconds)
				s.wait = max(s.wait, time.Duration(stat.WaitingNanoseconds-before[thread.PID].WaitingNanoseconds))
			}
			if len(threads) > 0 {
				w.mu.Lock()
				w.seconds = append(w.seconds, s)
				w.mu.Unlock()
			}
		}
		before = now
	}
}

func (w *waits) worst(since time.Time) (worst second) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.seconds {
		if s.at.After(since) && s.wait >= worst.wait {
			worst = s
		}
	}
	return worst
}

func (w *waits) table() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	var text strings.Builder
	for _, s := range w.seconds {
		fmt.Fprintln(&text, s)
	}
	return text.String()
}
