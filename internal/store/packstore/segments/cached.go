package segments

import (
	"os"
	"time"
)

// Most packs are last read within seconds of being written. So the Log has the kernel forget what is both old and far
// behind its end, and new records take those very pages. In a virtual machine, a page that has lain unused costs far
// more than the write that fills it. See journal/segments.md.
const (
	cachedFor  = 20 * time.Second
	cachedRuns = 128
	// runBytes is small, since a host soon takes back the pages that stay free.
	runBytes = 2 << 20
)

// A run is a part of a segment that has been written.
type run struct {
	from    Place
	bytes   int64
	written time.Time
}

// cached is the runs that are still in the page cache, the newest last.
type cached []run

// add notes a write, and returns the runs that are no longer worth keeping.
func (c *cached) add(r run) (old []run) {
	runs := *c
	if last := len(runs) - 1; last >= 0 && runs[last].isShortIn(r.from.Segment) {
		runs[last].bytes += r.bytes
		runs[last].written = r.written
		return nil
	}
	// Two for one, so that what a burst has left goes little by little.
	n := 0
	for n < min(2, len(runs)-cachedRuns) && r.written.Sub(runs[n].written) > cachedFor {
		n++
	}
	*c = append(runs[n:], r)
	return runs[:n]
}

func (r run) isShortIn(segment uint64) bool { return r.from.Segment == segment && r.bytes < runBytes }

func (l *Log) uncache(r run) {
	if f, err := os.Open(l.path(r.from.Segment)); err == nil { // It may have been removed.
		dropPages(f, r.from.Offset, r.bytes)
		f.Close()
	}
}
