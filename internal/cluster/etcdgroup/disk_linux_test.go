package etcdgroup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"golang.org/x/sys/unix"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/support/space/spacetest"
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

// moveToImage takes a stopped member.
func (s *story) moveToImage(i int) spacetest.Image {
	dir := s.dir(i)
	s.must(os.Rename(dir, dir+".saved"))
	s.must(os.Mkdir(dir, 0o700))
	image := spacetest.MountImage(s.t, dir)
	s.must(os.CopyFS(dir, os.DirFS(dir+".saved")))
	return image
}

func TestAMemberMakesDurableWhatOnlyThePageCacheHasOfItsLog(t *testing.T) {
	s := begin(t, 1)
	s.apply(putting("filler", strings.Repeat("x", 4*spacetest.BlockBytes)))
	s.Stop(0)
	image := s.moveToImage(0)
	logs, _ := filepath.Glob(filepath.Join(s.dir(0), "member", "wal", "*.wal"))
	isStored := image.RubOut(logs[0], 2)

	s.Restart(0)
	s.write(1)
	s.Stop(0)
	if !isStored() {
		t.Error("it has acknowledged a write, behind a hole in its log")
	}
}

func TestAMemberMakesItsLastCommitDurableBeforeItBeginsAnother(t *testing.T) {
	s := begin(t, 3)
	s.write(1)
	for i := range s.Nodes {
		s.Stop(i)
	}
	image := s.moveToImage(0)
	first, second := image.RubOut(s.database(0), 0), image.RubOut(s.database(0), 1)

	s.Launch(0) // By itself it cannot start.
	grouptest.Await(t, "the member to inspect its disk", func() bool { return s.Nodes[0].Member.Phase() == etcdgroup.Waiting })
	s.Stop(0)
	if !first() || !second() {
		t.Error("it is ready to reuse pages that the disk's last commit needs")
	}
}
