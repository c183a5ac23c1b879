package etcdgroup_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"unsafe"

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

// After a failed sync, the page cache has a part of the log that the disk lacks. Here that is rubbed out beneath the file system.
func TestAMemberMakesDurableWhatOnlyThePageCacheHasOfItsLog(t *testing.T) {
	const blockBytes, fibmap = 4096, 1
	s := begin(t, 1)
	s.apply(putting("filler", strings.Repeat("x", 4*blockBytes)))
	s.Stop(0)
	image, dir := filepath.Join(t.TempDir(), "disk"), s.dir(0)
	s.must(os.Rename(dir, dir+".saved"))
	s.must(os.Mkdir(dir, 0o700))
	for _, command := range [][]string{{"mkfs.ext4", "-q", "-b4096", "-Jsize=4", image, "512M"}, {"mount", "-o", "loop", image, dir}} {
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("cannot mount a disk: %v: %s", err, out)
		}
	}
	defer unix.Unmount(dir, unix.MNT_DETACH)
	s.must(os.CopyFS(dir, os.DirFS(dir+".saved")))
	logs, _ := filepath.Glob(filepath.Join(dir, "member", "wal", "*.wal"))
	log, err := os.Open(logs[0])
	s.must(err)
	defer log.Close()
	s.must(log.Sync())
	block := int32(2)
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, log.Fd(), fibmap, uintptr(unsafe.Pointer(&block))); errno != 0 {
		t.Fatal(errno)
	}
	disk, err := os.OpenFile(image, os.O_RDWR, 0)
	s.must(err)
	defer disk.Close()
	written, stored := make([]byte, blockBytes), make([]byte, blockBytes)
	_, err = log.ReadAt(written, 2*blockBytes)
	s.must(err)
	_, err = disk.WriteAt(stored, int64(block)*blockBytes)
	s.must(err)

	s.Restart(0)
	s.write(1)
	s.Stop(0)
	_, err = disk.ReadAt(stored, int64(block)*blockBytes)
	if s.must(err); !bytes.Equal(stored, written) {
		t.Error("it has acknowledged a write, behind a hole in its log")
	}
}
