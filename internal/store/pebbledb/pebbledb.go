// Package pebbledb has what every Pebble database of a node shares: its format, its log, and how it meets a full or failing disk.
package pebbledb

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// A database of up to oneLevelBytes has one level below its flushes. A second would have Pebble compact sooner.
const oneLevelBytes = 256 << 20

// Options returns those to begin with. Pebble ends the process at a damaged block unless they are given a listener for that.
//
// The keys are mostly hashes, so each compaction rewrites all of the level below, and takes a core for seconds. So it waits for
// at least some number of flushes. Each database adds up to half as many again, or a whole cluster would compact at once.
func Options(flushesPerCompaction int) *pebble.Options {
	o := &pebble.Options{
		FormatMajorVersion:    pebble.FormatValueSeparation,
		FS:                    pebbleFS{vfs.Default},
		Logger:                pebbleLog{rate.NewLimiter(rate.Every(time.Second), errorsAtOnce)},
		L0CompactionThreshold: 2 * (flushesPerCompaction + rand.N(flushesPerCompaction/2+1)), // Pebble counts each twice.
		LBaseMaxBytes:         oneLevelBytes,
		L0StopWritesThreshold: 1000,
	}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	o.Levels[len(o.Levels)-1].FilterPolicy = pebble.NoFilterPolicy // Pebble would build those, and never look at them.
	return o
}

// After errorsAtOnce, a database logs one error a second. Pebble repeats a failed compaction without a pause.
const errorsAtOnce = 10

type pebbleLog struct{ errors *rate.Limiter }

func (pebbleLog) Infof(format string, args ...any) {
	slog.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (l pebbleLog) Errorf(format string, args ...any) {
	if l.errors.Allow() {
		slog.Error("pebble: " + fmt.Sprintf(format, args...))
	}
}

// Fatalf is called when an fsync fails, or a write that had room. Nothing can be promised about the disk after that.
func (pebbleLog) Fatalf(format string, args ...any) {
	slog.Error("pebble: " + fmt.Sprintf(format, args...))
	os.Exit(1)
}
