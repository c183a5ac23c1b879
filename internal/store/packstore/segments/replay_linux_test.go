package segments

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// After a failed sync, the page cache has a part of a segment that the disk lacks. Here that is rubbed out beneath the file system.
func TestAReplayMakesDurableWhatOnlyThePageCacheHas(t *testing.T) {
	const blockBytes, fibmap = 4096, 1
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	image, dir := filepath.Join(t.TempDir(), "disk"), t.TempDir()
	for _, command := range [][]string{{"mkfs.ext4", "-q", "-b4096", "-Jsize=4", image, "512M"}, {"mount", "-o", "loop", image, dir}} {
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("cannot mount a disk: %v: %s", err, out)
		}
	}
	defer unix.Unmount(dir, unix.MNT_DETACH)
	l := open(t, dir, ignore)
	records := appendAll(t, l, 4*blockBytes)
	segment, err := os.Open(l.path(records[0].At.Segment))
	must(err)
	defer segment.Close()
	block := int32(2)
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, segment.Fd(), fibmap, uintptr(unsafe.Pointer(&block))); errno != 0 {
		t.Fatal(errno)
	}
	disk, err := os.OpenFile(image, os.O_RDWR, 0)
	must(err)
	defer disk.Close()
	onDisk := make([]byte, blockBytes)
	_, err = disk.WriteAt(onDisk, int64(block)*blockBytes)
	must(err)

	found := replay(t, dir, Place{})
	_, err = disk.ReadAt(onDisk, int64(block)*blockBytes)
	must(err)
	if len(found) > 0 && !bytes.Equal(onDisk, stored(records[0])[2*blockBytes:3*blockBytes]) { // The kernel may have dropped the page.
		t.Error("it has found a pack that the disk lacks")
	}
}
