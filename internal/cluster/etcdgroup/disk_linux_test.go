package etcdgroup_test

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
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

func TestADatabaseInMemoryTakesNoMoreRoomWhenItIsOpenedAgain(t *testing.T) {
	fd, err := unix.MemfdCreate("db", unix.MFD_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(fd)
	blocksAfterRun := func() int64 {
		db := backend.NewDefaultBackend(zap.NewNop(), fmt.Sprint("/proc/self/fd/", fd))
		schema.CreateMetaBucket(db.BatchTx())
		var stat unix.Stat_t
		if err := errors.Join(db.Close(), unix.Fstat(fd, &stat)); err != nil {
			t.Fatal(err)
		}
		return stat.Blocks
	}
	if first, second := blocksAfterRun(), blocksAfterRun(); second > 2*first {
		t.Errorf("it took %d blocks, and then %d", first, second)
	}
}
