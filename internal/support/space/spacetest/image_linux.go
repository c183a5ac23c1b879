package spacetest

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// BlockBytes is the size of an Image's blocks.
const BlockBytes = 4096

// An Image is a disk that can be changed beneath its file system.
type Image struct {
	t    *testing.T
	disk *os.File
}

// MountImage puts an empty one on a folder, or skips a test that may not.
func MountImage(t *testing.T, dir string) Image {
	image := filepath.Join(t.TempDir(), "disk")
	for _, command := range [][]string{{"mkfs.ext4", "-q", "-b4096", "-Jsize=4", image, "512M"}, {"mount", "-o", "loop", image, dir}} {
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("cannot mount a disk: %v: %s", err, out)
		}
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	disk, err := os.OpenFile(image, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { disk.Close() })
	return Image{t, disk}
}

// RubOut leaves a block of a file as a failed sync does: only the page cache has it. isStored reports whether the disk has it again.
func (i Image) RubOut(path string, block int32) (isStored func() bool) {
	const fibmap = 1
	must := func(_ int, err error) {
		if i.t.Helper(); err != nil {
			i.t.Fatal(err)
		}
	}
	file, err := os.Open(path)
	must(0, err)
	defer file.Close()
	must(0, file.Sync())
	written := make([]byte, BlockBytes)
	if _, err := file.ReadAt(written, int64(block)*BlockBytes); !errors.Is(err, io.EOF) {
		must(0, err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fibmap, uintptr(unsafe.Pointer(&block))); errno != 0 {
		i.t.Fatal(errno)
	}
	stored := make([]byte, BlockBytes)
	must(i.disk.WriteAt(stored, int64(block)*BlockBytes))
	return func() bool {
		must(i.disk.ReadAt(stored, int64(block)*BlockBytes))
		return bytes.Equal(stored, written)
	}
}
