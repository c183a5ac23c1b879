package etcdgroup_test

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
)

// It proves nothing in a folder that is in memory, whose pages cannot be dropped.
func TestAColdDatabaseIsNotReadAPageAtATime(t *testing.T) {
	const rows, pagesEach = 8, 128
	s := begin(t, 1)
	for n := range rows {
		s.apply(putting(fmt.Sprint("filler-", n), strings.Repeat("x", pagesEach*4096)))
	}
	s.Stop(0)
	file, err := os.Open(s.database(0))
	s.must(err)
	defer file.Close()
	s.must(file.Sync())
	s.must(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	s.must(unix.Getrusage(unix.RUSAGE_THREAD, &before))
	s.must(etcdgroup.InspectDatabase(s.dir(0)))
	s.must(unix.Getrusage(unix.RUSAGE_THREAD, &after))
	if waits := after.Majflt - before.Majflt; waits > rows*pagesEach/2 {
		t.Errorf("it waited for the disk %d times, for %d pages", waits, rows*pagesEach)
	}
}
